package io.puffinwal.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * The next owner of a log, which reads it ahead without fencing. Thread-safe; no method blocks.
 *
 * <p>Its page handler receives the committed records in order, without a gap or a repeat, in one
 * call at a time. The standby fails, and so do its futures, with {@link TruncatedException} if the
 * owner discards a record before it is delivered, with {@link LogNotFoundException} if the log does
 * not exist, and with whatever the handler throws. After that it starts no open.
 *
 * @see PuffinClient#openStandby
 */
public interface LogStandby extends AutoCloseable {
  /** Returns the log's name. */
  String getName();

  /** Returns the sequence after the last page for which the handler has returned. */
  long getNextSequence();

  /**
   * Returns a future that completes when the handler has processed every record that was
   * acknowledged before this call. Only the query for the log's end has a timeout, after which the
   * standby continues. If the standby is closed or has failed, the future fails after the last call
   * of the handler.
   */
  CompletableFuture<Void> waitForCatchUp();

  /** Like {@link #takeOverLog(CompletionStage)}, but fences the owner at once. */
  default CompletableFuture<LogWriter> takeOverLog() {
    return takeOverLog(CompletableFuture.completedFuture(null));
  }

  /**
   * Opens the log as {@link PuffinClient#openWriterAfter} does, and delivers the remaining records
   * up to the writer's settled end. Whatever the result, the handler is not called after it.
   *
   * @return the writer; fails like the open or the standby, possibly after fencing the owner. A new
   *     standby can then continue at {@link #getNextSequence}, unless that record is truncated
   * @throws IllegalStateException if a takeover of this standby has already started
   */
  CompletableFuture<LogWriter> takeOverLog(CompletionStage<?> release);

  /**
   * Stops reading, and fails the pending futures with {@link ClosedException}. A takeover that has
   * not started to fence never does. Does not wait for a running call of the handler, and does not
   * affect a writer that has been returned.
   */
  @Override
  void close();
}
