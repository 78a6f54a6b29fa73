/** Maps the identity of a connection to its rights. */
@NullMarked
package io.puffinwal.server.access;

import org.jspecify.annotations.NullMarked;
