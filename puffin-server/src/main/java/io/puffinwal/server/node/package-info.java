/** The composition of a storage node's state machines. */
@NullMarked
package io.puffinwal.server.node;

import org.jspecify.annotations.NullMarked;
