package io.puffinwal.client.internal.writer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.append.FlushTrigger;
import io.puffinwal.client.internal.cluster.ApplicationCalls;
import io.puffinwal.client.internal.cluster.ClientSettings;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The pending appends of one log, in sequence order: first the sent ones, then the unsent ones. It
 * reports their outcomes and notifies those who wait for a commit or for capacity. Only the methods
 * that say so may be called outside the event loop.
 *
 * <p>Invariant: an outcome depends only on the append's own sequence. It is committed below {@code
 * committedEnd}, and no byte of it has been sent at or above {@code sentEnd}. Both advance before
 * their effects, so this holds wherever an error interrupts the event loop.
 */
final class AppendQueue {
  private static final AtomicLongFieldUpdater<AppendQueue> RELEASED_BYTES =
      AtomicLongFieldUpdater.newUpdater(AppendQueue.class, "releasedBytes");

  private record CommitWaiter(long endSequence, Consumer<@Nullable PuffinException> callback) {}

  private record CapacityWaiter(int payloadBytes, CompletableFuture<Void> future) {}

  private final LogName name;
  private final long epoch;
  private final ClientSettings settings;
  private final MemoryBudget budget;
  private final PayloadPool payloads;
  private final Counters counters;
  private final FlushTrigger trigger;
  private @Nullable SegmentAppender appender;
  private @Nullable PendingAppend first;
  private @Nullable PendingAppend firstUnsent;
  private @Nullable PendingAppend last;
  private volatile long committedEnd;
  private volatile long releasedBytes;
  private volatile boolean isStorageFull;
  private long sentEnd;
  private long acceptedEnd;
  private long acceptedBytes;
  private int inFlightBytes;
  private @Nullable ArrayDeque<CommitWaiter> commitWaiters;
  private @Nullable ArrayDeque<CapacityWaiter> capacityWaiters;
  private boolean isWaitingForMemory;
  private boolean isStopped;
  private @Nullable PuffinException firstFailure;

  AppendQueue(WriteService service, LogName name, long epoch, long startSequence) {
    this.name = name;
    this.epoch = epoch;
    budget = service.getBudget();
    trigger = service.getScheduler().getTrigger();
    payloads = service.getPayloads();
    settings = service.getCluster().getSettings();
    counters = service.getCluster().getCounters();
    committedEnd = startSequence;
    sentEnd = startSequence;
    acceptedEnd = startSequence;
  }

  /** Thread-safe. */
  long getCommittedEnd() {
    return committedEnd;
  }

  /** Thread-safe. */
  boolean isStorageFull() {
    return isStorageFull;
  }

  /** Returns the memory of all appends that have had an outcome. Thread-safe. */
  long getReleasedBytes() {
    return releasedBytes;
  }

  long getSentEnd() {
    return sentEnd;
  }

  @Nullable PendingAppend getFirst() {
    return first;
  }

  @Nullable PendingAppend getFirstUnsent() {
    return firstUnsent;
  }

  /** Reads what sending a record reads; see {@link AppendPrefetcher}. */
  long prefetchForSend() {
    return acceptedEnd + (appender == null ? 0 : appender.prefetchForSend());
  }

  /** Reads what a commit reads; see {@link AppendPrefetcher}. */
  long prefetchForCommit() {
    return first == null
        ? 0
        : first.payloadBytes + (first.callback instanceof CompletableFuture ? 1 : 0);
  }

  boolean hasUnsent() {
    return firstUnsent != null;
  }

  /** Sets the appender that {@link #add} notifies, or null while the log has none. */
  void setAppender(@Nullable SegmentAppender newAppender) {
    appender = newAppender;
  }

  void setStorageFull(boolean newIsFull) {
    if (isStorageFull != newIsFull) {
      isStorageFull = newIsFull;
      notifyCapacityWaiters();
    }
  }

  void add(PendingAppend append) {
    if (last == null) {
      first = append;
    } else {
      last.next = append;
    }
    last = append;
    firstUnsent = firstUnsent == null ? append : firstUnsent;
    acceptedEnd++;
    acceptedBytes += PendingAppend.getMemoryBytes(append.payloadBytes);
    if (appender != null) {
      appender.requestSend();
    }
  }

  /** Marks the next append as sent, or returns false if none may be sent now. */
  boolean tryMarkSent() {
    PendingAppend append = firstUnsent;
    if (append == null
        || sentEnd - committedEnd >= settings.maxInFlightAppendsPerLog()
        || inFlightBytes + append.getEncodedBytes() > Limits.MAX_TAIL_BYTES) {
      return false;
    }
    firstUnsent = append.next;
    inFlightBytes += append.getEncodedBytes();
    sentEnd++;
    append.flushNumber = trigger.recordSent(1);
    return true;
  }

  /** Completes the sent appends below {@code endSequence} as committed. */
  void commitAppends(long endSequence) {
    long startSequence = committedEnd;
    if (endSequence > sentEnd) {
      throw new IllegalStateException(
          "Commit exceeds the sent records: log=%s epoch=%d endSequence=%d sentEnd=%d"
              .formatted(name, epoch, endSequence, sentEnd));
    }
    if (endSequence <= startSequence) {
      return;
    }
    committedEnd = endSequence;
    counters.add(Counters.Name.COMMITTED_APPENDS, endSequence - startSequence);
    reportCommittedAppends();
    notifyCapacityWaiters();
    budget.notifyWaitingQueues();
  }

