package io.puffinwal.client.internal.append;

import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.cluster.ApplicationCalls;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.protocol.LogName;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports the outcomes of one log's appends, in sequence order. Only the methods that say so may be
 * called outside the event loop.
 *
 * <p>Invariant: a position advances before the callback that it concerns, and the committed end
 * before the released bytes.
 */
final class CommitQueue {
  private static final AtomicLongFieldUpdater<CommitQueue> COMMITTED_END =
      AtomicLongFieldUpdater.newUpdater(CommitQueue.class, "committedEnd");
  private static final AtomicLongFieldUpdater<CommitQueue> RELEASED_PAYLOAD_BYTES =
      AtomicLongFieldUpdater.newUpdater(CommitQueue.class, "releasedPayloadBytes");

  private record CommitWaiter(long endSequence, Consumer<@Nullable PuffinException> callback) {}

  /** The size of the timestamp after each payload, or 0. */
  int timestampBytes;

  private final LogName name;
  private final MemoryBudget budget;
  private final Counters counters;
  private final Runnable observer;

  private volatile long committedEnd;
  private volatile long releasedPayloadBytes;

  private boolean isObserved;
  private @Nullable PriorityQueue<CommitWaiter> waiters;
  private @Nullable PuffinException firstFailure;

  CommitQueue(
      MemoryBudget budget, Counters counters, LogName name, long startSequence, Runnable observer) {
    this.name = name;
    this.observer = observer;
    this.budget = budget;
    this.counters = counters;
    committedEnd = startSequence;
  }

  LogName getName() {
    return name;
  }

  /** Thread-safe. */
  long getCommittedEnd() {
    return committedEnd;
  }

  /** Returns the payload size of all appends that have had an outcome. Thread-safe. */
  long getReleasedPayloadBytes() {
    return releasedPayloadBytes;
  }

  /** Runs the observer after the next commit. */
  void observeNextCommit() {
    isObserved = true;
  }

  /** Commits the oldest pending append. The caller then calls {@link #notifyObservers}. */
  void commitRecord(int payloadBytes, AppendCallback callback) {
    long sequence = committedEnd;
    COMMITTED_END.lazySet(this, sequence + 1);
    counters.add(Counters.Name.COMMITTED_APPENDS, 1);
    counters.add(Counters.Name.COMMITTED_PAYLOAD_BYTES, payloadBytes);
    reportOutcome(sequence, payloadBytes, callback, null);
  }

  /** Calls back with null once the appends below {@code endSequence} commit, or with a failure. */
  void waitForCommit(long endSequence, Consumer<@Nullable PuffinException> callback) {
    if (endSequence <= committedEnd) {
      callback.accept(null);
    } else if (firstFailure != null) {
      callback.accept(firstFailure);
    } else {
      // Concurrent callers register in any order.
      waiters =
          waiters == null
              ? new PriorityQueue<>(2, Comparator.comparingLong(CommitWaiter::endSequence))
              : waiters;
      waiters.add(new CommitWaiter(endSequence, callback));
      isObserved = true;
    }
  }

  /**
   * Fails {@code appends}. Those below {@code unknownEnd} may have been stored. If it throws, a
   * further call continues.
   */
  void failAppends(PendingAppendList appends, long epoch, PuffinException cause, long unknownEnd) {
    completeWaiters();
    AppendRejectedException rejection = new AppendRejectedException(cause);
    for (PendingAppend append = appends.getFirst(); append != null; append = appends.getFirst()) {
      boolean isUnknown = append.sequence < unknownEnd;
      PuffinException failure =
          isUnknown
              ? new OutcomeUnknownException(name.toString(), epoch, append.sequence, cause)
              : rejection;
      firstFailure = firstFailure == null ? failure : firstFailure;
      counters.add(isUnknown ? Counters.Name.UNKNOWN_APPENDS : Counters.Name.REJECTED_APPENDS, 1);
      appends.removeFirst();
      reportOutcome(append.sequence, append.payloadBytes, append.callback, failure);
    }
    while (waiters != null && !waiters.isEmpty()) {
      waiters.remove().callback.accept(firstFailure);
    }
    budget.notifyWaitingQueues();
  }

  void notifyObservers() {
    if (isObserved) {
      completeWaiters();
      isObserved = waiters != null && !waiters.isEmpty();
      observer.run();
    }
  }

  private void completeWaiters() {
    while (waiters != null && !waiters.isEmpty() && waiters.element().endSequence <= committedEnd) {
      waiters.remove().callback.accept(null);
    }
  }

  private void reportOutcome(
      long sequence, int payloadBytes, AppendCallback callback, @Nullable PuffinException failure) {
    RELEASED_PAYLOAD_BYTES.lazySet(this, releasedPayloadBytes + payloadBytes);
    budget.release(payloadBytes + MemoryBudget.OVERHEAD_BYTES_PER_APPEND);
    try {
      callback.handleOutcome(sequence, failure);
    } catch (Throwable thrown) {
      ApplicationCalls.logThrowable("Append callback threw an exception: log={}", name, thrown);
    }
    ApplicationCalls.clearInterrupt();
  }
}
