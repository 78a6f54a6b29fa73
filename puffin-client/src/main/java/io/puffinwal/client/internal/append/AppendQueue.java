package io.puffinwal.client.internal.append;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.QueueFullException;
import io.puffinwal.client.QuotaExceededException;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.StorageFullException;
import io.puffinwal.client.WriterMetrics;
import io.puffinwal.client.internal.clock.ClusterClock;
import io.puffinwal.client.internal.cluster.ClientSettings;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.OutcomeBacklog;
import io.puffinwal.client.internal.quorum.LeaseGroup;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.cluster.TombstoneGenerations;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.BindSlots;
import io.puffinwal.protocol.message.ExceededQuota;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the appends of one log: assigns sequences, applies backpressure, and copies each record
 * straight into a frame or, if it cannot be sent yet, into the log's backlog on the heap. Only the
 * methods that say so may be called outside the event loop.
 *
 * <pre>
 * committed | in frames | backlog
 *    committedEnd    framedEnd   acceptedEnd
 * </pre>
 *
 * <p>Invariant: at every allocation, an accepted append without an outcome is in exactly one of
 * these places. Of the backlog, only the records below {@code returnedEnd} have ever been sent. No
 * application code runs under the lock.
 *
 * <p>R30: a batch is one append with several sequences. It always passes through the backlog.
 */
public final class AppendQueue implements Frame.Source, MemoryBudget.Waiter {
  /** A log with more bytes in flight uses the bulk connections. */
  private static final int MAX_LIVE_BYTES = 256 << 10;

  /** The header and the timestamp. */
  private static final int RECORD_OVERHEAD_BYTES = RecordBatch.RECORD_HEADER_BYTES + Long.BYTES;

  private static final long NO_HOLD = Long.MAX_VALUE;

  private record CapacityWaiter(int payloadBytes, CompletableFuture<Void> future) {}

  private final AppendContext context;
  private final CommitQueue commits;

  /** R28: only an imported record precedes the opening of its epoch. */
  private final long openingMillis;

  /** R28: stops the writer if a confirmed time refuses a timestamp that it has accepted. */
  private final Consumer<PuffinException> onFutureTimestamp;

  private final int maxInFlightCount;
  private final int maxPendingCount;

  /** The end of the {@link CatchUpLimiter}'s period, or 0 if no other log was committing. */
  private final long catchUpEndTick;

  // Guarded by this.
  private final PendingAppendList backlog = new PendingAppendList();
  private long acceptedEnd;
  private long acceptedCount;
  private long lastTimestampMillis;
  private long sentTimestampMillis;
  private long acceptedPayloadBytes;
  private int backlogCount;
  private long backlogRecordCount;
  private long backlogPayloadBytes;
  private long returnedEnd;
  private long lastLocation;
  private int slot;
  private long segmentHash;
  private long segmentStart;
  private long tombstoneGeneration;
  private LeaseGroup leaseGroup = LeaseGroup.NONE;
  private @Nullable OutcomeBacklog outcomeBacklog;
  private @Nullable PuffinException stopCause;

  /** R28: the first sequence that waits for the nodes' time, or NO_HOLD. Guarded by this. */
  private long heldStart = NO_HOLD;

  /** R28: null exactly if {@link #heldStart} is NO_HOLD. Guarded by this. */
  private @Nullable TimeHold hold;

  /** R30: whether the log's committed entry announces batches. Guarded by this. */
  private boolean areBatchesPermitted;

  /** Only the event loop writes it, so the loop reads it without the lock. */
  private QueueListener listener = () -> {};

  /** Null unless a new record may be sent at once, so the live path tests nothing else. */
  private @Nullable FrameBuilder directFrames;

  /**
   * The sequence after the accepted append that the nodes lack space for, or 0. Its commit ends
   * {@link #isStorageFull}, whether or not it is observed. Guarded by this.
   */
  private long storageFullEnd;

  /** The latest refusal, which may name the cause of {@link #isStorageFull}. Guarded by this. */
  private @Nullable AppendResponse fullResponse;

