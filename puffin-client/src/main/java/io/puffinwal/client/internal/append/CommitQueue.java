package io.puffinwal.client.internal.append;

import static java.util.Objects.requireNonNull;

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
 * <p>Invariants: detached appends precede those that are still in frames. A position advances
 * before the callback that it concerns, and the committed end before the released bytes.
 */
final class CommitQueue {
  private static final AtomicLongFieldUpdater<CommitQueue> COMMITTED_END =
      AtomicLongFieldUpdater.newUpdater(CommitQueue.class, "committedEnd");
  private static final AtomicLongFieldUpdater<CommitQueue> RELEASED_PAYLOAD_BYTES =
      AtomicLongFieldUpdater.newUpdater(CommitQueue.class, "releasedPayloadBytes");

  private record CommitWaiter(long endSequence, Consumer<@Nullable PuffinException> callback) {}

  private final LogName name;
  private final MemoryBudget budget;
  private final Counters counters;
  private final Runnable observer;
  private final PendingAppendList detachedAppends = new PendingAppendList();
  private volatile long committedEnd;
  private volatile long releasedPayloadBytes;
  private long detachedEnd;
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

  @Nullable PendingAppend getFirstDetached() {
    return detachedAppends.getFirst();
  }

  /** Returns the sequence after the last append that was detached. */
  long getDetachedEnd() {
    return detachedEnd;
  }

  void addDetached(PendingAppend append) {
    detachedAppends.addLast(append);
    detachedEnd = append.sequence + 1;
    isObserved = true;
  }

  /**
   * Returns true if the next commit needs {@link #commitPredecessors} and {@link #notifyObservers}.
   */
  boolean isObserved() {
    return isObserved;
  }

  /** Runs the observer after the next commit. */
  void observeNextCommit() {
    isObserved = true;
  }

  /** Commits the oldest pending appends, which are in a frame. The caller runs their callbacks. */
  void commitRecords(long endSequence, int recordCount, int payloadBytes) {
    COMMITTED_END.lazySet(this, endSequence);
    countCommits(recordCount, payloadBytes);
    releaseMemory(recordCount, payloadBytes);
  }

  /** Commits all detached appends, because the append {@code sequence} in a frame has a quorum. */
  void commitPredecessors(long sequence) {
    committedEnd = sequence;
    reportDetachedCommits();
  }

  /** Commits the detached appends below {@code endSequence}. */
  void commitDetached(long endSequence) {
    if (endSequence <= committedEnd) {
      return;
    }
    if (endSequence > detachedEnd) {
      throw new IllegalStateException(
          "Commit exceeds the sent records: log=%s endSequence=%d detachedEnd=%d"
              .formatted(name, endSequence, detachedEnd));
    }
    committedEnd = endSequence;
    reportDetachedCommits();
    notifyObservers();
    budget.notifyWaitingQueues();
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
   * Fails the uncommitted detached appends, then {@code unsentAppends}. If it throws, a further
   * call continues.
   */
  void failAppends(
      PendingAppendList unsentAppends, long epoch, PuffinException cause, boolean areSentAbsent) {
    reportDetachedCommits();
    completeWaiters();
    AppendRejectedException rejection = new AppendRejectedException(cause);
    for (PendingAppend sent = getFirstDetached(); sent != null; sent = getFirstDetached()) {
      failFirstAppend(
          detachedAppends,
          areSentAbsent
              ? rejection
              : new OutcomeUnknownException(name.toString(), epoch, sent.sequence, cause));
    }
    while (unsentAppends.getFirst() != null) {
      failFirstAppend(unsentAppends, rejection);
    }
    while (waiters != null && !waiters.isEmpty()) {
      waiters.remove().callback.accept(firstFailure);
    }
    budget.notifyWaitingQueues();
  }

  private void failFirstAppend(PendingAppendList appends, PuffinException failure) {
    PendingAppend append = requireNonNull(appends.getFirst());
    firstFailure = firstFailure == null ? failure : firstFailure;
    boolean isUnknown = failure instanceof OutcomeUnknownException;
    counters.add(isUnknown ? Counters.Name.UNKNOWN_APPENDS : Counters.Name.REJECTED_APPENDS, 1);
    appends.removeFirst();
    reportOutcome(append, failure);
  }

  private void reportDetachedCommits() {
    for (PendingAppend append = getFirstDetached();
        append != null && append.sequence < committedEnd;
        append = getFirstDetached()) {
      detachedAppends.removeFirst();
      countCommits(1, append.payloadBytes);
      reportOutcome(append, null);
    }
  }

  void notifyObservers() {
    completeWaiters();
    isObserved = getFirstDetached() != null || (waiters != null && !waiters.isEmpty());
    observer.run();
  }

  private void completeWaiters() {
    while (waiters != null && !waiters.isEmpty() && waiters.element().endSequence <= committedEnd) {
      waiters.remove().callback.accept(null);
    }
  }

  private void countCommits(int recordCount, int payloadBytes) {
    counters.add(Counters.Name.COMMITTED_APPENDS, recordCount);
    counters.add(Counters.Name.COMMITTED_PAYLOAD_BYTES, payloadBytes);
  }

  private void releaseMemory(int recordCount, int payloadBytes) {
    RELEASED_PAYLOAD_BYTES.lazySet(this, releasedPayloadBytes + payloadBytes);
    budget.release(payloadBytes + recordCount * MemoryBudget.OVERHEAD_BYTES_PER_APPEND);
  }

  private void reportOutcome(PendingAppend append, @Nullable PuffinException failure) {
    releaseMemory(1, append.payloadBytes);
    runCallback(append.sequence, append.callback, failure);
  }

  void runCallback(long sequence, AppendCallback callback, @Nullable PuffinException failure) {
    try {
      callback.handleOutcome(sequence, failure);
    } catch (Throwable thrown) {
      ApplicationCalls.logThrowable("Append callback threw an exception: log={}", name, thrown);
    }
    ApplicationCalls.clearInterrupt();
  }
}
