package io.puffinwal.backup.read;

import io.puffinwal.backup.format.Block;
import io.puffinwal.backup.format.Manifest;
import io.puffinwal.backup.format.StoredRecord;
import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.backup.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks of one run in their stored order. A request fetches a window of many small
 * blocks, and the next window is fetched meanwhile. Not thread-safe.
 */
public final class RunScanner {
  private record Window(int partIndex, int offset, int length, Future<byte[]> bytes) {
    boolean containsOffset(int otherPartIndex, int otherOffset) {
      return partIndex == otherPartIndex && otherOffset >= offset && otherOffset < offset + length;
    }
  }

  private final Manifest manifest;
  private final int windowBytes;
  private final int[] partSizes;
  private @Nullable Window current;
  private @Nullable Window next;

  /** The scanner holds two windows of {@code windowBytes}. */
  public RunScanner(Manifest manifest, int windowBytes) {
    this.manifest = manifest;
    this.windowBytes = windowBytes;
    partSizes = manifest.computePartSizes();
    next = requestWindow(0, 0);
  }

  public Manifest getManifest() {
    return manifest;
  }

  public List<StoredRecord> readBlock(Block block) throws IOException {
    if (block.sizeBytes() > 2 * windowBytes) {
      return manifest.readBlock(block);
    }
    String key = manifest.getPartKey(block.partIndex());
    byte[] frame = new byte[block.sizeBytes()];
    for (int copiedBytes = 0; copiedBytes < frame.length; ) {
      int offset = block.offset() + copiedBytes;
      Window window = moveWindow(block.partIndex(), offset);
      byte[] bytes = window == null ? new byte[0] : ConcurrentRequests.waitForResult(window.bytes);
      if (window == null || bytes.length < window.length) {
        throw new DamagedObjectException(key, "is shorter than its index states");
      }
      int length = Math.min(frame.length - copiedBytes, window.offset + window.length - offset);
      System.arraycopy(bytes, offset - window.offset, frame, copiedBytes, length);
      copiedBytes += length;
    }
    return block.decodeRecords(key, frame);
  }

  private @Nullable Window moveWindow(int partIndex, int offset) {
    if (current == null || !current.containsOffset(partIndex, offset)) {
      current =
          next != null && next.containsOffset(partIndex, offset)
              ? next
              : requestWindow(partIndex, offset);
      next = current == null ? null : requestWindow(partIndex, current.offset + current.length);
    }
    return current;
  }

  /** Returns null at the end of the part. */
  private @Nullable Window requestWindow(int partIndex, int offset) {
    int length = Math.min(windowBytes, partSizes[partIndex] - offset);
    if (length <= 0) {
      return null;
    }
    String key = manifest.getPartKey(partIndex);
    long position = (long) manifest.getPartOffset(partIndex) + offset;
    ObjectStore store = manifest.shard().store();
    return new Window(
        partIndex,
        offset,
        length,
        ConcurrentRequests.startRequest(store, () -> store.readRange(key, position, length)));
  }
}
