package io.puffinwal.server.hold;

import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.MeasurementPrecision;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A segment that stores truncated records, and what earlier scans found. Not thread-safe. */
final class HeldSegment {
  private static final long[] NO_VALUES = {};

  final Replica replica;

  /** The committed truncation index at the last periodic scan. */
  long truncationIndex;

  /** Its item in the log's entry or archive. Final once it is closed. */
  @Nullable Segment metadata;

  /** The last rounded measurement, so that the ranges of stopped consumers are read once. */
  private long[] cachedIndexes = NO_VALUES;

  private long[] cachedSizesBytes = NO_VALUES;

  HeldSegment(Replica replica) {
    this.replica = replica;
  }

  boolean isClosed() {
    return metadata != null && metadata.isClosed();
  }

  /**
   * Passes to {@code onSizes}, possibly during this call, the size in bytes of the stored records
   * from each of the ascending {@code indexes} to the last one.
   */
  void measureSuffixes(
      LogStore store, long[] indexes, MeasurementPrecision precision, Consumer<long[]> onSizes) {
    new Measurement(store, indexes, precision, onSizes).measureRangesBefore(indexes.length - 1);
  }

  /** Measures the ranges between consecutive indexes, from the last to the first. */
  private final class Measurement {
    private final LogStore store;
    private final long[] indexes;
    private final long[] sizesBytes;
    private final MeasurementPrecision precision;
    private final Consumer<long[]> onSizes;
    private final boolean usesCache;

    Measurement(
        LogStore store, long[] indexes, MeasurementPrecision precision, Consumer<long[]> onSizes) {
      this.store = store;
      this.indexes = indexes;
      this.precision = precision;
      this.onSizes = onSizes;
      sizesBytes = new long[indexes.length];
      usesCache = precision == MeasurementPrecision.ROUNDED && replica.getMissingRecordCount() == 0;
    }

    void measureRangesBefore(int endPosition) {
      for (int position = endPosition - 1; position >= 0; position--) {
        long cachedBytes = findCachedBytes(indexes[position], indexes[position + 1]);
        if (cachedBytes < 0) {
          measureRange(position);
          return;
        }
        sizesBytes[position] = sizesBytes[position + 1] + cachedBytes;
      }
      if (usesCache && replica.getMissingRecordCount() == 0) {
        cachedIndexes = indexes;
        cachedSizesBytes = sizesBytes;
      }
      onSizes.accept(sizesBytes);
    }

    private void measureRange(int position) {
      store.measureRecords(
          replica.getLog(),
          indexes[position],
          indexes[position + 1],
          precision,
          sizeBytes -> {
            sizesBytes[position] = sizesBytes[position + 1] + sizeBytes;
            measureRangesBefore(position);
          });
    }

    /** Returns -1 if the range is not cached. */
    private long findCachedBytes(long startIndex, long endIndex) {
      int startPosition = Arrays.binarySearch(cachedIndexes, startIndex);
      int endPosition = Arrays.binarySearch(cachedIndexes, endIndex);
      return usesCache && startPosition >= 0 && endPosition >= 0
          ? cachedSizesBytes[startPosition] - cachedSizesBytes[endPosition]
          : -1;
    }
  }
}
