package io.puffinwal.client.internal.writer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.append.AppendQueue;
import io.puffinwal.client.internal.append.MoveCause;
import io.puffinwal.client.internal.append.OpenSegment;
import io.puffinwal.client.internal.append.SegmentAppender;
import io.puffinwal.client.internal.clock.ClockMonitor;
import io.puffinwal.client.internal.clock.ClockQuery;
import io.puffinwal.client.internal.cluster.CallDispatcher;
import io.puffinwal.client.internal.cluster.ClientFuture;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.consumer.DeletionWait;
import io.puffinwal.client.internal.quorum.AppendCall;
import io.puffinwal.client.internal.quorum.QuorumBackoff;
import io.puffinwal.client.internal.quorum.TombstoneGenerationLease;
import io.puffinwal.client.internal.reader.LogQuery;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.EventLoop;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life of one writer on the event loop (R11-R14). Not thread-safe.
 *
 * <pre>
 * appending -&gt; rolling -&gt; appending
 * any state -&gt; suspended -&gt; recovering -&gt; appending (R29)
 * any state -&gt; fenced, resolving its pending appends -&gt; terminated
 * any state -&gt; terminated (closed, deleted or refused)
 * </pre>
 */
final class OwnedLog implements CallDispatcher.PendingCall, ClockMonitor.ClockUser {
  private static final Logger LOG = LoggerFactory.getLogger(OwnedLog.class);

  /** A drain can last as long as nodes refuse the log's records, so it then counts as no move. */
  private static final long MAX_COUNTED_DRAIN_NANOS = 1_000_000_000L;

  /** A cleanup waits one to two times as long, so it neither joins nor repeats a mass takeover. */
  private static final long CLEANUP_DELAY_NANOS = 10_000_000_000L;

  private final WriterContext context;
  private final ClusterView cluster;
  private final QuorumLogId metadataLogId;
  private final LogName name;
  private final long epoch;

  /** Ends when the writer may no longer send anything. */
  private final Scope scope = new Scope(this::handleFailure);

  private final TombstoneGenerationLease lease;
  private final MetadataLogWriter metadataLog;
  private final TruncationWriter truncations;

  private final AppendQueue queue;
  private final Consumer<OwnedLog> onTerminated;
  private final CompletableFuture<PuffinException> termination = new ClientFuture<>();

  private SegmentAppender appender;
  private LeaseRenewer.@Nullable Registration leaseRegistration;

  private @Nullable PuffinException stopCause;

  private boolean isRolling;
  private boolean isDeleting;

  /** R29: the writer may be a clone, until it has committed an entry with a new segment. */
  private boolean isSuspended;

  private @Nullable WriterRecovery recovery;

  /** The recovery leaves an unreachable quorum. Any other one stays in the segment's partition. */
  private boolean isMovingByRecovery;

  /** Ends the reports of failed links that a suspension has started. */
  private @Nullable Runnable cancelLinkReports;

  /** R29: another process has written in this epoch. */
  private boolean hasClone;

  /** The greatest point that {@link #truncateClosedSegments} has added to an entry. */
  private long entryTruncationPoint;

  private EventLoop.@Nullable Timer cleanupTimer;

  /** Null while only the open segment has retained records. */
  private @Nullable ReleaseTracker releases;

  /** Null until {@link #deleteLog} is called. */
  private @Nullable DeletionDrain deletionDrain;

  /** The deletion, or the resolution of the pending appends. */
  private @Nullable Scope finalOperation;

