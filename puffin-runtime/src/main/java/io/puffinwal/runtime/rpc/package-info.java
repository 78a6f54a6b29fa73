/** Outgoing connections to nodes, shared by clients and peers: handshake, liveness and requests. */
@NullMarked
package io.puffinwal.runtime.rpc;

import org.jspecify.annotations.NullMarked;
