/** The classes that are generated from {@code puffinwal/gateway.proto}. */
@NullMarked
package io.puffinwal.gateway.v1;

import org.jspecify.annotations.NullMarked;