  OwnedLog(WriterContext context, OpenedLog log, Consumer<OwnedLog> onTerminated) {
    this.onTerminated = onTerminated;
    this.context = context;
    cluster = context.cluster();
    scope.requireConfirmedConnections();
    metadataLogId = log.metadataLogId();
    name = metadataLogId.name();
    epoch = log.entry().epoch();
    FutureTimestamps.reportFutureBound(name, log.entry());
    queue =
        context
            .scheduler()
            .createQueue(
                name,
                log.entry().epochStartSequence(),
                log.timestampFloorMillis(),
                log.entry().opening().timeMillis(),
                scope::fail);
    lease =
        new TombstoneGenerationLease(
            cluster,
            scope,
            metadataLogId,
            epoch,
            log.confirmedTombstoneGeneration(),
            this::hasCloneEntry,
            this::handleLeaseChange);
    metadataLog = new MetadataLogWriter(cluster, scope, log, this::scheduleCleanup);
    truncations =
        new TruncationWriter(
            cluster,
            log.entry().truncationPoint(),
            this::releaseClosedSegments,
            this::truncateClosedSegments);
    if (log.entry().hasBatches()) {
      queue.permitBatches();
    }
    appender = startAppender();
    if (releases != null || log.entry().segments().size() > 1) {
      scheduleCleanup();
    }
    if (log.continuityLossCount() != cluster.getContinuity().getLossCount()) {
      suspend();
    }
  }

  /** Thread-safe. */
  LogName getName() {
    return name;
  }

  AppendQueue getQueue() {
    return queue;
  }

  /** Thread-safe. */
  boolean hasPendingTruncation() {
    return truncations.hasPendingTruncation();
  }

  /** Thread-safe. */
  MetadataEntry getCommittedEntry() {
    return metadataLog.getCommittedEntry();
  }

  /** Returns the committed truncation point. Thread-safe. */
  long getStartSequence() {
    return truncations.getCommittedPoint();
  }

  /** Thread-safe. */
  CompletableFuture<PuffinException> getTermination() {
    return termination;
  }

  /** Thread-safe once the writer has terminated. */
  boolean hasClone() {
    return hasClone;
  }

  /**
   * R28: held appends wait only for the connections on which they would commit. Without a quorum on
   * those, the log moves only after it has sent a record, so a forwarded query must end the hold.
   */
  @Override
  public ClockQuery.Target getClockTarget() {
    int partition = appender.getPartition();
    boolean needsCalls =
        !cluster.getAppendRoute(partition).hasResponsiveQuorum()
            && cluster.getCallRoute(partition).hasResponsiveQuorum();
    return new ClockQuery.Target(
        scope,
        metadataLogId,
        needsCalls ? cluster.getCallRoute(partition) : cluster.getAppendRoute(partition));
  }

  private void scheduleCleanup() {
    if (cleanupTimer == null && !scope.isEnded()) {
      EventLoop loop = cluster.getLoop();
      cleanupTimer =
          loop.schedule(
              loop.getRandom().nextLong(CLEANUP_DELAY_NANOS, 2 * CLEANUP_DELAY_NANOS),
              this::resumeCleanup);
    }
  }

  /** R14: finishes the trims and deletions that an earlier owner or a failure has left undone. */
  private void resumeCleanup() {
    cleanupTimer = null;
    metadataLog.deleteObsoleteSegments();
    releaseClosedSegments();
  }

  private void releaseClosedSegments() {
    if (releases != null) {
      releases.handleTruncation(truncations.getCommittedPoint());
    }
  }

  /**
   * R14: commits the requested truncation of the closed segments in an entry. Nodes at their
   * replica limit may refuse to create the open segment until those are deleted.
   */
  private void truncateClosedSegments() {
    long startSequence = getOpenSegment().startSequence();
    long point = Math.min(truncations.getRequestedPoint(), startSequence);
    if (queue.getCommittedEnd() == startSequence
        && point > truncations.getCommittedPoint()
        && point > entryTruncationPoint) {
      entryTruncationPoint = point;
      metadataLog.updateEntry(
          entry -> entry.truncateBelow(point),
          () -> {
            truncations.confirmTruncation(point);
            releaseClosedSegments();
          });
    }
  }

  /** R26: lets the segments below {@code sequence}, which nodes have released, be deleted. */
  private void commitRelease(long sequence) {
    long truncationPoint = truncations.getCommittedPoint();
    metadataLog.updateEntry(
        entry -> entry.truncateBelow(truncationPoint).releaseBelow(sequence), () -> {});
    if (!isDeleting && sequence >= getOpenSegment().startSequence()) {
      releases = null;
    }
    recoverIfNeeded();
  }

