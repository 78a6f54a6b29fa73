/** Moves application code from the I/O threads to the callback executor. */
@NullMarked
package io.puffinwal.client.internal.callback;

import org.jspecify.annotations.NullMarked;
