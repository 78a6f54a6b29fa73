/** Incoming connections: handshake, authorization, flow control and dispatch. */
@NullMarked
package io.puffinwal.server.session;

import org.jspecify.annotations.NullMarked;