  /** Used only on the event loop. */
  private @Nullable Set<CapacityWaiter> capacityWaiters;

  AppendQueue(
      AppendContext context,
      LogName name,
      long startSequence,
      long minTimestampMillis,
      long openingMillis,
      Consumer<PuffinException> onFutureTimestamp) {
    this.context = context;
    this.onFutureTimestamp = onFutureTimestamp;
    this.openingMillis = openingMillis;
    lastTimestampMillis = minTimestampMillis;
    ClientSettings settings = context.cluster().getSettings();
    maxPendingCount = settings.maxPendingAppendsPerLog();
    maxInFlightCount = Math.min(maxPendingCount, settings.maxInFlightAppendsPerLog());
    commits =
        new CommitQueue(
            context.cluster().getLoop(),
            context.budget(),
            context.cluster().getCounters(),
            name,
            startSequence,
            this::handleCommit);
    acceptedEnd = startSequence;
    catchUpEndTick =
        context.catchUpWindow().hasRecentCommit(context.cluster().getLoop().getNanoTime())
            ? context.cluster().getTick() + CatchUpLimiter.PERIOD_TICKS
            : 0;
  }

  /** Implements {@link LogWriter#appendRecord} for valid arguments. Thread-safe. */
  public long appendRecord(byte[] buffer, int offset, int length, AppendCallback callback) {
    long clockMillis = context.clock().findConfirmedMillis();
    return acceptAppend(
        1, buffer, offset, length, clockMillis, PendingAppend.NOT_IMPORTED, callback);
  }

  /** Accepts a record or a batch, and returns its first sequence. Thread-safe. */
  public long appendBody(AppendBody body, AppendCallback callback) {
    return acceptAppend(
        body.recordCount(),
        body.bytes(),
        0,
        body.bytes().length,
        context.clock().findConfirmedMillis(),
        PendingAppend.NOT_IMPORTED,
        callback);
  }

  /** Like {@link #appendBody}, with the timestamp of {@link LogWriter#importRecord}. */
  public void importBody(AppendBody body, long timestampMillis, AppendCallback callback) {
    long clockMillis = checkLead(timestampMillis, TimeHold.MAX_IMPORT_LEAD_MILLIS);
    acceptAppend(
        body.recordCount(),
        body.bytes(),
        0,
        body.bytes().length,
        clockMillis,
        Math.max(0, timestampMillis),
        callback);
  }

  /** Implements {@link LogWriter#getLastTimestampMillis}. Thread-safe. */
  public synchronized long getLastTimestampMillis() {
    return hold == null
        ? lastTimestampMillis
        : Math.max(lastTimestampMillis, hold.computeBoundMillis());
  }

  /** Implements {@link LogWriter#raiseTimestamp}. Thread-safe. */
  public void raiseTimestamp(long minTimestampMillis) {
    long clockMillis = checkLead(minTimestampMillis, TimeHold.MAX_CAUSE_LEAD_MILLIS);
    synchronized (this) {
      TimeHold currentHold = findHold(clockMillis);
      if (currentHold == null) {
        lastTimestampMillis = Math.max(lastTimestampMillis, minTimestampMillis);
      } else {
        currentHold.addCause(minTimestampMillis);
      }
    }
  }

  /** Returns the confirmed time of the check, or UNCONFIRMED if a hold must repeat the check. */
  private long checkLead(long timestampMillis, long maxLeadMillis) {
    ClusterClock clock = context.clock();
    long clockMillis = clock.findConfirmedMillis();
    long clusterMillis =
        clockMillis == ClusterClock.UNCONFIRMED ? clock.computeLatestMillis() : clockMillis;
    String refusal =
        TimeHold.findLeadRefusal(getName(), timestampMillis, clusterMillis, maxLeadMillis);
    if (refusal != null) {
      throw new IllegalArgumentException(refusal);
    }
    return clockMillis;
  }

