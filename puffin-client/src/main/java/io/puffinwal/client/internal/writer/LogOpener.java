package io.puffinwal.client.internal.writer;

import io.puffinwal.client.FencedException;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.client.internal.clock.ClockQuery;
import io.puffinwal.client.internal.clock.ClockReading;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.consumer.ConsumerReset;
import io.puffinwal.client.internal.quorum.EntryDecoder;
import io.puffinwal.client.internal.quorum.QuorumBackoff;
import io.puffinwal.client.internal.quorum.QuorumCall;
import io.puffinwal.client.internal.quorum.StatusCall;
import io.puffinwal.client.internal.quorum.TailQuery;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.metadatalog.Creation;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Opening;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.Backoff;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * R9: opens a log in four steps, and repeats them at a higher epoch after a refusal. Not
 * thread-safe.
 *
 * <ol>
 *   <li>Seal the metadata log.
 *   <li>Seal the open segment ({@link TailSettlement#sealSegment}).
 *   <li>Settle its tail ({@link TailSettlement#settleTail}).
 *   <li>Commit the first entry of the epoch, which is also the metadata log's epoch marker.
 * </ol>
 */
final class LogOpener {
  /** Asks the opener to choose the epoch. */
  static final long ANY_EPOCH = 0;

  private final WriterContext context;
  private final ClusterView cluster;
  private final Scope operation;
  private final QuorumLogId metadataLogId;
  private final long requestedEpoch;
  private final long ownerId;
  private final RestoredEpochs restoredEpochs;

  /** Runs step 2, the first that fences an existing log's owner. To the nodes it is a delay. */
  private final Executor fenceBarrier;

  private final Consumer<OpenedLog> onOpened;
  private final OpenContention contention;

  /** The first refusal is that of the seal at epoch 1, and no sign of a concurrent open. */
  private boolean hasRetried;

  /** The last decoded entry. The refusals and the grants usually carry the same one. */
  private MetadataEntry decodedEntry = MetadataEntry.NONE;

  private byte[] decodedRecord = ReplicaState.EMPTY.entry();

  LogOpener(
      WriterContext context,
      Scope operation,
      LogName name,
      long requestedEpoch,
      Executor fenceBarrier,
      Consumer<OpenedLog> onOpened) {
    this.context = context;
    this.operation = operation;
    this.requestedEpoch = requestedEpoch;
    this.fenceBarrier = fenceBarrier;
    this.onOpened = onOpened;
    cluster = context.cluster();
    metadataLogId = cluster.getState().getMetadataLogId(name);
    contention = new OpenContention(cluster, operation, metadataLogId);
    ownerId = TailSettlement.generateOwnerId(cluster);
    restoredEpochs =
        new RestoredEpochs(cluster, name, requestedEpoch == ANY_EPOCH ? null : requestedEpoch);
  }

  /** A seal at epoch 1 opens a new log at once, and returns an existing log's promises. */
  void start() {
    // R29: the connections of the first append are confirmed during the open.
    cluster
        .getContinuity()
        .requestConfirmations(
            cluster.getAppendRoute(context.placement().choosePartition(metadataLogId)));
    startAttempt(Math.max(1, requestedEpoch));
  }

  private boolean canRetryAbove(long promise) {
    return requestedEpoch == ANY_EPOCH && promise != Long.MAX_VALUE;
  }

  private Attempt startAttempt(long epoch) {
    Attempt attempt = new Attempt(epoch);
    attempt.start();
    return attempt;
  }

  /**
   * The open at one epoch. The seal stays active after its quorum: a slower replica may hold a
   * higher promise from an opener that crashed, which would fence the new writer later (R12).
   */
  private final class Attempt extends QuorumCall<StatusResponse> {
    private final long epoch;
    private final ClockReading startTime;
    private final TailSettlement tail;
    private long tombstoneGeneration;

    /** The quorum of step 1, or empty until it has granted the epoch. */
    private List<Vote<StatusResponse>> grants = List.of();

    /** The entry from which this epoch's first one derives. */
    private MetadataEntry donorEntry = MetadataEntry.NONE;

    private long continuityLossCount;

    /** R26: that of the cluster state by which the grants were counted. */
    private long historyNumber;

    Attempt(long epoch) {
      super(
          LogOpener.this.cluster,
          operation.createChild(),
          metadataLogId.partition(),
          StatusResponse.class);
      this.epoch = epoch;
      startTime = context.clockMonitor().getClock().readLocalClocks();
      tail = new TailSettlement(cluster, scope, metadataLogId, epoch, ownerId);
      tombstoneGeneration = cluster.getState().tombstoneGeneration();
    }

    @Override
    protected Message createRequest(int zoneIndex) {
      return new Seal(metadataLogId, epoch, ownerId, tombstoneGeneration);
    }

    @Override
    protected boolean isIntact(StatusResponse response) {
      return TailQuery.hasIntactEntry(metadataLogId, response.state());
    }

    /** Step 1. */
    @Override
    protected void evaluateVotes(List<Vote<StatusResponse>> votes) {
      long promise = StatusCall.getMaxPromise(votes);
      if (promise <= epoch && !grants.isEmpty()) {
        return;
      }
      if (promise <= epoch && isQuorum(votes, vote -> vote.result() == Result.OK)) {
        continuityLossCount = cluster.getContinuity().getLossCount();
        historyNumber = cluster.getState().historyNumber();
        votes.removeIf(vote -> vote.result() != Result.OK);
        grants = votes;
        tombstoneGeneration = StatusCall.limitTombstoneGeneration(tombstoneGeneration, votes);
        context
            .clockMonitor()
            .waitForTime(
                new ClockQuery.Target(scope, metadataLogId, route),
                startTime,
                grants,
                this::handleGrantedEpoch);
      } else if (restoredEpochs.mayTranslateToken(epoch, promise) && grants.isEmpty()) {
        retryWithTokenOffset(votes, promise);
      } else if (!canRetryAbove(promise)) {
        if (votes.stream().anyMatch(vote -> vote.result() != Result.OK)) {
          failAsFenced(promise);
        }
      } else if (votes.size() >= route.getQuorumSize()) {
        retryWithSegmentHint(votes, promise);
      }
    }

    /** R13: only a quorum's refusals are sure to include an entry with the log's token offset. */
    private void retryWithTokenOffset(List<Vote<StatusResponse>> votes, long promise) {
      if (votes.size() < route.getQuorumSize()
          || votes.stream().allMatch(vote -> vote.result() == Result.OK)) {
        return;
      }
      MetadataEntry entry = decodeEntry(StatusCall.selectDonor(votes));
      if (entry != null && entry.translateToken(requestedEpoch) > promise) {
        restartAtEpoch(entry.translateToken(requestedEpoch));
      } else if (entry != null) {
        failAsFenced(promise);
      }
    }

    private void failAsFenced(long fencingEpoch) {
      scope.fail(new FencedException(metadataLogId.name().toString(), epoch, fencingEpoch));
    }

    private Attempt restartAtEpoch(long nextEpoch) {
      finish();
      scope.end();
      return startAttempt(nextEpoch);
    }

    /** Returns the next attempt, or null if that waits for a concurrent open. */
    private @Nullable Attempt retryAbove(long promise) {
      if (!hasRetried) {
        hasRetried = true;
        return restartAtEpoch(promise + 1);
      }
      finish();
      scope.end();
      contention.waitForConcurrentOpen(
          epoch, !grants.isEmpty(), promise, latestPromise -> startAttempt(latestPromise + 1));
      return null;
    }

    /**
     * Seals the segment that the refusals list together with the metadata log. That needs a quorum
     * at {@code promise}, so that no later opener chooses an epoch below the segment's promise.
     */
    private void retryWithSegmentHint(List<Vote<StatusResponse>> votes, long promise) {
      MetadataEntry entry =
          isQuorum(votes, vote -> vote.response().state().promisedEpoch() == promise)
              ? decodeEntry(StatusCall.selectDonor(votes))
              : MetadataEntry.NONE;
      if (entry == null) {
        return;
      }
      Segment segment = entry.findOpenSegment();
      long confirmedGeneration = StatusCall.limitTombstoneGeneration(tombstoneGeneration, votes);
      finish();
      fenceBarrier.execute(
          () -> {
            Attempt next = operation.isEnded() ? null : retryAbove(promise);
            if (next != null && segment != null) {
              next.tail.sealSegment(segment, confirmedGeneration);
            }
          });
    }

    /** Returns null after failing the scope if the entry is invalid. */
    private @Nullable MetadataEntry decodeEntry(ReplicaState donor) {
      if (!Arrays.equals(donor.entry(), decodedRecord)) {
        MetadataEntry entry = EntryDecoder.decodeOrFail(donor.getEntryBatch(), cluster, scope);
        if (entry == null) {
          return null;
        }
        decodedEntry = entry;
        decodedRecord = donor.entry();
      }
      return decodedEntry;
    }

    private void handleGrantedEpoch(long nowMillis) {
      MetadataEntry entry = decodeEntry(StatusCall.selectDonor(grants));
      if (entry == null) {
        return;
      }
      donorEntry = entry;
      long minEpoch = restoredEpochs.computeMinEpoch(entry, nowMillis);
      long expectedEpoch =
          requestedEpoch == ANY_EPOCH
              ? Math.max(epoch, minEpoch)
              : entry.translateToken(requestedEpoch);
      if (expectedEpoch < Math.max(epoch, minEpoch)) {
        failAsFenced(Math.max(entry.epoch(), minEpoch - 1));
      } else if (expectedEpoch > epoch) {
        restartAtEpoch(expectedEpoch);
      } else {
        settleOpenSegment(new Opening(nowMillis, grants.get(0).response().principal()));
      }
    }

    private Position getGrantedCommit() {
      Position commit = Position.ZERO;
      for (Vote<StatusResponse> grant : grants) {
        commit = Position.max(commit, grant.response().state().commit());
      }
      return commit;
    }

    /** Steps 2 and 3. */
    private void settleOpenSegment(Opening opening) {
      ReplicaState donor = StatusCall.selectDonor(grants);
      MetadataEntry entry =
          donor.entry().length == 0 ? restoredEpochs.createInitialEntry(donorEntry) : donorEntry;
      // Deleting now lets the new entry drop the segments, even if every writer is short-lived.
      SegmentCleaner cleaner = new SegmentCleaner(cluster, metadataLogId.name());
      if (getGrantedCommit().equals(donor.position())) {
        entry = entry.confirmTruncation(entry.truncationPoint());
        cleaner.deleteSegments(entry);
      }
      MetadataEntry previous = entry;
      tail.settleTail(
          previous,
          tombstoneGeneration,
          end ->
              placeSegment(
                  QuorumBackoff.createBackoff(),
                  partition ->
                      new EntryCompactor(
                              cluster,
                              scope,
                              metadataLogId,
                              tombstoneGeneration,
                              cleaner,
                              createFirstEntry(previous, cleaner, end, opening, partition),
                              compacted -> commitEntry(compacted, donor.position().end() + 1))
                          .start()));
    }

    /**
     * Waits for the first handshakes with the segment's voters. Forwarded calls do not show that
     * this client reaches them, and a segment that has pending records cannot move.
     */
    private void placeSegment(Backoff backoff, IntConsumer onPlaced) {
      if (scope.isEnded()) {
        return;
      } else if (historyNumber != cluster.getState().historyNumber()) {
        handleHistoryChange();
        return;
      }
      Route appendRoute =
          cluster.getAppendRoute(context.placement().choosePartition(metadataLogId));
      cluster.getContinuity().requestConfirmations(appendRoute);
      if (appendRoute.isAwaitingHandshakes()) {
        backoff.scheduleRetry(cluster.getLoop(), () -> placeSegment(backoff, onPlaced));
      } else {
        onPlaced.accept(appendRoute.getPartition());
      }
    }

    /**
     * R26: the settled end may follow a loss, and so needs the new number. But the grants may be
     * lost too, and another opener may then have this epoch under that number.
     */
    private void handleHistoryChange() {
      if (canRetryAbove(epoch)) {
        restartAtEpoch(epoch + 1);
      } else {
        scope.fail(
            new UnavailableException(
                "An operator has given up a disk during the open: logName=%s epoch=%d. Open the log with a greater epoch."
                    .formatted(metadataLogId.name(), epoch)));
      }
    }

    /** Closes the open segment of {@code previous} at {@code end}, and adds this epoch's. */
    private MetadataEntry createFirstEntry(
        MetadataEntry previous,
        SegmentCleaner cleaner,
        Position end,
        Opening opening,
        int partition) {
      Segment segment = previous.findOpenSegment();
      long startSequence = segment == null ? previous.truncationPoint() : segment.startSequence();
      MetadataEntry next =
          cleaner
              .removeDeleted(FutureTimestamps.limitBound(previous, opening))
              .confirmTruncation(
                  segment == null ? 0 : segment.getTruncationPoint(end.truncationIndex()))
              .raiseTimestamp(segment == null ? 0 : tail.getMaxTimestampMillis())
              .startEpoch(
                  epoch, ownerId, startSequence + end.end(), end.epoch(), partition, opening)
              .startHistory(historyNumber, previous)
              .expireOutcomes(
                  Instant.ofEpochMilli(opening.timeMillis()),
                  cluster.getSettings().outcomeRetention());
      boolean isCreatedAgain =
          previous.isDeleted()
              && previous.epoch() != MetadataEntry.NONE.epoch()
              && cluster.getState().featureLevel() >= Release.RELEASE_040_FEATURE_LEVEL;
      return restoredEpochs.updateReservation(
          previous, isCreatedAgain ? next.withCreation(new Creation(epoch, startSequence)) : next);
    }

    /** Step 4. */
    private void commitEntry(MetadataEntry entry, long entryEnd) {
      Position position = new Position(epoch, entryEnd);
      MetadataLogWriter.appendEntry(
          cluster,
          scope.createChild(this::handleEntryFailure),
          metadataLogId,
          entry,
          position,
          getGrantedCommit(),
          () -> {
            finish();
            ConsumerReset.resetLostCursors(
                cluster, scope, metadataLogId, grants, entry, () -> finishOpen(entry, position));
          },
          (reservationGrants, reservedEnd) -> repeatEntry(entry, reservationGrants, reservedEnd));
    }

    /** A replica's refusal of the entry can overtake its response to the seal. */
    private void handleEntryFailure(PuffinException cause) {
      if (cause instanceof FencedException fenced && canRetryAbove(fenced.getFencingEpoch())) {
        retryAbove(fenced.getFencingEpoch());
      } else {
        scope.fail(cause);
      }
    }

    private void finishOpen(MetadataEntry entry, Position position) {
      TimestampFloor.findFloor(
          context,
          scope,
          metadataLogId.name(),
          entry,
          floorMillis ->
              onOpened.accept(
                  new OpenedLog(
                      metadataLogId,
                      entry,
                      position,
                      tombstoneGeneration,
                      floorMillis,
                      continuityLossCount)));
    }

    /**
     * R25: a node's recovery may have committed another donor. The open then fails as in a race,
     * because records in this epoch's segment must prove one entry to be committed (R10). A donor
     * of an earlier epoch is irrelevant: the seal's grants included all that those can commit.
     */
    private void repeatEntry(
        MetadataEntry entry, List<Vote<StatusResponse>> reservationGrants, long reservedEnd) {
      ReplicaState donor = StatusCall.selectDonor(reservationGrants);
      MetadataEntry latest = donor.position().epoch() < epoch ? donorEntry : decodeEntry(donor);
      if (entry.equals(latest) || donorEntry.equals(latest)) {
        commitEntry(entry, reservedEnd);
      } else if (latest != null) {
        handleEntryFailure(new FencedException(metadataLogId.name().toString(), epoch, epoch));
      }
    }
  }
}
