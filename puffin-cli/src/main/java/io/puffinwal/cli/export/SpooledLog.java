package io.puffinwal.cli.export;

import static java.util.Objects.requireNonNull;

import io.puffinwal.cli.export.ExportLine.RecordLine;
import io.puffinwal.client.LogWriter;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import io.puffinwal.restore.SourceLog;

/**
 * The range of one log's lines in an export. Its methods take lines with a sequence, and throw
 * {@link IllegalArgumentException} for one that no log can have. Not thread-safe.
 */
final class SpooledLog {
  private final String name;
  private final long spoolOffset;
  private final long firstSequence;
  private long truncationPoint;
  private long endSequence;
  private long lastEpoch;
  private long tokenOffset;
  private long lastTimestampMillis;
  private boolean isDeleted;
  private boolean hasEndLine;

  /** Starts a log without records at the sequence of {@code line}. */
  SpooledLog(RecordLine line, long spoolOffset) {
    name = LogName.of(line.log()).toString();
    this.spoolOffset = spoolOffset;
    firstSequence = requireNonNull(line.sequence());
    truncationPoint = firstSequence;
    endSequence = firstSequence;
    if (firstSequence < 0 || firstSequence > Limits.MAX_RECORD_COUNT) {
      throw new IllegalArgumentException(
          "a sequence must be from 0 to 2^60: sequence=" + firstSequence);
    }
  }

  long getSpoolOffset() {
    return spoolOffset;
  }

  /** Returns true if it has only truncated records, and a gap before {@code line}. */
  boolean hasTruncatedGapBefore(RecordLine line) {
    return !hasEndLine
        && truncationPoint == endSequence
        && requireNonNull(line.sequence()) > endSequence;
  }

  void addLine(RecordLine line) {
    byte[] payload = line.payloadBase64();
    if (isDeleted || (line.deleted() && (payload != null || endSequence > firstSequence))) {
      throw new IllegalArgumentException(
          "log=%s is deleted, so it must have one line without a payload".formatted(name));
    }
    if (requireNonNull(line.sequence()) != endSequence) {
      throw new IllegalArgumentException(
          "the records of log=%s are not consecutive: sequence=%d expectedSequence=%d"
              .formatted(name, line.sequence(), endSequence));
    }
    lastEpoch = Math.max(lastEpoch, Math.max(line.epoch(), line.lastEpoch()));
    tokenOffset = Math.max(tokenOffset, line.tokenOffset());
    if (payload == null) {
      hasEndLine = true;
      isDeleted = line.deleted();
    } else {
      addRecord(line, payload.length);
    }
  }

  private void addRecord(RecordLine line, int payloadBytes) {
    if (payloadBytes > LogWriter.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payloadBytes=%d exceeds maxBytes=%d"
              .formatted(payloadBytes, LogWriter.MAX_PAYLOAD_BYTES));
    }
    if (line.timestampMillis() < lastTimestampMillis) {
      throw new IllegalArgumentException(
          "the timestamps of log=%s decrease: timestampMillis=%d minTimestampMillis=%d"
              .formatted(name, line.timestampMillis(), lastTimestampMillis));
    }
    if (line.truncated() && truncationPoint < endSequence) {
      throw new IllegalArgumentException(
          "a truncated record of log=%s follows a readable one".formatted(name));
    }
    lastTimestampMillis = line.timestampMillis();
    endSequence++;
    truncationPoint = line.truncated() ? endSequence : truncationPoint;
  }

  SourceLog toSourceLog() {
    return new SourceLog(
        name,
        firstSequence,
        truncationPoint,
        endSequence,
        isDeleted,
        lastEpoch,
        tokenOffset,
        lastTimestampMillis);
  }
}
