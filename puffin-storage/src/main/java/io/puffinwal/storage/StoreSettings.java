package io.puffinwal.storage;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.time.Duration;

/**
 * The sizes and intervals of a store. Only {@code fileBytes} is fixed by formatting; opening uses
 * the formatted value.
 *
 * @param capacityBytes upper bound of the data files' total size; at least 32 files
 * @param fileBytes size of each data file; a power of two
 * @param cacheBytes how much of the journal's end stays in memory
 * @param checkpointBytes journal bytes between checkpoints, which bounds the restart time
 * @param checkpointInterval time between checkpoints while little is written
 * @param indexFanout extents per index node
 * @param scrubInterval pause before each verification of all records
 * @param heapBytes the process's maximum heap, with which tasks, buffers and index roots scale
 */
@RecordBuilder
public record StoreSettings(
    long capacityBytes,
    int fileBytes,
    long cacheBytes,
    long checkpointBytes,
    Duration checkpointInterval,
    int indexFanout,
    Duration scrubInterval,
    long heapBytes)
    implements StoreSettingsBuilder.With {
  public static final int MIN_FILE_COUNT = 32;
  public static final int MIN_FILE_BYTES = 4096;

  /** No limit of the store grows beyond this heap, other than with the number of logs. */
  private static final long DEFAULT_HEAP_BYTES = 2L << 30;

  public StoreSettings {
    if (fileBytes < MIN_FILE_BYTES || Integer.bitCount(fileBytes) != 1) {
      throw new IllegalArgumentException(
          "fileBytes must be a power of two of at least %d: fileBytes=%d"
              .formatted(MIN_FILE_BYTES, fileBytes));
    }
    if (capacityBytes / fileBytes < MIN_FILE_COUNT) {
      throw new IllegalArgumentException(
          "capacityBytes=%d is too small for fileBytes=%d. Set a capacity of at least %d bytes."
              .formatted(capacityBytes, fileBytes, (long) MIN_FILE_COUNT * fileBytes));
    }
    if (cacheBytes < 0 || checkpointBytes <= 0 || indexFanout < 2 || indexFanout > 1024) {
      throw new IllegalArgumentException(
          ("Expected cacheBytes >= 0, checkpointBytes > 0 and indexFanout in [2, 1024]: "
                  + "cacheBytes=%d checkpointBytes=%d indexFanout=%d")
              .formatted(cacheBytes, checkpointBytes, indexFanout));
    }
    if (!checkpointInterval.isPositive() || !scrubInterval.isPositive()) {
      throw new IllegalArgumentException(
          "Intervals must be positive: checkpointInterval=%s scrubInterval=%s"
              .formatted(checkpointInterval, scrubInterval));
    }
  }

  /** Creates settings for a large heap. */
  public StoreSettings(
      long capacityBytes,
      int fileBytes,
      long cacheBytes,
      long checkpointBytes,
      Duration checkpointInterval,
      int indexFanout,
      Duration scrubInterval) {
    this(
        capacityBytes,
        fileBytes,
        cacheBytes,
        checkpointBytes,
        checkpointInterval,
        indexFanout,
        scrubInterval,
        DEFAULT_HEAP_BYTES);
  }

  /** Returns the defaults for {@code capacityBytes}, which is at least 128 KiB. */
  public static StoreSettings createDefault(long capacityBytes) {
    long smallFileBytes = Math.clamp(capacityBytes / 128, MIN_FILE_BYTES, 32 << 20);
    long fileBytes = Math.clamp(capacityBytes / 4096, smallFileBytes, 256 << 20);
    return new StoreSettings(
        capacityBytes,
        (int) Long.highestOneBit(fileBytes),
        Math.min(capacityBytes / 16, 256 << 20),
        Math.min(capacityBytes / 8, 1 << 30),
        Duration.ofSeconds(30),
        32,
        Duration.ofMinutes(10));
  }
}
