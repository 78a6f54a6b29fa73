package io.puffinwal.cli.export;

import static java.util.Objects.requireNonNull;

import io.puffinwal.cli.export.ExportLine.RecordLine;
import io.puffinwal.client.LogWriter;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import io.puffinwal.restore.SourceLog;
import org.jspecify.annotations.Nullable;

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

  /** The last record if it does not end its batch. */
  private @Nullable RecordLine openBatchLine;

  private long batchPayloadBytes;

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
    checkBatch(line, payload == null ? 0 : payload.length);
    lastEpoch = Math.max(lastEpoch, Math.max(line.epoch(), line.lastEpoch()));
    tokenOffset = Math.max(tokenOffset, line.tokenOffset());
    if (payload == null) {
      hasEndLine = true;
      isDeleted = line.deleted();
    } else {
      addRecord(line, payload.length);
    }
  }

  /** Returns the number of last records whose batch has not ended. They are not restored. */
  int getIncompleteBatchCount() {
    return openBatchLine == null ? 0 : openBatchLine.batchIndex() + 1;
  }

  private void checkBatch(RecordLine line, int payloadBytes) {
    RecordLine previous = openBatchLine;
    if (line.batchIndex() != getIncompleteBatchCount()
        || (previous != null
            && (line.batchSize() != previous.batchSize()
                || line.timestampMillis() != previous.timestampMillis()
                || line.truncated() != previous.truncated()
                || line.payloadBase64() == null))) {
      throw new IllegalArgumentException(
          "the records of a batch of log=%s are incomplete, or differ in batchSize, timestampMillis or truncated: batchIndex=%d expectedBatchIndex=%d"
              .formatted(name, line.batchIndex(), getIncompleteBatchCount()));
    }
    batchPayloadBytes = payloadBytes + (previous == null ? 0 : batchPayloadBytes);
    if (line.batchSize() > LogWriter.MAX_BATCH_RECORD_COUNT
        || (previous != null && batchPayloadBytes > LogWriter.MAX_BATCH_BYTES)) {
      throw new IllegalArgumentException(
          "a batch of log=%s exceeds %d records or %d bytes: batchSize=%d payloadBytes=%d"
              .formatted(
                  name,
                  LogWriter.MAX_BATCH_RECORD_COUNT,
                  LogWriter.MAX_BATCH_BYTES,
                  line.batchSize(),
                  batchPayloadBytes));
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
    openBatchLine = line.endsBatch() ? null : line;
    endSequence++;
    truncationPoint = line.truncated() ? endSequence : truncationPoint;
  }

  SourceLog toSourceLog() {
    long wholeBatchEnd = endSequence - getIncompleteBatchCount();
    return new SourceLog(
        name,
        firstSequence,
        Math.min(truncationPoint, wholeBatchEnd),
        wholeBatchEnd,
        isDeleted,
        lastEpoch,
        tokenOffset,
        lastTimestampMillis);
  }
}