  private Segment getOpenSegment() {
    return requireNonNull(metadataLog.getCommittedEntry().findOpenSegment());
  }

  /** Rolls if the placement prefers another partition. Returns true if it has started to. */
  boolean moveIfMisplaced() {
    return handleMoveOffer(MoveCause.PLACEMENT);
  }

  /** Returns true if the log has started to move. */
  private boolean handleMoveOffer(MoveCause cause) {
    // R11: records in flight cannot commit without the quorum, so R29 settles the segment's end.
    boolean needsRecovery =
        cause == MoveCause.UNREACHABLE_QUORUM && queue.getSentEnd() > queue.getCommittedEnd();
    if (isSuspended || (isRolling && !needsRecovery)) {
      return false;
    }
    int partition = appender.getPartition();
    int destination = context.moves().chooseDestination(metadataLogId, partition, cause);
    int segmentCount = metadataLog.getCommittedEntry().segments().size();
    if (destination == partition
        || !(needsRecovery || context.moves().permitsRoll(cause, segmentCount))
        || !context.moves().canCommitEntry(metadataLogId, partition, cause)) {
      return false;
    }
    // An idle log's next append then needs no handshake.
    cluster.getContinuity().requestConfirmations(cluster.getAppendRoute(destination));
    if (needsRecovery) {
      isMovingByRecovery = true;
      suspend();
    } else {
      rollSegment(destination);
    }
    return isRolling;
  }

  /** R11. Does nothing while the log is rolling or after it has stopped. */
  void rollSegment(int partition) {
    if (isDeleting || scope.isEnded() || isRolling || isSuspended) {
      return;
    }
    isRolling = true;
    context.moves().addRoll(scope);
    EventLoop.Timer drainTimer =
        cluster
            .getLoop()
            .schedule(MAX_COUNTED_DRAIN_NANOS, () -> context.moves().removeRoll(scope));
    appender.drain(
        () -> {
          drainTimer.cancel();
          cancelLeaseRegistration();
          long truncationPoint = truncations.leaveSegment();
          metadataLog.updateEntry(
              entry ->
                  entry
                      .truncateBelow(truncationPoint)
                      .raiseTimestamp(queue.getSentTimestampMillis())
                      .rollSegment(queue.getCommittedEnd(), partition),
              this::finishRoll);
        });
  }

  /** R29: stops sending. An idle writer recovers only when it is used again. */
  void suspend() {
    if (scope.isEnded()) {
      return;
    }
    isSuspended = true;
    if (cancelLinkReports == null) {
      cancelLinkReports =
          context
              .scheduler()
              .registerSuspendedWriter(appender.getPartition(), metadataLogId.partition());
    }
    if (recovery != null) {
      recovery.cancel();
      recovery = null;
    }
    metadataLog.suspend();
    truncations.leaveSegment();
    appender.suspend(this::recoverIfNeeded);
    context.moves().removeRoll(scope);
    recoverIfNeeded();
  }

  void suspendIfInPartitions(BitSet partitions) {
    if (partitions.get(metadataLogId.partition())) {
      metadataLog.recordPossibleLoss();
    }
    if (partitions.get(appender.getPartition()) || partitions.get(metadataLogId.partition())) {
      suspend();
    }
  }

  private void recoverIfNeeded() {
    if (!isSuspended
        || recovery != null
        || scope.isEnded()
        || !(isRolling
            || metadataLog.hasWaitingChanges()
            || queue.hasBacklog()
            || truncations.hasRequests())) {
      return;
    }
    isRolling = true;
    recovery =
        new WriterRecovery(
            context,
            scope.createChild(),
            queue,
            lease,
            metadataLog,
            truncations,
            this::chooseRecoveryDestination,
            this::stopForClone,
            (change, reservedEnd) -> metadataLog.resume(change, reservedEnd, this::finishRoll));
    cancelLeaseRegistration();
    recovery.startAttempt();
  }

  private int chooseRecoveryDestination(int partition) {
    return isMovingByRecovery
        ? context.moves().chooseDestination(metadataLogId, partition, MoveCause.UNREACHABLE_QUORUM)
        : partition;
  }