  /** R30: ends the wait of the batches, and of the appends behind them, for the log's entry. */
  public void permitBatches() {
    synchronized (this) {
      areBatchesPermitted = true;
    }
    if (hasBacklog()) {
      listener.handleQueueChange();
    }
  }

  /** R28: returns the current hold, and starts one if {@code clockMillis} is unconfirmed. */
  private @Nullable TimeHold findHold(long clockMillis) {
    if (clockMillis == ClusterClock.UNCONFIRMED && hold == null) {
      var newHold = new TimeHold();
      context.timeListeners().add(this::releaseHeldAppends);
      hold = newHold;
      heldStart = acceptedEnd;
      directFrames = null;
    }
    return hold;
  }

  private long computeTimestamp(long clockMillis, long importedMillis) {
    return Math.max(
        lastTimestampMillis,
        importedMillis == PendingAppend.NOT_IMPORTED
            ? Math.max(openingMillis, clockMillis)
            : importedMillis);
  }

  /** R28: ends the hold at the confirmed {@code nowMillis}, or stops the writer. */
  private void releaseHeldAppends(long nowMillis) {
    String refusal;
    synchronized (this) {
      TimeHold endingHold = requireNonNull(hold);
      refusal = endingHold.findRefusal(getName(), nowMillis);
      if (refusal == null) {
        dateHeldAppends(nowMillis);
        lastTimestampMillis = Math.max(lastTimestampMillis, endingHold.getMaxCauseMillis());
        hold = null;
        heldStart = NO_HOLD;
      }
    }
    if (refusal != null) {
      onFutureTimestamp.accept(
          new RequestRefusedException(
              refusal
                  + " This process's clock had jumped and admitted it, so the writer has stopped."));
    } else if (hasBacklog()) {
      listener.handleQueueChange();
    }
  }

