/** The log store: writes, reads, recovery, checkpoints, compaction and scrubbing. */
@NullMarked
package io.puffinwal.storage.engine;

import org.jspecify.annotations.NullMarked;
