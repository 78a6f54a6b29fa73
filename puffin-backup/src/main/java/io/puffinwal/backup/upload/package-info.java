/** Turns the events of one consumer slot into the uploads of its shard. Not public API. */
@NullMarked
package io.puffinwal.backup.upload;

import org.jspecify.annotations.NullMarked;
