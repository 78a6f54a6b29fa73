/** Merges, expires and deletes the objects of one shard. Not public API. */
@NullMarked
package io.puffinwal.backup.compact;

import org.jspecify.annotations.NullMarked;
