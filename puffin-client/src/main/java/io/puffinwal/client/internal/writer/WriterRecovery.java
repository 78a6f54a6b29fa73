package io.puffinwal.client.internal.writer;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.client.internal.append.AppendFingerprint;
import io.puffinwal.client.internal.append.AppendQueue;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.VoterRoute;
import io.puffinwal.client.internal.quorum.AppendCall;
import io.puffinwal.client.internal.quorum.QuorumBackoff;
import io.puffinwal.client.internal.quorum.SegmentRecovery;
import io.puffinwal.client.internal.quorum.TombstoneGenerationLease;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.RecoveryEpochs;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.rpc.CallChannel;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * R29: recovers the segments that a clone of a suspended writer may append to, and commits the
 * writer's appends that they hold. It repeats failed attempts until its scope ends. Not
 * thread-safe.
 */
final class WriterRecovery {
  /** Separates the new segment's id from those that a clone's uncommitted entries list. */
  private static final int MAX_ORDINAL_STEP = 64;

  /** A blocked attempt returns its permit but keeps its memory, so this count bounds those. */
  private static final int MAX_BLOCKED_ATTEMPT_COUNT = 1024;

  private static final long MAX_READ_IDLE_TICKS =
      NodePool.PEER_REQUEST_TIMEOUT.dividedBy(NodeChannel.TICK);

  /**
   * A repeated read would be no faster, so only {@link #MAX_READ_IDLE_TICKS} ends one earlier. The
   * node's {@link Read#TIMEOUT} does not cover the transfer.
   */
  private static final Duration MAX_PAGE_DURATION = Duration.ofHours(1);

  private final WriterContext context;
  private final ClusterView cluster;
  private final Scope scope;
  private final AppendQueue queue;
  private final TombstoneGenerationLease lease;
  private final MetadataLogWriter metadataLog;
  private final TruncationWriter truncations;
  private final IntUnaryOperator chooseNextPartition;
  private final Runnable onClone;
  private final ObjLongConsumer<UnaryOperator<MetadataEntry>> onRecovered;
  private final Backoff backoff = QuorumBackoff.createBackoff();
  private final Backoff quorumBackoff = QuorumBackoff.createOpenBackoff();
  private long maxPromise;
  private long reservedEnd;
  private int readCount;
  private @Nullable SegmentRecovery segmentRecovery;

  /**
   * A segment with a truncation that this writer has not requested. A successor truncates only
   * after it has fenced the metadata log, so only a later reservation proves a clone.
   */
  private @Nullable QuorumLogId foreignTruncationId;

  /**
   * Prepares the recovery.
   *
   * @param chooseNextPartition maps the open segment's partition to that of its successor
   * @param onClone runs if a segment holds a record or a truncation of a clone
   * @param onRecovered receives the change of the entry that replaces the open segment, and the end
   *     that is reserved for it
   */
  WriterRecovery(
      WriterContext context,
      Scope scope,
      AppendQueue queue,
      TombstoneGenerationLease lease,
      MetadataLogWriter metadataLog,
      TruncationWriter truncations,
      IntUnaryOperator chooseNextPartition,
      Runnable onClone,
      ObjLongConsumer<UnaryOperator<MetadataEntry>> onRecovered) {
    this.context = context;
    this.scope = scope;
    this.queue = queue;
    this.lease = lease;
    this.metadataLog = metadataLog;
    this.truncations = truncations;
    this.chooseNextPartition = chooseNextPartition;
    this.onClone = onClone;
    this.onRecovered = onRecovered;
    cluster = context.cluster();
  }

  /** Starts an attempt once it has a permit. */
  void startAttempt() {
    Scope permitScope = scope.createChild();
    context.recoveries().submit(permitScope, () -> runAttempt(permitScope));
  }