  private void stopLinkReports() {
    if (cancelLinkReports != null) {
      cancelLinkReports.run();
      cancelLinkReports = null;
    }
  }

  private void stopForClone() {
    hasClone = true;
    scope.fail(AppendCall.createFencedException(metadataLogId, epoch, 0));
  }

  private boolean hasCloneEntry(ReplicaState donor) {
    return metadataLog.hasCloneEntry(donor);
  }

  /** R30: commits an entry that announces batches, unless the log has one. They wait for it. */
  void enableBatches() {
    if (!metadataLog.getCommittedEntry().hasBatches()) {
      metadataLog.updateEntry(entry -> entry.withHasBatches(true), queue::permitBatches);
      recoverIfNeeded();
    }
  }

  /**
   * R14.
   *
   * @param isBoundary true if {@code sequence} is known not to be inside a batch
   */
  void truncateLog(long sequence, boolean isBoundary, CompletableFuture<Void> future) {
    if (stopCause != null) {
      future.completeExceptionally(stopCause);
    } else if (sequence <= truncations.getCommittedPoint()
        && sequence <= metadataLog.getCommittedEntry().retainedSequence()) {
      future.complete(null);
    } else {
      Scope operation = startOperation("truncateLog", future::completeExceptionally);
      if (isBoundary
          || sequence <= truncations.getCommittedPoint()
          || !mayBeInsideBatch(sequence)) {
        startTruncation(sequence, operation, future);
      } else {
        context
            .reads()
            .findRecord(
                operation, name, sequence, record -> truncateAtRecord(record, operation, future));
      }
    }
  }

  /** R30. A given-up disk may have held the only entry that announced an earlier owner's batch. */
  private boolean mayBeInsideBatch(long sequence) {
    MetadataEntry entry = metadataLog.getCommittedEntry();
    return entry.hasBatches()
        || (sequence < entry.epochStartSequence() && cluster.getState().mayHaveGivenUpDisk());
  }

  /** R30. {@code record} is null if it is already truncated, so only the ownership is checked. */
  private void truncateAtRecord(
      @Nullable LogRecord record, Scope operation, CompletableFuture<Void> future) {
    if (stopCause != null) {
      operation.fail(stopCause);
    } else if (record == null || record.batchIndex() == 0) {
      startTruncation(record == null ? 0 : record.sequence(), operation, future);
    } else {
      long batchStart = record.sequence() - record.batchIndex();
      operation.end();
      future.completeExceptionally(
          new IllegalArgumentException(
              "Truncation point is inside a batch: log=%s startSequenceInclusive=%d. Nothing was truncated. Pass the batch's start, %d, or its end, %d."
                  .formatted(
                      name, record.sequence(), batchStart, batchStart + record.batchSize())));
    }
  }

  private void startTruncation(long sequence, Scope operation, CompletableFuture<Void> future) {
    truncations.truncateBelow(sequence, operation, () -> completeOperation(operation, future));
    recoverIfNeeded();
  }

  /** R14. The handle has stopped accepting appends at {@code endSequence}. */
  void deleteLog(long endSequence, ClosedException cause, CompletableFuture<Void> future) {
    if (stopCause != null) {
      future.completeExceptionally(stopCause);
      return;
    }
    Scope operation =
        startOperation(
            "deleteLog",
            failure -> {
              scope.fail(cause);
              future.completeExceptionally(failure);
            });
    finalOperation = operation;
    queue.notifyCapacityWaiters();
    deletionDrain =
        new DeletionDrain(
            cluster,
            queue,
            operation,
            this::suspend,
            settledEnd -> {
              var wait =
                  new DeletionWait(
                      cluster,
                      context.reads(),
                      operation,
                      name,
                      settledEnd,
                      () -> commitDeletion(settledEnd, cause, operation, future));
              truncations.waitForTruncations(operation, wait::start);
            });
    deletionDrain.start(endSequence);
  }

