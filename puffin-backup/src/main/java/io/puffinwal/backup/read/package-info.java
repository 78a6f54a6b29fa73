/** Reads and verifies the objects of one shard. Not public API. */
@NullMarked
package io.puffinwal.backup.read;

import org.jspecify.annotations.NullMarked;
