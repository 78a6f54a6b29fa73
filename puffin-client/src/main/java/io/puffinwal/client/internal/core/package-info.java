/** Assembles the client from its parts and binds it to threads. Internal. */
@NullMarked
package io.puffinwal.client.internal.core;

import org.jspecify.annotations.NullMarked;