  void verifyOwnership(CompletableFuture<Void> future) {
    if (stopCause != null) {
      future.completeExceptionally(stopCause);
      return;
    }

    startTruncation(0, startOperation("verifyOwnership", future::completeExceptionally), future);
  }

  /** Stops the writer if its metadata log has promised a later epoch. */
  void checkFencing() {
    lease.checkFencing();
  }

  /** Stops at once. Pending appends become unknown. */
  void terminate(PuffinException cause) {
    stopSending(cause);
    finishTermination(/* areAbsent= */ false);
  }

  @Override
  public void abort(PuffinException cause) {
    stopCause = stopCause == null ? cause : stopCause;
    stopQueue(stopCause);
    appender.abort();
    queue.failAppends(epoch, stopCause, /* areAbsent= */ false);
    onTerminated.accept(this);
    termination.complete(stopCause);
  }

  private void commitDeletion(
      long endSequence, ClosedException cause, Scope operation, CompletableFuture<Void> future) {
    if (scope.isEnded()) {
      return;
    }
    isDeleting = true;
    truncations.leaveSegment();
    appender.close();
    cancelLeaseRegistration();
    metadataLog.updateEntry(
        entry -> entry.raiseTimestamp(queue.getSentTimestampMillis()).deleteLog(endSequence),
        () -> {
          operation.end();
          truncations.confirmTruncation(endSequence);
          // R29: any remaining append was refused, and is not in the recovered segment.
          stopSending(cause);
          finishTermination(/* areAbsent= */ true);
          future.complete(null);
        });
    recoverIfNeeded();
  }

  private SegmentAppender startAppender() {
    Segment segment = getOpenSegment();
    if (releases == null
        && metadataLog.getCommittedEntry().retainedSequence() < segment.startSequence()) {
      releases =
          new ReleaseTracker(
              cluster,
              scope,
              name,
              truncations.getCommittedPoint(),
              metadataLog::getCommittedEntry,
              this::commitRelease);
    }
    OpenSegment open =
        new OpenSegment(
            segment.getId(name),
            segment.startSequence(),
            queue,
            scope,
            lease,
            this::handleMoveOffer);
    SegmentAppender started = context.scheduler().startAppender(open);
    leaseRegistration =
        context
            .leaseRenewers()
            .computeIfAbsent(segment.partition(), partition -> new LeaseRenewer(cluster, partition))
            .addSegment(open);
    truncations.enterSegment(open, started);
    return started;
  }

  private void cancelLeaseRegistration() {
    if (leaseRegistration != null) {
      leaseRegistration.cancel();
    }
  }

  /** The entry of a recovery may complete several rolls, of which only the first has an effect. */
  private void finishRoll() {
    if (!isRolling) {
      return;
    }
    isRolling = false;
    isSuspended = false;
    stopLinkReports();
    recovery = null;
    isMovingByRecovery = false;
    context.moves().removeRoll(scope);
    if (!isDeleting && !scope.isEnded()) {
      cluster.getCounters().add(Counters.Name.ROLLS, 1);
      appender = startAppender();
      if (deletionDrain != null) {
        deletionDrain.handleNewSegment(appender);
      }
    }
  }

  private void handleLeaseChange() {
    appender.handleLeaseChange();
    if (recovery != null) {
      recovery.handleRenewedLease();
    }
  }

  private Scope startOperation(String action, Consumer<PuffinException> onFailure) {
    return cluster.getOperations().startOperation(action, name, onFailure);
  }

  private void completeOperation(Scope operation, CompletableFuture<Void> future) {
    operation.end();

    future.complete(null);
  }

  /** R12: a fenced writer learns the outcome of its appends from its successor's entry. */
  private void handleFailure(PuffinException cause) {
    stopSending(cause);
    if (cause instanceof FencedException) {
      LOG.debug("{}", cause.getMessage());
      cluster.getCounters().add(Counters.Name.FENCED_WRITERS, 1);
    }
    if (cause instanceof FencedException && hasPendingAppends()) {
      Scope operation =
          startOperation("Resolving appends", failure -> finishTermination(/* areAbsent= */ false));
      finalOperation = operation;
      resolveAppends(operation, QuorumBackoff.createBackoff());
    } else {
      finishTermination(/* areAbsent= */ false);
    }
  }

