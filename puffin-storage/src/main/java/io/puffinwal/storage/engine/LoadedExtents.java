package io.puffinwal.storage.engine;

import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.index.Extent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The concatenated, unverified bytes of chunks or nodes. Those of a missing or truncated file are
 * zero.
 *
 * @param content may be longer than the extents
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record LoadedExtents(byte[] content, List<Disk.ReadFailure> failures) {
  /** Returns the error that makes the content of {@code extent}, at {@code offset}, unknown. */
  Disk.@Nullable ReadFailure findFailure(int offset, Extent extent) {
    for (Disk.ReadFailure failure : failures) {
      int failedOffset = failure.read().destinationOffset();
      if (failedOffset >= offset && failedOffset < offset + extent.length()) {
        return failure;
      }
    }
    return null;
  }
}
