package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.append.AppendQueue;
import io.puffinwal.client.internal.append.SegmentAppender;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.function.LongConsumer;

/**
 * Determines the end at which a writer deletes its log. That is the end of its accepted appends,
 * unless the nodes keep refusing them for lack of space, which the deletion may be meant to free. A
 * minority may store a refused record, so a recovery (R29) then settles the end. Not thread-safe.
 */
final class DeletionDrain {
  private enum State {
    COMMITTING,
    RECOVERING,
    RECOVERED
  }

  private final ClusterView cluster;
  private final AppendQueue queue;
  private final Scope operation;
  private final Runnable startRecovery;
  private final LongConsumer onSettled;
  private State state = State.COMMITTING;
  private Runnable cancelCommitWait = () -> {};
  private EventLoop.Timer timer = () -> {};

  /** {@code onSettled} receives the end sequence once, in a task of its own. */
  DeletionDrain(
      ClusterView cluster,
      AppendQueue queue,
      Scope operation,
      Runnable startRecovery,
      LongConsumer onSettled) {
    this.cluster = cluster;
    this.queue = queue;
    this.operation = operation;
    this.startRecovery = startRecovery;
    this.onSettled = onSettled;
  }

  /** A refusal may be brief, so the appends get half of the operation timeout. */
  void start(long acceptedEnd) {
    cancelCommitWait = queue.waitForCommit(acceptedEnd, failure -> reportEnd(acceptedEnd));
    if (queue.getCommittedEnd() < acceptedEnd) {
      scheduleCheck(cluster.getSettings().operationTimeout().toNanos() / 2);
      operation.addEndListener(() -> timer.cancel());
    }
  }

  /** Call it for each appender that the writer starts later. */
  void handleNewSegment(SegmentAppender appender) {
    if (state != State.COMMITTING) {
      appender.close();
    }
    if (state == State.RECOVERING) {
      state = State.RECOVERED;
      reportEnd(queue.getCommittedEnd());
    }
  }

  private void scheduleCheck(long delayNanos) {
    timer = cluster.getLoop().schedule(delayNanos, this::checkRefusal);
  }

  private void checkRefusal() {
    if (queue.isStorageFull()) {
      state = State.RECOVERING;
      cancelCommitWait.run();
      startRecovery.run();
    } else if (queue.getCommittedEnd() < queue.getAcceptedEnd()) {
      scheduleCheck(NodeChannel.TICK.toNanos());
    }
  }

  private void reportEnd(long endSequence) {
    cluster.getLoop().execute(() -> onSettled.accept(endSequence));
  }
}
