/** The metadata entry, which is a full snapshot of a log's metadata, and its format. Internal. */
@NullMarked
package io.puffinwal.protocol.metadatalog;

import org.jspecify.annotations.NullMarked;
