package io.puffinwal.client.internal.append;

import io.puffinwal.client.LogRecord;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * R29: computes the fingerprint of the append that wrote some stored records, without retaining
 * them. Not thread-safe.
 */
public final class FingerprintBuilder {
  private final CRC32C crc = new CRC32C();
  private int recordCount;
  private int batchSize;
  private int bodyBytes;
  private long timestampMillis;

  static AppendFingerprint computeFingerprint(List<LogRecord> batch) {
    FingerprintBuilder builder = new FingerprintBuilder();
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
