/** Append-only byte streams over a pool of preallocated, recycled files. */
@NullMarked
package io.puffinwal.storage.stream;

import org.jspecify.annotations.NullMarked;
