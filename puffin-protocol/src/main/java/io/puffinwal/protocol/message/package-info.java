/** The messages of the wire protocol and their framing. */
@NullMarked
package io.puffinwal.protocol.message;

import org.jspecify.annotations.NullMarked;
