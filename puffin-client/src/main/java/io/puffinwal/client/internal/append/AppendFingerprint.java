package io.puffinwal.client.internal.append;

import io.puffinwal.client.LogRecord;
import java.util.List;

/**
 * R29: identifies an append among those that clones may have written at its sequence, without
 * retaining its body.
 */
public record AppendFingerprint(int recordCount, int bodyBytes, int crc, long timestampMillis) {
  /** Returns true if {@code batch}, the records of one append, equals this append. */
  public boolean matches(List<LogRecord> batch) {
    return equals(FingerprintBuilder.computeFingerprint(batch));
  }

  /** Like {@link #matches}, whatever the timestamp. A clone may have corrected that. */
  public boolean hasBodyOf(List<LogRecord> batch) {
    AppendFingerprint stored = FingerprintBuilder.computeFingerprint(batch);
    return stored.recordCount == recordCount
        && stored.bodyBytes == bodyBytes
        && AppendChecksums.replaceTimestamp(stored.crc, stored.timestampMillis, timestampMillis)
            == crc;
  }
}