  /** R28: dates the held appends by their age, which can only raise their timestamps. */
  private void dateHeldAppends(long nowMillis) {
    long nowNanos = context.cluster().getLoop().getNanoTime();
    for (PendingAppend append = backlog.getFirst(); append != null; append = append.next) {
      if (append.sequence >= heldStart) {
        long ageMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - append.acceptedNanos);
        lastTimestampMillis =
            Math.max(
                append.timestampMillis,
                computeTimestamp(nowMillis - Math.max(0, ageMillis), append.importedMillis));
        append.crc =
            AppendChecksums.replaceTimestamp(
                append.crc, append.timestampMillis, lastTimestampMillis);
        append.timestampMillis = lastTimestampMillis;
      }
    }
  }

  private long acceptAppend(
      int recordCount,
      byte[] buffer,
      int offset,
      int length,
      long clockMillis,
      long importedMillis,
      AppendCallback callback) {
    CRC32C payloadCrc = new CRC32C();
    payloadCrc.update(buffer, offset, length);
    long sequence;
    long appendCount;
    synchronized (this) {
      TimeHold currentHold = findHold(clockMillis);
      long timestampMillis =
          currentHold == null
              ? computeTimestamp(clockMillis, importedMillis)
              : Math.max(lastTimestampMillis, currentHold.getMaxCauseMillis());
      int crc = AppendChecksums.finishCrc(payloadCrc, timestampMillis);
      if (recordCount > 1
          || !tryAddToFrame(buffer, offset, length, timestampMillis, crc, callback)) {
        addToBacklog(
            recordCount, buffer, offset, length, timestampMillis, importedMillis, crc, callback);
      }
      sequence = acceptedEnd;
      acceptedEnd += recordCount;
      appendCount = ++acceptedCount;
      acceptedPayloadBytes += length;
      if (currentHold == null) {
        lastTimestampMillis = timestampMillis;
      } else {
        currentHold.addAppend(context.clock(), importedMillis);
      }
      commits.offerSample(sequence);
    }
    FlushTrigger trigger = context.trigger();
    trigger.handleAppend();
    if (appendCount - commits.getCommittedCount() == maxInFlightCount) {
      trigger.handleFullWindow(maxInFlightCount);
    }
    return sequence;
  }

  /** Returns true if an append would be accepted, or if the writer has stopped. Thread-safe. */
  public synchronized boolean hasCapacity(int payloadBytes) {
    int memoryBytes = payloadBytes + MemoryBudget.OVERHEAD_BYTES_PER_APPEND;
    return stopCause != null
        || (!isStorageFull()
            && countPendingAppends() < maxPendingCount
            && context.budget().hasCapacity(memoryBytes, getPendingBytes()));
  }

  /** Rejects all further appends. Returns the cause of an earlier call, or null. Thread-safe. */
  public synchronized @Nullable PuffinException stopAccepting(PuffinException cause) {
    PuffinException earlierCause = stopCause;
    stopCause = earlierCause == null ? cause : earlierCause;
    directFrames = null;
    return earlierCause;
  }

  /** Thread-safe. */
  public synchronized boolean isStopped() {
    return stopCause != null;
  }

  /** Thread-safe. */
  public long getCommittedEnd() {
    return commits.getCommittedEnd();
  }

  /** Thread-safe. */
  public synchronized long getAcceptedEnd() {
    return acceptedEnd;
  }

  /** R28: returns the timestamp of the last record that has ever been in a frame. Thread-safe. */
  public synchronized long getSentTimestampMillis() {
    // The field is maintained only while there is a backlog, so the live path does not write it.
    return backlogCount == 0 ? lastTimestampMillis : sentTimestampMillis;
  }

  /** Thread-safe. */
  public synchronized boolean isStorageFull() {
    return commits.getCommittedEnd() < storageFullEnd;
  }

  public LogName getName() {
    return commits.getName();
  }

  /** Makes {@link #getMetrics} include the outcomes in {@code backlog}. Thread-safe. */
  public synchronized void setOutcomeBacklog(OutcomeBacklog backlog) {
    outcomeBacklog = backlog;
  }

  /** Thread-safe. */
  public synchronized WriterMetrics getMetrics() {
    long pendingCount = countPendingAppends();
    long callbackWaitNanos = outcomeBacklog == null ? 0 : outcomeBacklog.getWaitNanos();
    return stopCause != null
        ? new WriterMetrics(Duration.ZERO, 0, 0)
        : new WriterMetrics(
            Duration.ofNanos(commits.getLatencyNanos(pendingCount > 0) + callbackWaitNanos),
            pendingCount + (outcomeBacklog == null ? 0 : outcomeBacklog.getOutcomeCount()),
            getPendingBytes());
  }

  /** Returns what an append would throw while {@link #isStorageFull}. Thread-safe. */
  public synchronized Optional<StorageFullException> getStorageFullCause() {
    return isStorageFull() ? Optional.of(createStorageFullException()) : Optional.empty();
  }

  private StorageFullException createStorageFullException() {
    String name = commits.getName().toString();
    ExceededQuota quota = fullResponse == null ? null : fullResponse.exceededQuota();
    if (quota != null) {
      return new QuotaExceededException(
          name,
          quota.logPrefix(),
          quota.describeLimit(),
          quota.resource() == ExceededQuota.Resource.RATE);
    }
    return fullResponse == null || fullResponse.exceededLimitBytes() == 0
        ? new StorageFullException(name)
        : new StorageFullException(name, fullResponse.exceededLimitBytes());
  }

  /** Returns true if an uncommitted append is, or has been, in a frame. */
  boolean hasRecordsInFlight() {
    return getSentEnd() > commits.getCommittedEnd();
  }

  /** R13: commits the sent appends below {@code endSequence}, after the appender has closed. */
  public void commitAppends(long endSequence) {
    if (endSequence > getSentEnd() || isInsideBatch(endSequence)) {
      throw new IllegalStateException(
          "Commit exceeds the sent records or splits a batch: log=%s endSequence=%d sentEnd=%d"
              .formatted(commits.getName(), endSequence, getSentEnd()));
    }
    while (commits.getCommittedEnd() < endSequence) {
      commitFirstAppend();
    }
    commits.notifyObservers();
  }

  /**
   * R29: commits the first pending append if it matches {@code batch}, the records of the committed
   * append at its sequence. The appender must be closed.
   */
  public boolean commitIfEqual(List<LogRecord> batch) {
    return commitIfEqual(AppendFingerprint.Builder.computeFingerprint(batch));
  }

  /** Like {@link #commitIfEqual(List)}, with the fingerprint of the committed append. */
  public boolean commitIfEqual(AppendFingerprint stored) {
    if (!createFingerprint().equals(stored)) {
      return false;
    }
    commitFirstAppend();
    commits.notifyObservers();
    return true;
  }

  private void commitFirstAppend() {
    PendingAppend append = removeFirstAppend();
    commits.commitAppend(append.recordCount, append.bodyBytes, append.callback);
    ClusterView cluster = context.cluster();
    cluster
        .getCounters()
        .getAppendTimings()
        .recordResolvedAppend(append.acceptedNanos, cluster.getLoop().getNanoTime());
  }

  /** R29: returns the fingerprint of the first pending append. The appender must be closed. */
  public synchronized AppendFingerprint createFingerprint() {
    return createFingerprint(requireNonNull(backlog.getFirst()));
  }

  private static AppendFingerprint createFingerprint(PendingAppend append) {
    return new AppendFingerprint(
        append.recordCount, append.bodyBytes, append.crc, append.timestampMillis);
  }

  /**
   * R29: returns {@link AppendFingerprint#matches} of each pending append, by its first sequence.
   * The appender must be closed.
   */
  public synchronized NavigableMap<Long, Predicate<List<LogRecord>>> createMatchers() {
    NavigableMap<Long, Predicate<List<LogRecord>>> matcherBySequence = new TreeMap<>();
    for (PendingAppend append = backlog.getFirst(); append != null; append = append.next) {
      matcherBySequence.put(append.sequence, createFingerprint(append)::matches);
    }
    return matcherBySequence;
  }

  /**
   * R30: returns true if {@code endSequence} splits a pending batch, so that only a clone can have
   * written up to it. The appender must be closed.
   */
  public synchronized boolean isInsideBatch(long endSequence) {
    for (PendingAppend append = backlog.getFirst();
        append != null && append.sequence < endSequence;
        append = append.next) {
      if (endSequence < append.sequence + append.recordCount) {
        return true;
      }
    }
    return false;
  }

  /** R28: returns a lower bound of the timestamps of the backlog and of all later appends. */
  public synchronized long getNextTimestampMillis() {
    PendingAppend append = backlog.getFirst();
    return append == null ? lastTimestampMillis : append.timestampMillis;
  }

  /**
   * Fails all uncommitted appends, after the queue has stopped and its appender has closed. If it
   * throws, a further call continues.
   *
   * @param areAbsent whether R13 or R29 has shown that they are absent. Otherwise even an unsent
   *     one is unknown, because a clone of this process may send it.
   */
  public void failAppends(long epoch, PuffinException cause, boolean areAbsent) {
    commits.failAppends(backlog, epoch, cause, areAbsent);
  }

  /**
   * Calls back with null once the appends below {@code endSequence} commit, or with a failure.
   * Returns a task that cancels the wait.
   */
  public Runnable waitForCommit(long endSequence, Consumer<@Nullable PuffinException> callback) {
    return commits.waitForCommit(endSequence, callback);
  }

  /** Completes {@code future} once {@link #hasCapacity} holds. Returns a task that cancels that. */
  public Runnable waitForCapacity(int payloadBytes, CompletableFuture<Void> future) {
    if (hasCapacity(payloadBytes)) {
      future.complete(null);
      return () -> {};
    }
    Set<CapacityWaiter> waiters =
        capacityWaiters == null ? new LinkedHashSet<>(2) : capacityWaiters;
    capacityWaiters = waiters;
    CapacityWaiter waiter = new CapacityWaiter(payloadBytes, future);
    waiters.add(waiter);
    notifyCapacityWaiters();
    return () -> waiters.remove(waiter);
  }

  /** Completes the waiters for which {@link #hasCapacity} now holds. */
  public void notifyCapacityWaiters() {
    if (capacityWaiters != null) {
      context.budget().updateWaiter(this);
    }
  }

  /** A wait reserves nothing, so one that does not fit delays no other. */
  @Override
  public int completeWaits() {
    if (capacityWaiters == null) {
      return MemoryBudget.NO_WAIT;
    }
    int minPayloadBytes = MemoryBudget.NO_WAIT;
    Iterator<CapacityWaiter> iterator = capacityWaiters.iterator();
    while (iterator.hasNext() && minPayloadBytes > 0) {
      CapacityWaiter waiter = iterator.next();
      int payloadBytes = waiter.payloadBytes;
      if (payloadBytes >= minPayloadBytes) {
        continue;
      }
      if (hasCapacity(payloadBytes)) {
        iterator.remove();
        waiter.future.complete(null);
      } else {
        minPayloadBytes = hasCapacity(0) ? payloadBytes : 0;
      }
    }
    if (capacityWaiters.isEmpty()) {
      return MemoryBudget.NO_WAIT;
    }
    // A log with pending appends checks again when they commit, so it does not compete with the
    // logs that have none.
    commits.observeNextCommit();
    return getAcceptedEnd() > commits.getCommittedEnd() ? MemoryBudget.NO_WAIT : minPayloadBytes;
  }

  // A frame calls these six methods while this queue's lock is held.

  @Override
  public CommitQueue getCommits() {
    return commits;
  }

  @Override
  public int getSlot() {
    return slot;
  }

  @Override
  public long getSegmentHash() {
    return segmentHash;
  }

  @Override
  public long getSegmentStart() {
    return segmentStart;
  }

  @Override
  public long getTombstoneGeneration() {
    return Math.max(tombstoneGeneration, leaseGroup.getConfirmedGeneration());
  }

  @Override
  public long swapLastLocation(long location) {
    long previous = lastLocation;
    lastLocation = location;
    return previous;
  }

  /** Returns the location of the last uncommitted record that is in a frame, or -1. */
  synchronized long findLastLocation() {
    return getFramedEnd() > commits.getCommittedEnd() ? lastLocation : -1;
  }

  @Override
  public synchronized void addReturned(PendingAppend append, long previousLocation) {
    returnedEnd = getSentEnd();
    sentTimestampMillis = getSentTimestampMillis();
    lastLocation = previousLocation;
    backlog.addFirst(append);
    backlogCount++;
    backlogRecordCount += append.recordCount;
    backlogPayloadBytes += append.bodyBytes;
  }

  /** Returns false if the backlog's first record no longer matches its checksum. */
  synchronized boolean isFirstRecordIntact() {
    return requireNonNull(backlog.getFirst()).isIntact();
  }

  /** Returns the sequence after the last record that has ever been in a frame. */
  public synchronized long getSentEnd() {
    return Math.max(returnedEnd, getFramedEnd());
  }

  /** The new listener must check for a backlog, whose start was reported to its predecessor. */
  synchronized void setListener(QueueListener newListener) {
    listener = newListener;
  }

  /** Sets the segment that later records are sent to. */
  synchronized void bindSegment(BindSlots.Binding binding, long startSequence, LeaseGroup group) {
    leaseGroup = group;
    slot = binding.slot();
    segmentHash = binding.id().getStableHash();
    tombstoneGeneration = binding.confirmedTombstoneGeneration();
    segmentStart = startSequence;
  }

  /** A node would refuse a whole frame for one record of such a log. Needs the lock or the loop. */
  boolean isLeaseExpired() {
    return TombstoneGenerations.isExpired(
        getTombstoneGeneration(), context.cluster().getTombstoneGeneration());
  }

  /** Makes new records wait in the backlog until the next {@link #sendBacklog}. */
  synchronized void pauseSending() {
    directFrames = null;
  }

  /** Records the latest response of a full voter. */
  synchronized void setFullResponse(AppendResponse response) {
    fullResponse = response;
  }

  /** Records whether the nodes lack space for the oldest pending append, if there is one. */
  void setStorageFull(boolean newIsFull) {
    synchronized (this) {
      if (isStorageFull() == newIsFull) {
        return;
      }
      storageFullEnd = newIsFull ? Math.min(commits.getCommittedEnd() + 1, acceptedEnd) : 0;
      directFrames = null;
    }
    notifyCapacityWaiters();
  }

  /** Returns true if the records in flight and those that may follow now are bulk traffic. */
  synchronized boolean exceedsLiveBytes() {
    long byteCount = getInFlightBytes();
    if (byteCount + backlogPayloadBytes + (long) backlogCount * RECORD_OVERHEAD_BYTES
        <= MAX_LIVE_BYTES) {
      return false;
    }
    long freeSlotCount = countFreeSlots();
    for (PendingAppend append = backlog.getFirst();
        append != null && freeSlotCount > 0 && byteCount <= MAX_LIVE_BYTES;
        append = append.next) {
      freeSlotCount--;
      byteCount += append.bodyBytes;
    }
    return byteCount > MAX_LIVE_BYTES;
  }

  /**
   * Moves the backlog below {@code maxEnd} into frames as far as the window permits, and returns
   * the moved bytes.
   *
   * @param permitsDirect whether application threads may use {@code frames} once it is empty
   */
  synchronized int sendBacklog(FrameBuilder frames, long maxEnd, boolean permitsDirect) {
    long previousInFlightBytes = getInFlightBytes();
    long endSequence = findSendableEnd(Math.min(maxEnd, heldStart));

    while (getFramedEnd() < endSequence) {
      int count = frames.addRecords(this, requireNonNull(backlog.getFirst()), endSequence);
      for (; count > 0; count--) {
        removeFirstAppend();
      }
    }

    if (backlogCount > 0) {
      commits.observeNextCommit();
    } else {
      boolean isAccepting = stopCause == null && !isStorageFull() && heldStart == NO_HOLD;
      directFrames = permitsDirect && isAccepting ? frames : null;
    }
    return (int) (getInFlightBytes() - previousInFlightBytes);
  }

  private synchronized PendingAppend removeFirstAppend() {
    PendingAppend append = requireNonNull(backlog.getFirst());
    backlog.removeFirst();
    sentTimestampMillis = Math.max(sentTimestampMillis, append.timestampMillis);
    backlogCount--;
    backlogRecordCount -= append.recordCount;
    backlogPayloadBytes -= append.bodyBytes;
    return append;
  }

  /**
   * Returns the end of the backlog's appends that start below {@code maxEnd}, and are within the
   * window and the tail's limit.
   */
  private long findSendableEnd(long maxEnd) {
    long freeSlotCount = countFreeSlots();
    long byteCount = getInFlightBytes();
    for (PendingAppend append = backlog.getFirst(); append != null; append = append.next) {
      byteCount += RECORD_OVERHEAD_BYTES + append.bodyBytes;
      if (append.sequence >= maxEnd
          || freeSlotCount <= 0
          || byteCount > Limits.MAX_TAIL_BYTES
          || (append.recordCount > 1 && !areBatchesPermitted)) {
        return append.sequence;
      }
      freeSlotCount--;
    }
    return acceptedEnd;
  }

  /** Returns false if the record needs {@link #addToBacklog}. */
  private boolean tryAddToFrame(
      byte[] buffer,
      int offset,
      int length,
      long timestampMillis,
      int crc,
      AppendCallback callback) {
    FrameBuilder frames = directFrames;
    int memoryBytes = length + MemoryBudget.OVERHEAD_BYTES_PER_APPEND;
    long pendingBytes = getPendingBytes();
    if (frames == null
        || isLeaseExpired()
        || countPendingAppends() >= maxInFlightCount
        || pendingBytes + length > MAX_LIVE_BYTES
        || !context.budget().tryReserve(memoryBytes, pendingBytes)) {
      return false;
    }
    if (!frames.tryAddRecord(
        this, acceptedEnd, buffer, offset, length, timestampMillis, crc, callback)) {
      context.budget().cancelReservation(memoryBytes);
      return false;
    }
    return true;
  }

  private void addToBacklog(
      int recordCount,
      byte[] buffer,
      int offset,
      int length,
      long timestampMillis,
      long importedMillis,
      int crc,
      AppendCallback callback) {
    if (stopCause != null) {
      throw new AppendRejectedException(stopCause);
    }
    int memoryBytes = length + MemoryBudget.OVERHEAD_BYTES_PER_APPEND;
    reserveCapacity(memoryBytes);
    try {
      // The body of a batch is already a copy.
      byte[] body = recordCount > 1 ? buffer : Arrays.copyOfRange(buffer, offset, offset + length);
      long nowNanos = context.cluster().getLoop().getNanoTime();
      PendingAppend append =
          new PendingAppend(
              acceptedEnd, recordCount, length, timestampMillis, crc, body, callback, nowNanos);
      append.importedMillis = importedMillis;
      if (length > MAX_LIVE_BYTES && context.budget().hasBacklog()) {
        append.splitBody();
      }
      if (backlogCount == 0) {
        sentTimestampMillis = lastTimestampMillis;
        context.backlogListeners().add(listener);
      }
      backlog.addLast(append);
    } catch (VirtualMachineError e) {
      context.budget().cancelReservation(memoryBytes);
      throw e;
    }
    directFrames = null;
    backlogCount++;
    backlogRecordCount += recordCount;
    backlogPayloadBytes += length;
  }

  private void reserveCapacity(int memoryBytes) {
    MemoryBudget budget = context.budget();
    boolean isQueueFull = countPendingAppends() >= maxPendingCount;
    if (isStorageFull()) {
      throw createStorageFullException();
    }
    if (!isQueueFull && budget.tryReserve(memoryBytes, getPendingBytes())) {
      return;
    }
    String name = commits.getName().toString();
    throw isQueueFull
        ? new QueueFullException(name, "maxPendingAppendsPerLog", maxPendingCount)
        : new QueueFullException(name, "maxPendingBytesPerIoThread", budget.getLimitBytes());
  }

  private long getFramedEnd() {
    return acceptedEnd - backlogRecordCount;
  }

  private long countPendingAppends() {
    return acceptedCount - commits.getCommittedCount();
  }

  /** Returns the number of further appends that the window admits to frames. */
  private long countFreeSlots() {
    return maxInFlightCount - (countPendingAppends() - backlogCount);
  }

  private long getPendingBytes() {
    long payloadBytes = acceptedPayloadBytes - commits.getReleasedPayloadBytes();
    return payloadBytes + countPendingAppends() * MemoryBudget.OVERHEAD_BYTES_PER_APPEND;
  }

  private long getInFlightBytes() {
    long payloadBytes =
        acceptedPayloadBytes - backlogPayloadBytes - commits.getReleasedPayloadBytes();
    return payloadBytes + (countPendingAppends() - backlogCount) * RECORD_OVERHEAD_BYTES;
  }

  boolean isInCatchUpPeriod() {
    return context.cluster().getTick() < catchUpEndTick;
  }

  /** Returns true if the {@link CatchUpLimiter} applies. It never delays a single append. */
  boolean isCatchingUp() {
    if (!isInCatchUpPeriod()) {
      return false;
    }
    synchronized (this) {
      return countPendingAppends() > 1;
    }
  }

  boolean hasRecordsInFrames() {
    return findLastLocation() >= 0;
  }

  public synchronized boolean hasBacklog() {
    return backlogCount > 0;
  }

  private void handleCommit() {
    listener.handleQueueChange();
    if (doesBacklogFillWindow()) {
      context.trigger().handleFullWindow(maxInFlightCount);
    }
    // Last, because a resumed caller contends for the lock that the steps above take.
    notifyCapacityWaiters();
  }

  private synchronized boolean doesBacklogFillWindow() {
    return backlogCount > 0 && countPendingAppends() >= maxInFlightCount;
  }
}
