package io.puffinwal.bench.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * An operation's intent or result. An intent is written before the operation starts, so a history
 * accounts for every effect of a recorder that was killed. Every range is [start, end).
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event {
  /** The outcome of an append. */
  enum Outcome {
    COMMITTED,
    REJECTED,
    UNKNOWN
  }

  /** The operation that delivered a record. */
  enum ReadKind {
    RANGE,
    TAILING,
    FINAL
  }

  /** An open starts. */
  record OpenIntent() implements Event {}

  /** The writer of {@code epoch} stopped because it was fenced. */
  record Fenced(long epoch) implements Event {}

  /** An open returned {@code epoch} and the retained range. The epoch appends from {@code end}. */
  record Opened(long epoch, long start, long end) implements Event {}

  /** The writer of {@code epoch} may append sequences below {@code end}. */
  record AppendIntent(long epoch, long end) implements Event {}

  /** The writer of {@code epoch} may append this range as one atomic batch. */
  record BatchIntent(long epoch, long start, long end) implements Event {}

  /** The writer did not accept the batch of an earlier {@link BatchIntent}. */
  record BatchRefused(long epoch, long start, long end) implements Event {}

  /** The writer of {@code epoch} refused to truncate at {@code start}, as inside a batch. */
  record TruncationRefused(long epoch, long start) implements Event {}

  /** A range of appends had one outcome. The entry's start time is that of the last append. */
  record Appended(long epoch, long start, long end, Outcome outcome) implements Event {}

  /** A range of appends was resolved to committed or absent. */
  record Resolved(long epoch, long start, long end, boolean committed) implements Event {}

  /** A resolution had no answer: the outcome is {@code expired}, or else not yet known. */
  record Unresolved(long epoch, long sequence, boolean expired) implements Event {}

  /** A tail query returned the retained range. */
  record TailQueried(long start, long end) implements Event {}

  /** A reader received exactly the bytes that the writer of {@code epoch} sends for this range. */
  record RecordsRead(long epoch, long start, long end, ReadKind kind) implements Event {}

  /** A record had a positive timestamp. Recorded for the first and last of a delivered range. */
  record TimestampRead(long sequence, long timestampMillis) implements Event {}

  /**
   * A search for {@code timeMillis} returned {@code sequence} in a log that had {@code knownEnd}.
   */
  record SequenceFound(long timeMillis, long sequence, long knownEnd) implements Event {}

  /** A read up to {@code requestedEnd} completed successfully at {@code end}. */
  record RangeEnded(long requestedEnd, long end) implements Event {}

  /** A reader was told that the record at {@code sequence} is truncated. */
  record TruncationReported(long sequence) implements Event {}

  /** An operation was told that the log does not exist. */
  record NotFoundReported() implements Event {}

  /** The writer of {@code epoch} may truncate or delete the records below {@code start}. */
  record TruncateIntent(long epoch, long start, boolean deletion) implements Event {}

  /** The truncation, or the {@code deletion} of the log, was acknowledged. */
  record Truncated(long epoch, long start, boolean deletion) implements Event {}

  /** The final read opened the log as {@code epoch} and read its whole retained range. */
  record FinalReadCompleted(long epoch) implements Event {}

  /** An instance of {@code consumer}, which follows the logs under {@code logPrefix}, started. */
  record ConsumerOpened(String consumer, String logPrefix) implements Event {}

  /**
   * An instance of {@code consumer} received a range like {@link RecordsRead}. The entry's start
   * time is that of the instance's open.
   *
   * @param previousEnd the end of the instance's previous range of this log, or 0
   */
  record Consumed(String consumer, long previousEnd, long epoch, long start, long end)
      implements Event {}

  /** The consumer may move its cursor to {@code sequence}. It has received the record before it. */
  record CursorIntent(String consumer, long sequence) implements Event {}

  /** The commit of a cursor was acknowledged. */
  record CursorCommitted(String consumer, long sequence) implements Event {}

  /** A query returned the cursor. */
  record CursorQueried(String consumer, long sequence) implements Event {}

  /** An operation failed, which implies nothing about the log. */
  record Failed(String operation, String errorType, String message) implements Event {}

  /** The recorder saw a violation that needs no other entry, such as wrong bytes. */
  record Anomaly(Rule rule, String description) implements Event {}

  /** A callback or a subscriber of the recorder throws on purpose. */
  record CallbackThrew() implements Event {}

  /** A fault was active for the duration of the entry. */
  record FaultInjected(String description) implements Event {}

  /** No majority of zones was reachable for the duration of the entry. */
  record QuorumLost() implements Event {}

  /** The cluster was healthy, and no fault was active, for the duration of the entry. */
  record ClusterStable() implements Event {}
}
