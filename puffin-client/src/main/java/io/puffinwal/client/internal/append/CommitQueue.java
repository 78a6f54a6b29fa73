package io.puffinwal.client.internal.append;

import static io.puffinwal.client.internal.cluster.OutcomeBacklog.LATENCY_WINDOW_NANOS;
import static java.util.Objects.requireNonNull;

import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.WriterMetrics;
import io.puffinwal.client.internal.cluster.ApplicationCalls;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.protocol.LogName;
import io.puffinwal.runtime.EventLoop;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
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
  private static final AtomicLongFieldUpdater<CommitQueue> COMMITTED_COUNT =
      AtomicLongFieldUpdater.newUpdater(CommitQueue.class, "committedCount");
  private static final AtomicLongFieldUpdater<CommitQueue> RELEASED_PAYLOAD_BYTES =
      AtomicLongFieldUpdater.newUpdater(CommitQueue.class, "releasedPayloadBytes");

  private static final Comparator<CommitWaiter> WAITER_ORDER =
      Comparator.comparingLong(CommitWaiter::endSequence).thenComparingLong(CommitWaiter::ordinal);

  private record CommitWaiter(
      long endSequence, long ordinal, Consumer<@Nullable PuffinException> callback) {}

  private final EventLoop loop;
  private final LogName name;
  private final MemoryBudget budget;
  private final Counters counters;
  private final Runnable observer;

  private volatile long committedEnd;
  private volatile long committedCount;
  private volatile long releasedPayloadBytes;

  /** The append whose latency is being measured, unless it is committed. */
  private volatile long sampleSequence = -1;

  // Published by sampleSequence and committedEnd. The first is when the sample started or ended.
  private long sampleNanos;
  private long maxLatencyNanos;
  private long maxLatencyEndNanos;

  private boolean isObserved;
  private @Nullable NavigableSet<CommitWaiter> waiters;
  private long nextWaiterOrdinal;
  private @Nullable PuffinException firstFailure;

  CommitQueue(
      EventLoop loop,
      MemoryBudget budget,
      Counters counters,
      LogName name,
      long startSequence,
      Runnable observer) {
    this.loop = loop;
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

  /** Returns the number of committed appends, of which a batch is one. Thread-safe. */
  long getCommittedCount() {
    return committedCount;
  }

  /** Returns the body size of all appends that have had an outcome. Thread-safe. */
  long getReleasedPayloadBytes() {
    return releasedPayloadBytes;
  }

  /** Measures an accepted append unless an earlier one is. Needs the append queue's lock. */
  void offerSample(long sequence) {
    if (sampleSequence < committedEnd) {
      sampleNanos = loop.getNanoTime();
      sampleSequence = sequence;
    }
  }

  /** Implements {@link WriterMetrics#latency}. Needs the append queue's lock. */
  long getLatencyNanos(boolean hasPendingAppends) {
    long nowNanos = loop.getNanoTime();
    return Math.max(
        hasPendingAppends ? nowNanos - sampleNanos : 0,
        nowNanos - maxLatencyEndNanos < LATENCY_WINDOW_NANOS ? maxLatencyNanos : 0);
  }

  private void finishSample() {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - sampleNanos >= maxLatencyNanos
        || nowNanos - maxLatencyEndNanos >= LATENCY_WINDOW_NANOS) {
      maxLatencyNanos = nowNanos - sampleNanos;
      maxLatencyEndNanos = nowNanos;
    }
    sampleNanos = nowNanos;
  }

  /** Runs the observer after the next commit. */
  void observeNextCommit() {
    isObserved = true;
  }

  /** Commits the oldest pending append. The caller then calls {@link #notifyObservers}. */
  void commitAppend(int recordCount, int bodyBytes, AppendCallback callback) {
    long sequence = committedEnd;
    if (sequence == sampleSequence) {
      finishSample();
    }
    COMMITTED_COUNT.lazySet(this, committedCount + 1);
    COMMITTED_END.lazySet(this, sequence + recordCount);
    counters.add(Counters.Name.COMMITTED_APPENDS, 1);
    counters.add(
        Counters.Name.COMMITTED_PAYLOAD_BYTES,
        bodyBytes - AppendBody.computeOverheadBytes(recordCount));
    reportOutcome(sequence, bodyBytes, callback, null);
  }

  /** See {@link AppendQueue#waitForCommit}. */
  Runnable waitForCommit(long endSequence, Consumer<@Nullable PuffinException> callback) {
    if (endSequence <= committedEnd) {
      callback.accept(null);
    } else if (firstFailure != null) {
      callback.accept(firstFailure);
    } else {
      // Concurrent callers register in any order.
      NavigableSet<CommitWaiter> set = waiters == null ? new TreeSet<>(WAITER_ORDER) : waiters;
      waiters = set;
      CommitWaiter waiter = new CommitWaiter(endSequence, nextWaiterOrdinal++, callback);
      set.add(waiter);
      isObserved = true;
      return () -> set.remove(waiter);
    }
    return () -> {};
  }

  /**
   * Fails {@code appends} as rejected if {@code areAbsent}, and else as unknown. If it throws, a
   * further call continues.
   */
  void failAppends(
      PendingAppendList appends, long epoch, PuffinException cause, boolean areAbsent) {
    completeWaiters();
    AppendRejectedException rejection = new AppendRejectedException(cause);
    String logName = name.toString();
    for (PendingAppend append = appends.getFirst(); append != null; append = appends.getFirst()) {
      PuffinException failure =
          areAbsent
              ? rejection
              : new OutcomeUnknownException(logName, epoch, append.sequence, cause);
      firstFailure = firstFailure == null ? failure : firstFailure;
      counters.add(areAbsent ? Counters.Name.REJECTED_APPENDS : Counters.Name.UNKNOWN_APPENDS, 1);
      appends.removeFirst();
      reportOutcome(append.sequence, append.bodyBytes, append.callback, failure);
    }
    while (waiters != null && !waiters.isEmpty()) {
      requireNonNull(waiters.pollFirst()).callback.accept(firstFailure);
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
    while (waiters != null && !waiters.isEmpty() && waiters.first().endSequence <= committedEnd) {
      requireNonNull(waiters.pollFirst()).callback.accept(null);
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
