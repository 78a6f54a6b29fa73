package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.driver.AppendRefusedException;
import io.puffinwal.bench.load.result.Counter;
import io.puffinwal.bench.load.result.ResultLine.LogCount;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The appends of one log during one period of ownership by this process. A scheduled record waits
 * in a backlog while the log is not writable or its window is full; its latency includes the wait.
 * Confined to one generator thread.
 */
final class OwnedLog {
  /** Covers the clock offset between machines: a successor can fence before the local release. */
  private static final long CLOCK_TOLERANCE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long REFUSAL_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  /** The scheduled time of an ambiguous record, which has no latency. */
  private static final long UNMEASURED = Long.MIN_VALUE;

  /** One append in this many is timed. */
  static final int SAMPLING_PERIOD = 32;

  private final ThreadContext thread;
  private final int logId;
  private final boolean isMoved;
  private final boolean isBulk;
  private final int logIndex;
  private final @Nullable Move nextMove;
  private @Nullable LongArrayFIFOQueue backlog;
  private @Nullable WriterSession session;
  private @Nullable Takeover takeover;
  private int unmeasuredInFlightCount;
  private long offeredCount;
  private long ackedCount;
  private boolean released;
  private boolean closed;

  /** {@code nextMove} is the takeover that ends this ownership, if there is one. */
  OwnedLog(ThreadContext thread, int logIndex, @Nullable Move nextMove) {
    this.thread = thread;
    this.logIndex = logIndex;
    this.nextMove = nextMove;
    isMoved = thread.run.plan().isMoved(logIndex);
    isBulk = thread.run.plan().isBulk(logIndex);
    logId = thread.pendingAppends.registerLog(this);
  }

  private RecordAccounting getAccounting(long scheduledNanos) {
    if (isBulk) {
      return thread.bulkRecords;
    }
    return isMoved && thread.run.plan().countsAsMoved(logIndex, scheduledNanos)
        ? thread.movedRecords
        : thread.unmovedRecords;
  }

  private void recordFailed(long scheduledNanos, Counter cause) {
    getAccounting(scheduledNanos).recordFailed(scheduledNanos, cause);
  }

  private void recordFenced(long scheduledNanos) {
    getAccounting(scheduledNanos).recordFenced(scheduledNanos, thread.getNanos());
  }

  int getLogIndex() {
    return logIndex;
  }

  /** Returns the writer, unless the log is not writable or is no longer this process's. */
  @Nullable WriterSession getSession() {
    return released ? null : session;
  }

  /** Returns true while the log is being opened or replayed, when it must not be truncated. */
  boolean isRecovering() {
    return takeover != null && !takeover.isFinished();
  }

  boolean isReleased() {
    return released;
  }

  /** Returns true if the end of the run has nothing to wait for here. */
  boolean isIdle() {
    return countPendingRecords() == 0 && !isRecovering();
  }

  void scheduleTakeover(Move move) {
    takeover = new Takeover(thread, this, move);
  }

  /** Sets the writer that was opened before the run. */
  void attachInitialSession(WriterSession opened) {
    session = opened;
  }

  /** Makes the log writable. With {@code probe}, a record is appended even if none is due. */
  void attachSession(WriterSession opened, boolean probe) {
    session = opened;
    if (probe && getBacklogSize() == 0) {
      scheduleRecord(thread.getNanos());
    }
    fillWindow();
  }

  void scheduleRecord(long scheduledNanos) {
    recordScheduled(scheduledNanos);
    if (session != null && hasWindowSpace(session) && getBacklogSize() == 0) {
      sendRecord(session, scheduledNanos, false);
      return;
    }
    if (backlog == null) {
      backlog = new LongArrayFIFOQueue();
    }
    backlog.enqueue(scheduledNanos);
    shedExpiredRecords(backlog, scheduledNanos);
  }

