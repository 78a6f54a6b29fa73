package io.puffinwal.bench.load.driver;

import io.puffinwal.client.AppendLatencyBucket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A client of the log service under test. Implementations are thread-safe and never block; futures
 * and callbacks may run on any thread.
 */
public interface LogDriver extends AutoCloseable {
  /** The retained committed records of a log. */
  record SequenceRange(long startInclusive, long endExclusive) {}

  /** Receives the records of one read in order, one call at a time. */
  interface RecordSink {
    /** The remaining bytes of {@code payload} are the record, valid during the call only. */
    void acceptRecord(long sequence, ByteBuffer payload);
  }

  /** A log's next owner, which reads ahead without fencing. */
  interface Standby {
    /** Fences after {@code release}, and completes when the sink has every recovered record. */
    CompletableFuture<LogOwner> takeOverLog(CompletableFuture<?> release);
  }

  /** Warms the client up on logs under {@code scratchLogPrefix}, if it has a way to. */
  default CompletableFuture<Void> prepareTakeovers(String scratchLogPrefix) {
    return CompletableFuture.completedFuture(null);
  }

  /** Starts a standby. By default it reads only after its open. */
  default Standby openStandby(String logName, long startInclusive, RecordSink sink) {
    return release ->
        release
            .thenCompose(_ -> openWriter(logName))
            .thenCompose(
                owner ->
                    readRange(
                            logName,
                            new SequenceRange(
                                startInclusive, owner.getRecoveredRange().endExclusive()),
                            sink)
                        .thenApply(_ -> owner));
  }

  /** Creates the log or fences its owner, and completes when the log is writable. */
  CompletableFuture<LogOwner> openWriter(String logName);

  /** Returns the retained range without fencing. */
  CompletableFuture<SequenceRange> getRange(String logName);

  /** Reads committed records without fencing. */
  CompletableFuture<Void> readRange(String logName, SequenceRange range, RecordSink sink);

  /** Reads the range that the open of {@code owner} has recovered. */
  default CompletableFuture<Void> readRecoveredRange(
      String logName, LogOwner owner, RecordSink sink) {
    return readRange(logName, owner.getRecoveredRange(), sink);
  }

  /**
   * Delivers records as they commit, across takeovers. The future fails if delivery stops;
   * cancelling it stops delivery.
   */
  CompletableFuture<Void> followLog(String logName, long startInclusive, RecordSink sink);

  /** Deletes a log that has no open writer. */
  CompletableFuture<Void> deleteLog(String logName);

  /** Returns the client's cumulative stage timings, or nothing if it has none. */
  default List<AppendLatencyBucket> getAppendLatencyBuckets() {
    return List.of();
  }

  @Override
  void close();
}
