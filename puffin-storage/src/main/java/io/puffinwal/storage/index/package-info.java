/** The per-log tree that maps record indexes to stream addresses. */
@NullMarked
package io.puffinwal.storage.index;

import org.jspecify.annotations.NullMarked;