  /** Stops scheduling records, because {@code move} gives the log to another owner. */
  void releaseLog(Move move) {
    released = true;
    if (session != null) {
      while (session.inFlightCount < move.ambiguousRecordCount()
          && hasWindowSpace(session)
          && sendRecord(session, UNMEASURED, false)) {
        unmeasuredInFlightCount++;
      }
      thread.run.addCount(Counter.AMBIGUOUS_RECORDS, unmeasuredInFlightCount);
      reportOwnership(session);
    }
    closeIfHandedOver();
  }

  /** Sends waiting records, or new ones in a closed loop, until the window is full. */
  void fillWindow() {
    WriterSession current = session;
    if (current == null) {
      return;
    }
    if (backlog != null && !backlog.isEmpty()) {
      shedExpiredRecords(backlog, thread.getNanos());
      while (!backlog.isEmpty() && hasWindowSpace(current)) {
        sendRecord(current, backlog.dequeueLong(), true);
      }
    }
    while (thread.workload.closedLoop && !released && hasWindowSpace(current)) {
      long nowNanos = thread.getNanos();
      if (nowNanos >= thread.endNanos) {
        return;
      }
      recordScheduled(nowNanos);
      if (!sendRecord(current, nowNanos, false)) {
        if (current.inFlightCount == 0) {
          // No acknowledgement will restart this loop.
          thread.loop.scheduleTask(nowNanos + REFUSAL_DELAY_NANOS, this::fillWindow);
        }
        return;
      }
    }
  }

  /** Counts what is still pending at the end of the run. */
  void finishLog() {
    if (countPendingRecords() > 0) {
      thread.run.addCount(
          Counter.TIMED_OUT_RECORDS, countPendingRecords() - unmeasuredInFlightCount);
    }
    if (takeover != null) {
      takeover.abandonTakeover();
    }
    if (session != null && isMoved) {
      reportOwnership(session);
    }
  }

  LogCount getLogCount() {
    return new LogCount(logIndex, offeredCount, ackedCount);
  }

  private void recordScheduled(long scheduledNanos) {
    getAccounting(scheduledNanos).recordScheduled(scheduledNanos);
    offeredCount += countIfMeasured(scheduledNanos);
  }

  /** Returns 1 in the measured interval, else 0, without a branch that the warm-up never takes. */
  private long countIfMeasured(long timeNanos) {
    return (~timeNanos & (timeNanos - thread.endNanos)) >>> 63;
  }

  private int getBacklogSize() {
    return backlog == null ? 0 : backlog.size();
  }

  private int countPendingRecords() {
    return getBacklogSize() + (session == null ? 0 : session.inFlightCount);
  }

  private boolean hasWindowSpace(WriterSession current) {
    return !current.failed && current.inFlightCount < thread.workload.maxInFlightPerLog;
  }

  private void shedExpiredRecords(LongArrayFIFOQueue records, long nowNanos) {
    while (!records.isEmpty() && nowNanos - records.firstLong() > thread.shedTimeoutNanos) {
      recordFailed(records.dequeueLong(), Counter.SHED_RECORDS);
    }
  }

  private boolean sendRecord(WriterSession current, long scheduledNanos, boolean wasQueued) {
    int length = isBulk ? (int) thread.workload.bulk.recordSize : thread.drawRecordSize();
    long timestampNanos = scheduledNanos == UNMEASURED ? thread.getNanos() : scheduledNanos;
    thread
        .run
        .codec()
        .writeRecord(
            thread.payload, length, logIndex, current.epoch, current.nextSequence, timestampNanos);
    PendingAppends.Entry append = thread.pendingAppends.acquireEntry(logId);
    append.sequence = current.nextSequence;
    append.scheduledNanos = scheduledNanos;
    append.length = length;
    append.isUrgent = thread.workload.closedLoop || getBacklogSize() > 0;
    boolean isSampled = thread.random.nextInt(SAMPLING_PERIOD) == 0;
    long callNanos = isSampled ? thread.getNanos() : 0;
    try {
      current.writer.appendRecord(thread.payload, length, append);
    } catch (AppendRefusedException refusal) {
      thread.pendingAppends.releaseEntry(append);
      if (scheduledNanos != UNMEASURED) {
        getAccounting(scheduledNanos).recordFailed(scheduledNanos);
        thread.run.reportFailure(Counter.REFUSED_RECORDS, "append", logIndex, refusal);
      }
      return false;
    }
    current.nextSequence++;
    current.inFlightCount++;
    if (isSampled) {
      recordSample(timestampNanos, callNanos, wasQueued);
    }
    return true;
  }