  /** The attempt's timeout ends a wait for a segment that has been deleted meanwhile. */
  private void runAttempt(Scope permitScope) {
    VoterRoute<CallChannel> route =
        cluster.getCallRoute(cluster.getState().getMetadataLogId(queue.getName()).partition());
    if (context.recoveryAttempts().size() >= MAX_BLOCKED_ATTEMPT_COUNT
        && !route.hasResponsiveQuorum()) {
      permitScope.end();
      cluster.getContinuity().requestCallConfirmations(route);
      quorumBackoff.scheduleRetry(cluster.getLoop(), this::startAttempt);
      return;
    }
    Scope attempt =
        cluster
            .getOperations()
            .startOperation("Resuming the writer", queue.getName(), this::handleFailure);
    attempt.requireConfirmedConnections();
    attempt.addEndListener(scope.addResource(attempt::end)::close);
    context.recoveryAttempts().add(attempt);
    attempt.addEndListener(() -> context.recoveryAttempts().remove(attempt));
    attempt.addEndListener(permitScope::end);
    attempt.setBlockListener(permitScope::end);
    metadataLog.reserveEnd(
        attempt,
        (segments, end) -> {
          reservedEnd = end;
          recoverSegments(attempt, segments);
        });
  }

  void cancel() {
    scope.end();
  }

  void handleRenewedLease() {
    if (segmentRecovery != null) {
      segmentRecovery.handleRenewedLease();
    }
  }

  private void handleFailure(PuffinException cause) {
    if (cause instanceof UnavailableException) {
      backoff.scheduleRetry(cluster.getLoop(), this::startAttempt);
    } else {
      scope.fail(cause);
    }
  }

  /** The next attempt learns from the metadata log whether the writer is fenced. */
  private void retryAttempt(Scope attempt) {
    attempt.end();
    backoff.scheduleRetry(cluster.getLoop(), this::startAttempt);
  }

  private void recoverSegments(Scope attempt, List<Segment> segments) {
    if (segments.isEmpty()) {
      attempt.end();
      onRecovered.accept(UnaryOperator.identity(), reservedEnd);
      return;
    }
    Segment segment = segments.get(0);
    QuorumLogId id = segment.getId(queue.getName());
    maxPromise = Math.max(maxPromise, segment.epoch());
    if (id.equals(foreignTruncationId)) {
      onClone.run();
      return;
    }
    if (maxPromise == Long.MAX_VALUE) {
      scope.fail(AppendCall.createFencedException(id, segment.epoch(), maxPromise));
      return;
    }
    Seal seal =
        new Seal(
            id,
            RecoveryEpochs.computeNextEpoch(maxPromise),
            cluster.getLoop().getRandom().nextLong() | 1,
            lease.getConfirmedTombstoneGeneration());
    SegmentRecovery recovery = new SegmentRecovery(cluster, attempt, seal, lease);
    segmentRecovery = recovery;
    recovery.requireMarker();
    recovery.setLossListener(() -> attempt.fail(metadataLog.createLossFailure()));
    recovery.start();
    long committedCount =
        (segment.isClosed() ? segment.endSequence() : queue.getCommittedEnd())
            - segment.startSequence();
    recovery.recoverTail(
        committedCount == 0 ? Position.ZERO : new Position(segment.epoch(), committedCount),
        marker -> {
          long endSequence = segment.startSequence() + marker.end();
          if (endSequence > (segment.isClosed() ? segment.endSequence() : queue.getSentEnd())
              || queue.isInsideBatch(endSequence)) {
            onClone.run();
          } else if (segment.getTruncationPoint(marker.truncationIndex())
              > truncations.getRequestedPoint()) {
            foreignTruncationId = id;
            retryAttempt(attempt);
          } else if (segment.isClosed()) {
            recoverSegments(attempt, segments.subList(1, segments.size()));
          } else {
            long maxTimestampMillis = recovery.getMaxTimestampMillis();
            UnaryOperator<MetadataEntry> change =
                entry ->
                    entry.isDeleted()
                        ? entry
                        : replaceSegment(entry, segment, marker, maxTimestampMillis);
            compareTail(
                attempt,
                segment,
                marker.end(),
                new AppendFingerprint.Builder(),
                () -> onRecovered.accept(change, reservedEnd));
          }
        },
        promise -> {
          maxPromise = Math.max(maxPromise, promise);
          retryAttempt(attempt);
        });
  }

