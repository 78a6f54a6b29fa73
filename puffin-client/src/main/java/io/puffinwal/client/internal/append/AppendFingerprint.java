package io.puffinwal.client.internal.append;

import io.puffinwal.client.LogRecord;
import java.util.List;

/**
 * R29: identifies an append among those that clones may have written at its sequence, without
 * retaining its body.
 */
public record AppendFingerprint(
    String logName, int recordCount, int bodyBytes, int crc, long timestampMillis) {
  /** Returns true if {@code batch}, the records of one append, equals this append. */
  public boolean matches(List<LogRecord> batch) {
    return hasBodyOf(batch) && batch.get(0).timestampMillis() == timestampMillis;
  }

  /** Like {@link #matches}, whatever the timestamp. A clone may have corrected that. */
  public boolean hasBodyOf(List<LogRecord> batch) {
    if (batch.size() != recordCount || batch.get(0).batchSize() != recordCount) {
      return false;
    }
    byte[] body = AppendBody.ofRecords(logName, batch).bytes();
    return body.length == bodyBytes && AppendChecksums.computeCrc(body, timestampMillis) == crc;
  }
}
