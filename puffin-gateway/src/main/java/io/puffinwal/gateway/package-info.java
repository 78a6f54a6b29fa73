/** The gRPC gateway, whose API is defined in {@code puffinwal/gateway.proto}. */
@NullMarked
package io.puffinwal.gateway;

import org.jspecify.annotations.NullMarked;
