package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.result.Counter;
import io.puffinwal.bench.load.result.Latency;
import io.puffinwal.bench.load.result.MeasurementBuffer;
import io.puffinwal.bench.load.result.ResultLine;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.ownership.NotOwnerException;
import io.puffinwal.ownership.OwnerGroup;
import io.puffinwal.ownership.RequestHandler;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The requests to one log during one ownership. Each due arrival causes a request, and each request
 * appends the oldest arrival that is not in the log, so a refusal leaves no gap.
 */
final class GroupLogLoad {
  /** The records that are scheduled until this long after a takeover count as moved. */
  private static final long MOVED_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * A stop this soon after an acknowledgement has waited for it, and refused requests meanwhile.
   */
  private static final long DRAIN_GAP_NANOS = Duration.ofMillis(1).toNanos();

  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS);

  private record Request(long sequence, long scheduledNanos, long sentNanos, int sizeBytes) {}

  private final MemberContext member;
  private final RunContext run;
  private final OwnerGroup<GroupLogState> group;
  private final GroupLogState.Ownership ownership;
  private final int logIndex;
  private final String logName;
  private final long startNanos;

  /** When this process is paused or killed during this ownership. */
  private final long failureNanos;

  /** Confined to the generator thread. */
  private final LogArrivals nextDue;

  /** Confined to the log's callbacks. */
  private final LogArrivals nextUnsent;

  /** The due arrivals without a response. Those beyond the window have no request yet. */
  private final AtomicInteger pendingCount = new AtomicInteger();

  private volatile boolean isRefused;
  private volatile boolean hasAllArrivals;
  private volatile boolean isVerified;
  private volatile long ackedEndSequence;
  private volatile long lastSentNanos;
  private volatile long lastAckedNanos = Long.MIN_VALUE;

  GroupLogLoad(
      MemberContext member,
      RunContext run,
      OwnerGroup<GroupLogState> group,
      GroupLogState.Ownership ownership) {
    this.member = member;
    this.run = run;
    this.group = group;
    this.ownership = ownership;
    logIndex = ownership.state().getLogIndex();
    logName = run.getLogName(logIndex);
    startNanos = run.clock().convertNanoTime(ownership.startNanoTime());
    failureNanos =
        GroupFailures.listFailures(run.plan(), run.processIndex()).stream()
            .mapToLong(failure -> failure.at.toNanos())
            .filter(timeNanos -> timeNanos >= startNanos)
            .min()
            .orElse(Long.MAX_VALUE);
    nextDue = new LogArrivals(ownership.firstArrival());
    nextUnsent = new LogArrivals(nextDue);
    ackedEndSequence = nextDue.getSequence();
  }

  long getNextDueNanos() {
    return nextDue.getTimeNanos();
  }

  /** Submits the arrivals up to {@code nowNanos}, and returns true if further ones follow. */
  boolean submitDueArrivals(long nowNanos) {
    for (; nextDue.getTimeNanos() <= nowNanos && !isRefused; nextDue.advanceCursor()) {
      if (pendingCount.incrementAndGet() <= member.workload.maxInFlightPerLog) {
        submitRequest(/* wasQueued= */ false);
      }
    }
    hasAllArrivals = nextDue.isExhausted();
    return !hasAllArrivals && !isRefused && !isStopped();
  }

  boolean isStopped() {
    return ownership.stopNanoTime().isDone();
  }

  /** Returns true if the end of the run has nothing to wait for here. */
  boolean isFinished() {
    return isVerified || isStopped();
  }

  /** Compares the state with the arrivals, once they are all acknowledged. */
  CompletableFuture<?> verifyState() {
    if (isFinished() || !hasAllArrivals || pendingCount.get() > 0) {
      return CompletableFuture.completedFuture(true);
    }
    return group
        .readState(logName, state -> checkState(state).isComplete())
        .thenAccept(
            isComplete -> {
              isVerified = true;
              if (!isComplete) {
                member.reportViolation(logIndex, "the final state differs from the arrivals");
              }
            });
  }

  /** Adds this ownership to the results, replacing an earlier report. */
  void reportOwnership() {
    long stopNanos =
        isStopped() ? run.clock().convertNanoTime(ownership.stopNanoTime().join()) : Long.MAX_VALUE;
    boolean hasDrained = stopNanos < failureNanos && stopNanos - DRAIN_GAP_NANOS < lastAckedNanos;
    long refusalNanos = hasDrained ? lastSentNanos : stopNanos;
    long epoch = ownership.epoch();
    long firstSequence = ownership.firstArrival().getSequence();
    member.results.addLine(
        new ResultLine.Ownership(logIndex, epoch, firstSequence, ackedEndSequence, Long.MAX_VALUE));
    member.results.addLine(
        new ResultLine.Serving(
            logIndex, epoch, run.processIndex(), startNanos, refusalNanos, isVerified));
  }

  /** Counts what is still pending at the end of the run. */
  void failPendingRequests() {
    if (!isFinished()) {
      run.addCount(Counter.TIMED_OUT_RECORDS, pendingCount.get());
    }
  }

  /** {@code wasQueued} is true if the arrival has waited for a slot of the log's window. */
  private void submitRequest(boolean wasQueued) {
    RequestHandler<GroupLogState, Request> handler = this::appendArrival;
    if (ThreadLocalRandom.current().nextInt(OwnedLog.SAMPLING_PERIOD) == 0) {
      long submitNanos = run.clock().getNanos();
      handler =
          (state, log) -> {
            recordWaits(submitNanos, wasQueued);
            return appendArrival(state, log);
          };
    }
    var _ = group.submitRequest(logName, handler).whenComplete(this::handleResponse);
  }

  /** Records the stages of the next arrival that precede its append. */
  private void recordWaits(long submitNanos, boolean wasQueued) {
    long scheduledNanos = nextUnsent.getTimeNanos();
    long nowNanos = run.clock().getNanos();
    if (!isMoved(scheduledNanos, nowNanos)) {
      MeasurementBuffer buffer = member.results.getThreadBuffer();
      buffer.recordSendWait(scheduledNanos, submitNanos, wasQueued);
      buffer.recordMicros(Latency.HANDLER_WAIT, scheduledNanos, (nowNanos - submitNanos) / 1000, 1);
    }
  }

  private boolean isMoved(long scheduledNanos, long nowNanos) {
    return scheduledNanos < startNanos + MOVED_NANOS || nowNanos >= failureNanos;
  }

  private CompletableFuture<Request> appendArrival(
      GroupLogState state, io.puffinwal.ownership.OwnedLog log) {
    checkState(state);
    int sizeBytes = member.recordSizes.drawSize(ThreadLocalRandom.current());
    var request =
        new Request(
            nextUnsent.getSequence(), nextUnsent.getTimeNanos(), run.clock().getNanos(), sizeBytes);
    byte[] buffer = new byte[sizeBytes + PayloadCodec.PADDING_BYTES];
    member.codec.writeRecord(
        buffer, sizeBytes, logIndex, ownership.epoch(), request.sequence, request.scheduledNanos);
    CompletableFuture<Long> commit = log.appendRecord(Arrays.copyOf(buffer, sizeBytes));
    nextUnsent.advanceCursor();
    return commit.thenApply(
        sequence -> {
          if (sequence != request.sequence) {
            member.reportViolation(
                logIndex,
                "arrival %d was acknowledged as sequence %d".formatted(request.sequence, sequence));
          }
          return request;
        });
  }

  /** A request can reach this process's next ownership of the log. */
  private GroupLogState checkState(GroupLogState state) {
    if (!state.equals(ownership.state())) {
      throw new NotOwnerException(logName);
    }
    return state;
  }

  private void handleResponse(Request request, Throwable failure) {
    if (failure != null) {
      handleFailure(
          Objects.requireNonNullElse(
              failure instanceof CompletionException ? failure.getCause() : null, failure));
      return;
    }
    long nowNanos = run.clock().getNanos();
    ackedEndSequence = request.sequence + 1;
    lastSentNanos = request.sentNanos;
    lastAckedNanos = nowNanos;
    member
        .results
        .getThreadBuffer()
        .recordAcknowledgement(
            isMoved(request.scheduledNanos, nowNanos)
                ? Latency.MOVED_APPEND
                : Latency.UNMOVED_APPEND,
            request.scheduledNanos,
            nowNanos,
            request.sizeBytes);
    if (pendingCount.getAndDecrement() > member.workload.maxInFlightPerLog) {
      submitRequest(/* wasQueued= */ true);
    }
  }

  /** The next owner repeats a request that the end of this ownership has failed. */
  private void handleFailure(Throwable cause) {
    if (cause instanceof BackpressureException) {
      RETRY_EXECUTOR.execute(() -> submitRequest(/* wasQueued= */ true));
      return;
    }
    isRefused = true;
    if (cause instanceof NotOwnerException
        || cause instanceof AppendRejectedException
        || cause instanceof OutcomeUnknownException) {
      run.addCount(Counter.FENCED_RECORDS, 1);
    } else {
      run.reportFailure(Counter.ERROR_RECORDS, "request", logIndex, cause);
    }
  }
}
