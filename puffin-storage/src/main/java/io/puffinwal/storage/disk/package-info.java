/** Files with durable, asynchronous writes: direct I/O in production, memory in simulation. */
@NullMarked
package io.puffinwal.storage.disk;

import org.jspecify.annotations.NullMarked;