  /** R13. */
  private void resolveAppends(Scope operation, Backoff backoff) {
    context
        .reads()
        .queryLog(
            operation,
            name,
            LogQuery.Goal.ofEpoch(epoch),
            view -> {
              EpochHistory.Range range = view.entry().findFinalRange(epoch);
              hasClone |=
                  metadataLog.hasCloneSegment(view.entry())
                      || (range != null
                          && (range.endSequence() > queue.getSentEnd()
                              || queue.isInsideBatch(range.endSequence())));
              if (epoch < view.entry().history().oldestResolvableEpoch()) {
                finishTermination(/* areAbsent= */ false);
              } else if (isSuspended || hasClone) {
                compareAppends(operation, backoff, range);
              } else if (range != null) {
                queue.commitAppends(range.endSequence());
                finishTermination(/* areAbsent= */ true);
              } else {
                backoff.scheduleRetry(cluster.getLoop(), () -> resolveAppends(operation, backoff));
              }
            });
  }

  /** R29: the epoch's {@code range}, if it is final, may hold the records of a clone. */
  private void compareAppends(
      Scope operation, Backoff backoff, EpochHistory.@Nullable Range range) {
    long endSequence =
        Math.min(queue.getAcceptedEnd(), range == null ? Long.MAX_VALUE : range.endSequence());
    AppendComparison.commitEqualAppends(
        context,
        operation,
        queue,
        epoch,
        endSequence,
        outcome -> {
          if (outcome == AppendComparison.Outcome.EQUAL) {
            finishTermination(/* areAbsent= */ true);
          } else if (outcome == AppendComparison.Outcome.DIFFERENT) {
            hasClone = true;
            finishTermination(/* areAbsent= */ true);
          } else if (outcome == AppendComparison.Outcome.AMBIGUOUS) {
            hasClone = true;
            finishTermination(/* areAbsent= */ false);
          } else if (outcome == AppendComparison.Outcome.TRUNCATED && hasClone) {
            finishTermination(/* areAbsent= */ false);
          } else if (outcome == AppendComparison.Outcome.TRUNCATED && range != null) {
            queue.commitAppends(endSequence);
            finishTermination(/* areAbsent= */ true);
          } else {
            backoff.scheduleRetry(cluster.getLoop(), () -> resolveAppends(operation, backoff));
          }
        });
  }

  private void stopSending(PuffinException cause) {
    if (stopCause != null) {
      return;
    }
    stopCause = cause;
    hasClone |= metadataLog.hasSeenCloneEntry();

    scope.end();
    context.moves().removeRoll(scope);
    appender.close();
    cancelLeaseRegistration();
    stopLinkReports();
    stopQueue(cause);
    if (cleanupTimer != null) {
      cleanupTimer.cancel();
    }
    truncations.failCalls(cause);
    if (finalOperation != null) {
      finalOperation.fail(cause);
    }
  }

  private boolean hasPendingAppends() {
    return queue.getAcceptedEnd() > queue.getCommittedEnd();
  }

  private void stopQueue(PuffinException cause) {
    queue.stopAccepting(cause);
    queue.notifyCapacityWaiters();
  }

  private void finishTermination(boolean areAbsent) {
    if (termination.isDone()) {
      return;
    }
    if (finalOperation != null) {
      finalOperation.end();
    }
    if (hasClone) {
      LOG.warn(
          "A clone of this process has written in the same epoch: log={} epoch={}", name, epoch);
      context.reads().recordAmbiguousAppends(name, epoch, queue.getCommittedEnd());
    } else if (!areAbsent && hasPendingAppends()) {
      context.reads().recordUnknownAppends(name, epoch, queue.createMatchers());
    }
    queue.failAppends(epoch, requireNonNull(stopCause), areAbsent);
    onTerminated.accept(this);
    termination.complete(stopCause);
    context.dispatcher().unregisterCall(this);
  }
}
