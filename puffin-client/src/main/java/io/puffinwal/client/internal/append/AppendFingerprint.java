package io.puffinwal.client.internal.append;

import io.puffinwal.client.LogRecord;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * R29: identifies an append among those that clones may have written at its sequence, without
 * retaining its body.
 */
public record AppendFingerprint(int recordCount, int bodyBytes, int crc, long timestampMillis) {
  /** Returns true if {@code batch}, the records of one append, equals this append. */
  public boolean matches(List<LogRecord> batch) {
    return equals(Builder.computeFingerprint(batch));
  }

  /** Like {@link #matches}, whatever the timestamp. A clone may have corrected that. */
  public boolean hasBodyOf(List<LogRecord> batch) {
    AppendFingerprint stored = Builder.computeFingerprint(batch);
    return stored.recordCount == recordCount
        && stored.bodyBytes == bodyBytes
        && AppendChecksums.replaceTimestamp(stored.crc, stored.timestampMillis, timestampMillis)
            == crc;
  }

  /**
   * R29: computes the fingerprint of the append that wrote some stored records, without retaining
   * them. Not thread-safe.
   */
  public static final class Builder {
    private final CRC32C crc = new CRC32C();
    private int recordCount;
    private int batchSize;
    private int bodyBytes;
    private long timestampMillis;

    static AppendFingerprint computeFingerprint(List<LogRecord> batch) {
      Builder builder = new Builder();
      batch.forEach(builder::addRecord);
      return builder.takeFingerprint();
    }

    /** Adds the next record of the append. */
    public void addRecord(LogRecord record) {
      if (recordCount == 0) {
        batchSize = record.batchSize();
        timestampMillis = record.timestampMillis();
      }
      byte[] part = AppendBody.encodeRecord(record.payload(), recordCount++, batchSize);
      crc.update(part);
      bodyBytes += part.length;
    }

    /** Returns the number of records since the last {@link #takeFingerprint}. */
    public int getRecordCount() {
      return recordCount;
    }

    /**
     * Returns the fingerprint, and starts the next one. That of a partial batch equals no append's.
     */
    public AppendFingerprint takeFingerprint() {
      var fingerprint =
          new AppendFingerprint(
              recordCount == batchSize ? recordCount : 0,
              bodyBytes,
              AppendChecksums.finishCrc(crc, timestampMillis),
              timestampMillis);
      crc.reset();
      recordCount = 0;
      bodyBytes = 0;
      return fingerprint;
    }
  }
}