  private void reportCommittedAppends() {
    long endSequence = committedEnd;
    while (first != null && first.sequence < endSequence) {
      inFlightBytes -= first.getEncodedBytes();
      counters.add(Counters.Name.COMMITTED_PAYLOAD_BYTES, first.payloadBytes);
      reportOutcome(removeFirst(), null);
    }
    while (commitWaiters != null
        && !commitWaiters.isEmpty()
        && commitWaiters.getFirst().endSequence <= endSequence) {
      commitWaiters.removeFirst().callback.accept(null);
    }
  }

  /** Notes that the writer accepts no more appends, so nobody need wait for capacity. */
  void stopWaitingForCapacity() {
    isStopped = true;
    notifyCapacityWaiters();
  }

  /**
   * Fails all uncommitted appends. If it throws, a further call continues.
   *
   * @param areSentAbsent whether R13 has shown that the sent ones are absent
   */
  void failAppends(PuffinException cause, boolean areSentAbsent) {
    reportCommittedAppends();
    AppendRejectedException rejection = new AppendRejectedException(cause);
    firstUnsent = null;
    while (first != null) {
      long sequence = first.sequence;
      boolean isUnknown = sequence < sentEnd && !areSentAbsent;
      PuffinException failure =
          isUnknown
              ? new OutcomeUnknownException(name.toString(), epoch, sequence, cause)
              : rejection;
      firstFailure = firstFailure == null ? failure : firstFailure;
      counters.add(isUnknown ? Counters.Name.UNKNOWN_APPENDS : Counters.Name.REJECTED_APPENDS, 1);
      reportOutcome(removeFirst(), failure);
    }
    while (commitWaiters != null && !commitWaiters.isEmpty()) {
      commitWaiters.removeFirst().callback.accept(firstFailure);
    }
    budget.notifyWaitingQueues();
  }

  /** Calls back with null once the appends below {@code endSequence} commit, or with a failure. */
  void waitForCommit(long endSequence, Consumer<@Nullable PuffinException> callback) {
    if (endSequence <= committedEnd) {
      callback.accept(null);
    } else if (firstFailure != null) {
      callback.accept(firstFailure);
    } else {
      commitWaiters = commitWaiters == null ? new ArrayDeque<>(2) : commitWaiters;
      commitWaiters.add(new CommitWaiter(endSequence, callback));
    }
  }

  void waitForCapacity(int payloadBytes, CompletableFuture<Void> future) {
    capacityWaiters = capacityWaiters == null ? new ArrayDeque<>(2) : capacityWaiters;
    capacityWaiters.add(new CapacityWaiter(payloadBytes, future));
    notifyCapacityWaiters();
  }

  /** Returns false if this queue's first waiter still lacks memory. */
  boolean handleReleasedMemory() {
    isWaitingForMemory = !completeCapacityWaiters();
    return !isWaitingForMemory;
  }

  private void notifyCapacityWaiters() {
    if (!completeCapacityWaiters() && !isWaitingForMemory) {
      isWaitingForMemory = true;
      budget.addWaitingQueue(this);
    }
  }

  /** Returns false if a waiter remains that only other logs' commits can give memory. */
  private boolean completeCapacityWaiters() {
    while (capacityWaiters != null && !capacityWaiters.isEmpty()) {
      if (!isStopped) {
        if (isStorageFull || acceptedEnd - committedEnd >= settings.maxPendingAppendsPerLog()) {
          return true;
        }
        int memoryBytes = PendingAppend.getMemoryBytes(capacityWaiters.getFirst().payloadBytes);
        if (!budget.hasCapacity(memoryBytes, acceptedBytes - releasedBytes)) {
          // A log with pending appends checks again when they commit, so it does not delay the logs
          // that have none.
          return first != null;
        }
      }
      capacityWaiters.removeFirst().future.complete(null);
    }
    return true;
  }

  private PendingAppend removeFirst() {
    PendingAppend append = requireNonNull(first);
    if (append.sequence < sentEnd) {
      trigger.recordSettled(append.flushNumber, 1);
    }
    first = append.next;
    last = first == null ? null : last;
    // A dead node in the old generation would otherwise keep its successors reachable.
    append.next = null;
    payloads.releaseArray(append.payload, append.payloadBytes);
    int memoryBytes = PendingAppend.getMemoryBytes(append.payloadBytes);
    RELEASED_BYTES.lazySet(this, releasedBytes + memoryBytes);
    budget.release(memoryBytes);
    return append;
  }

  private void reportOutcome(PendingAppend append, @Nullable PuffinException failure) {
    try {
      append.callback.handleOutcome(append.sequence, failure);
    } catch (Throwable thrown) {
      ApplicationCalls.logThrowable("Append callback threw an exception: log={}", name, thrown);
    }
    ApplicationCalls.clearInterrupt();
  }
}
