package io.puffinwal.ownership.internal.group;

import io.puffinwal.client.LogWriter;
import io.puffinwal.ownership.internal.io.Message;
import io.puffinwal.ownership.internal.io.MessageWriter;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Appends the changes of the coordinator's table to the assignment log. It writes a checkpoint
 * first, and again whenever the updates since the last one exceed its size, so checkpoints at most
 * double a reader's traffic. It truncates the log at each checkpoint.
 */
final class TableWriter {
  private static final int MAX_PENDING_UPDATE_COUNT = 4;
  private static final int MIN_CHECKPOINT_INTERVAL_BYTES = 32 << 10;

  /** Lets the readers pass a checkpoint before the records that precede it are discarded. */
  private static final long TRUNCATION_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private final TaskScope scope;
  private final LogWriter writer;
  private final MessageWriter messages;
  private final AssignmentTable table;
  private final Supplier<CoordinatorStatus> getStatus;
  private long bytesUntilCheckpoint;
  private int pendingCount;
  private long lastProgressNanos;
  private long lastWaitNanos;

  TableWriter(
      TaskScope scope,
      LogWriter writer,
      AssignmentTable table,
      Supplier<CoordinatorStatus> getStatus) {
    this.scope = scope;
    this.writer = writer;
    this.table = table;
    this.getStatus = getStatus;
    messages = new MessageWriter(writer, scope);
  }

  /** Returns true if no update has committed for {@code timeoutNanos} although one is pending. */
  boolean isStalled(long timeoutNanos) {
    return pendingCount > 0 && scope.getNanoTime() - lastProgressNanos > timeoutNanos;
  }

  /** Returns the time without a commit that preceded the last one. */
  long getLastWaitNanos() {
    return lastWaitNanos;
  }

  void writeChanges() {
    if (table.hasChanges() && pendingCount < MAX_PENDING_UPDATE_COUNT) {
      var unused = writeUpdate();
    }
  }

  void writeHeartbeat() {
    if (pendingCount == 0) {
      var unused = writeUpdate();
    }
  }

  /** Returns a future that completes when the update is committed. */
  CompletableFuture<Long> writeUpdate() {
    CoordinatorStatus status = getStatus.get();
    Message changes = table.drainChanges(status).encodeMessage();
    bytesUntilCheckpoint -= changes.body().length;
    boolean isCheckpoint = bytesUntilCheckpoint < 0;
    Message message = isCheckpoint ? table.createCheckpoint(status).encodeMessage() : changes;
    if (isCheckpoint) {
      bytesUntilCheckpoint = Math.max(MIN_CHECKPOINT_INTERVAL_BYTES, message.body().length);
    }
    if (pendingCount++ == 0) {
      lastProgressNanos = scope.getNanoTime();
    }
    CompletableFuture<Long> commit = messages.appendMessage(message);
    scope.handleResult(
        commit,
        sequence -> {
          pendingCount--;
          lastWaitNanos = scope.getNanoTime() - lastProgressNanos;
          lastProgressNanos = scope.getNanoTime();
          if (isCheckpoint) {
            scope.schedule(TRUNCATION_DELAY_NANOS, () -> truncateLog(sequence));
          }
          writeChanges();
        },
        failure -> {}); // The writer's termination follows.
    return commit;
  }

  private void truncateLog(long startSequence) {
    // After a failure, the next checkpoint's truncation covers these records.
    var unused = writer.truncateLog(startSequence);
  }
}