  private void recordSample(long scheduledNanos, long callNanos, boolean wasQueued) {
    thread.buffer.addCount(
        Counter.APPEND_CALL_NANOS, callNanos, (thread.getNanos() - callNanos) * SAMPLING_PERIOD);
    if (getAccounting(scheduledNanos).equals(thread.unmovedRecords)) {
      thread.buffer.recordSendWait(scheduledNanos, callNanos, wasQueued);
    }
  }

  /**
   * A session is replaced only when it has nothing in flight, so {@code append} is the current
   * one's.
   */
  void handleCompletion(PendingAppends.Entry append) {
    WriterSession current = Objects.requireNonNull(session);
    current.inFlightCount--;
    if (append.failure == null) {
      handleCommit(current, append);
    } else {
      handleFailure(current, append, append.failure);
    }
    // The last outcome may be a commit: a stopped writer rejects new appends before it resolves
    // those in flight.
    if (current.failed && current.inFlightCount == 0) {
      reportOwnership(current);
      if (!isFencingExpected()) {
        session = null;
        Takeover.reopenLog(thread, this);
      }
    }
    closeIfHandedOver();
  }

  private void handleCommit(WriterSession current, PendingAppends.Entry append) {
    if (append.committedSequence != append.sequence || append.sequence != current.ackedEnd) {
      thread.run.reportViolation(
          logIndex,
          "append %d of epoch %d was acknowledged as sequence %d; the next acknowledgement expected was %d"
              .formatted(
                  append.sequence, current.epoch, append.committedSequence, current.ackedEnd));
    }
    current.ackedEnd = append.sequence + 1;
    if (append.scheduledNanos == UNMEASURED) {
      unmeasuredInFlightCount--;
    } else {
      getAccounting(append.scheduledNanos)
          .recordAcknowledged(append.scheduledNanos, append.ackedNanos, append.length);
      ackedCount += countIfMeasured(append.ackedNanos);
    }
    if (takeover != null) {
      takeover.recordFirstAppend(append.ackedNanos);
    }
    fillWindow();
  }

  private void handleFailure(WriterSession current, PendingAppends.Entry append, Throwable cause) {
    current.failed = true;
    if (append.isRejected) {
      current.firstRejected = Math.min(current.firstRejected, append.sequence);
    }
    if (append.scheduledNanos == UNMEASURED) {
      unmeasuredInFlightCount--;
    } else if (isFencingExpected()) {
      recordFenced(append.scheduledNanos);
    } else {
      getAccounting(append.scheduledNanos).recordFailed(append.scheduledNanos);
      thread.run.reportFailure(Counter.ERROR_RECORDS, "append", logIndex, cause);
    }
  }

  /** Returns true once the next owner may have opened the log. */
  boolean isFencingExpected() {
    return nextMove != null && thread.getNanos() >= nextMove.releaseNanos() - CLOCK_TOLERANCE_NANOS;
  }

  private void closeIfHandedOver() {
    if (!released || closed || session == null || nextMove == null) {
      return;
    }
    while (session.failed && backlog != null && !backlog.isEmpty()) {
      recordFenced(backlog.dequeueLong());
    }
    if (nextMove.kind() == Move.Kind.GRACEFUL && countPendingRecords() == 0) {
      closed = true;
      // The close races with the successor's open, so it may fail by design.
      var _ = session.writer.closeWriter();
    }
  }

  private void reportOwnership(WriterSession current) {
    thread.run.results().addLine(current.describeOwnership());
  }
}
