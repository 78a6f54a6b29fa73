package io.puffinwal.protocol;

/**
 * The fields that end each stored payload of a segment with timestamps (R28, R30).
 *
 * <pre>
 * trailer = batch?  hasBatch:u1  timestampMillis:u63
 * batch   = batchIndex:u16  batchSize:u16
 * </pre>
 *
 * <p>Only a record of an atomic batch of several records has the batch fields, and only from
 * feature level 6 on. No release has written a negative timestamp.
 */
public final class RecordTrailer {
  /** The size of the batch fields. */
  public static final int BATCH_FIELD_BYTES = 2 * Short.BYTES;

  /** The size of a trailer with batch fields. */
  public static final int MAX_BYTES = BATCH_FIELD_BYTES + Long.BYTES;

  private RecordTrailer() {}

  /** Returns the timestamp in {@code lastWord}, which is the last 8 bytes of a record. */
  public static long getTimestampMillis(long lastWord) {
    return lastWord & Long.MAX_VALUE;
  }

  /** Returns true if the batch fields precede {@code lastWord}. */
  public static boolean hasBatchFields(long lastWord) {
    return lastWord < 0;
  }

  /** Returns the last 8 bytes of a record with batch fields. */
  public static long encodeBatchTimestamp(long timestampMillis) {
    return timestampMillis | Long.MIN_VALUE;
  }

  public static int encodeBatchFields(int batchIndex, int batchSize) {
    return batchIndex << Short.SIZE | batchSize;
  }

  public static int getBatchIndex(int batchFields) {
    return batchFields >>> Short.SIZE;
  }

  public static int getBatchSize(int batchFields) {
    return batchFields & 0xFFFF;
  }

  public static boolean isLastOfBatch(int batchFields) {
    return getBatchIndex(batchFields) + 1 == getBatchSize(batchFields);
  }
}
