/** The directory entry, which is a full snapshot of a log's metadata, and its format. Internal. */
@NullMarked
package io.puffinwal.client.directory;

import org.jspecify.annotations.NullMarked;
