/** The production event loop and network: Netty sockets, write batching and mutual TLS. */
@NullMarked
package io.puffinwal.runtime.transport;

import org.jspecify.annotations.NullMarked;
