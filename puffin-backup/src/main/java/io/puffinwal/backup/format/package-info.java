/** The keys and the bytes of a backup's objects. Not public API. */
@NullMarked
package io.puffinwal.backup.format;

import org.jspecify.annotations.NullMarked;