  /**
   * Reads on the control connections, because a node at its connection limit would evict one of
   * them for a further connection.
   */
  private void compareTail(
      Scope attempt,
      Segment segment,
      long endIndex,
      AppendFingerprint.Builder batchPart,
      Runnable onEqual) {
    if (attempt.isEnded()) {
      return;
    }
    QuorumLogId id = segment.getId(queue.getName());
    long startIndex =
        queue.getCommittedEnd() + batchPart.getRecordCount() - segment.startSequence();
    if (startIndex >= endIndex) {
      attempt.end();
      onEqual.run();
      return;
    }
    Runnable compareRest = () -> compareTail(attempt, segment, endIndex, batchPart, onEqual);
    NodeChannel channel =
        cluster.getControlRoute(id.partition()).findResponsiveChannel(readCount++);
    if (channel == null) {
      attempt.reportBlocked();
      backoff.scheduleRetry(cluster.getLoop(), compareRest);
      return;
    }
    Read read = new Read(id, startIndex, endIndex, AppendComparison.PAGE_BYTES, true);
    requestPage(
        attempt,
        channel,
        read,
        response -> {
          RecordBatch batch =
              response instanceof Records records ? read.selectRecords(records) : null;
          if (batch == null || batch.count() == 0 || !batch.isIntact(id)) {
            attempt.reportBlocked();
            // A successor may have truncated the records.
            lease.checkFencing();
            backoff.scheduleRetry(cluster.getLoop(), compareRest);
          } else if (commitEqualBatches(
              batchPart,
              context
                  .reads()
                  .convertRecords(id.name(), metadataLog.getCommittedEntry(), segment, batch))) {
            compareRest.run();
          } else {
            onClone.run();
          }
        });
  }

  /** Returns false at the first batch that differs from the first pending append. */
  private boolean commitEqualBatches(AppendFingerprint.Builder batchPart, List<LogRecord> page) {
    for (LogRecord record : page) {
      batchPart.addRecord(record);
      if (record.endsBatch() && !queue.commitIfEqual(batchPart.takeFingerprint())) {
        return false;
      }
    }
    return true;
  }

  /**
   * Passes the response or a {@link Failure} to {@code onResponse}, unless {@code attempt} ends
   * first. The timeouts of the read and of {@code attempt} restart while {@code channel} receives a
   * large message, which is the page or precedes it.
   */
  private void requestPage(
      Scope attempt, NodeChannel channel, Read read, Consumer<Message> onResponse) {
    RequestScope request = attempt.addResource(() -> {});
    Runnable checkProgress =
        new Runnable() {
          private int idleTicks;

          @Override
          public void run() {
            if (channel.isReceivingMessage()) {
              idleTicks = 0;
              cluster.getOperations().restartTimeout(attempt);
            } else if (++idleTicks > MAX_READ_IDLE_TICKS) {
              request.close();
              onResponse.accept(Failure.ofUnavailable(channel.getNodeId() + ": read timed out"));
            }
          }
        };
    request.openChild(
        cluster.getLoop().schedulePeriodically(NodeChannel.TICK, checkProgress)::cancel);
    channel.request(read, MAX_PAGE_DURATION, request, onResponse);
  }

  /** R28: a discarded record keeps its timestamp in the next segment, so it raises no bound. */
  private MetadataEntry replaceSegment(
      MetadataEntry entry, Segment segment, Position marker, long maxTimestampMillis) {
    return entry
        .confirmTruncation(segment.getTruncationPoint(marker.truncationIndex()))
        .truncateBelow(truncations.getRequestedPoint())
        .raiseTimestamp(Math.min(maxTimestampMillis, queue.getNextTimestampMillis()))
        .rollSegment(
            segment.startSequence() + marker.end(),
            marker.epoch(),
            cluster.getLoop().getRandom().nextInt(2, MAX_ORDINAL_STEP),
            chooseNextPartition.applyAsInt(segment.partition()))
        .continueUnderHistory(
            cluster.getLatestHistoryNumber(), segment.startSequence() + marker.end());
  }
}
