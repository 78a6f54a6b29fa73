package io.puffinwal.client.internal.writer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.puffinwal.client.FencedException;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.append.LogClock;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.consumer.ConsumerReset;
import io.puffinwal.client.internal.quorum.AppendCall;
import io.puffinwal.client.internal.quorum.EntryDecoder;
import io.puffinwal.client.internal.quorum.QuorumBackoff;
import io.puffinwal.client.internal.quorum.QuorumCall;
import io.puffinwal.client.internal.quorum.SegmentRecovery;
import io.puffinwal.client.internal.quorum.StatusCall;
import io.puffinwal.client.internal.quorum.TailQuery;
import io.puffinwal.client.internal.quorum.TombstoneGenerationLease;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecoveryEpochs;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.ResetConsumers;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Opening;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.Backoff;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * R9: seals the metadata log, recovers its open segment and commits the first entry of the new
 * epoch, which is also the metadata log's epoch marker. Not thread-safe.
 */
final class LogOpener {
  /** Asks the opener to choose the epoch. */
  static final long ANY_EPOCH = 0;

  /**
   * After this many retries an opener yields to a concurrent open that has won. Races are not fair,
   * so it could otherwise lose until its timeout. The opener with the highest epoch never yields.
   * See journal/racing-opens.md.
   */
  private static final int MAX_RETRY_COUNT = 8;

  private final WriterContext context;
  private final ClusterView cluster;
  private final Scope operation;
  private final QuorumLogId metadataLogId;
  private final long requestedEpoch;
  private final long ownerId;

  /** Runs step 2, the first that fences an existing log's owner. To the nodes it is a delay. */
  private final Executor fenceBarrier;

  private final Consumer<OpenedLog> onOpened;
  private final Backoff backoff = QuorumBackoff.createOpenBackoff();
  private int attemptCount;

  /** A quorum's promise at the start, so every open at a higher epoch is concurrent. */
  private long initialPromise;

  /** The Unix time of the first granted seal, so that every attempt skips to the same epoch. */
  private long firstSealMillis = Long.MAX_VALUE;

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
    ownerId = generateOwnerId();
  }

  private long generateOwnerId() {
    return cluster.getLoop().getRandom().nextLong() | 1;
  }

  /** A seal at epoch 1 opens a new log at once, and returns an existing log's promises. */
  void start() {
    // R29: the connections of the first append are confirmed during the open.
    cluster
        .getContinuity()
        .requestConfirmations(
            cluster.getAppendRoute(context.placement().choosePartition(metadataLogId)));
    new Attempt(Math.max(1, requestedEpoch)).start();
  }

  /** Returns null unless this client restores the log. */
  private @Nullable Long findFirstSequence() {
    return cluster.getSettings().firstSequences().get(metadataLogId.name().toString());
  }

  private boolean canRetryAbove(long promise) {
    return requestedEpoch == ANY_EPOCH && promise != Long.MAX_VALUE;
  }

  private boolean hasLostRace(List<Vote<StatusResponse>> votes) {
    return attemptCount >= MAX_RETRY_COUNT
        && votes.stream()
            .anyMatch(vote -> vote.response().state().commit().epoch() > initialPromise);
  }

  /**
   * Every second retry waits a random time, which ends a race between openers. The promise may be
   * stale by then, so that attempt serves as a probe and the next one follows at once.
   *
   * @return the new attempt if it has started
   */
  private @Nullable Attempt retryAbove(long promise) {
    initialPromise = attemptCount == 0 ? promise : initialPromise;
    if (attemptCount++ % 2 == 0) {
      Attempt attempt = new Attempt(promise + 1);
      attempt.start();
      return attempt;
    }
    operation.recordProblem("concurrent opens keep raising the epoch: promisedEpoch=" + promise);
    backoff.scheduleRetry(cluster.getLoop(), () -> new Attempt(promise + 1).start());
    return null;
  }

  /**
   * The open at one epoch. The seal stays active after its quorum: a slower replica may hold a
   * higher promise from an opener that crashed, which would fence the new writer later (R12).
   */
  private final class Attempt extends QuorumCall<StatusResponse> {
    private final long epoch;
    private long tombstoneGeneration;

    /** Starts anew for each epoch, so the winner of a race waits less than the losers. */
    private final Backoff recoveryBackoff = QuorumBackoff.createBackoff();

    /** The entry from which this epoch's first one derives. */
    private MetadataEntry donorEntry = MetadataEntry.NONE;

    private Cursors grantedCursors = Cursors.NONE;

    private @Nullable SegmentRecovery recovery;
    private boolean isSealed;
    private long continuityLossCount;
    private final long startNanos;
    private @Nullable LogClock clock;

    Attempt(long epoch) {
      super(
          LogOpener.this.cluster,
          operation.createChild(),
          metadataLogId.partition(),
          StatusResponse.class);
      this.epoch = epoch;
      startNanos = cluster.getLoop().getNanoTime();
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

    @Override
    protected void evaluateVotes(List<Vote<StatusResponse>> votes) {
      long promise = StatusCall.getMaxPromise(votes);
      if (promise <= epoch && isSealed) {
        return;
      }
      if (promise <= epoch && isQuorum(votes, vote -> vote.result() == Result.OK)) {
        isSealed = true;
        continuityLossCount = cluster.getContinuity().getLossCount();
        votes.removeIf(vote -> vote.result() != Result.OK);
        tombstoneGeneration = StatusCall.limitTombstoneGeneration(tombstoneGeneration, votes);
        startClock(votes);
      } else if (!canRetryAbove(promise) || (promise > epoch && hasLostRace(votes))) {
        if (votes.stream().anyMatch(vote -> vote.result() != Result.OK)) {
          scope.fail(new FencedException(metadataLogId.name().toString(), epoch, promise));
        }
      } else if (votes.size() >= route.getQuorumSize()) {
        retryWithSegmentHint(votes, promise);
      }
    }

    private @Nullable Attempt abandonFor(long promise) {
      finish();
      scope.end();
      return retryAbove(promise);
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
            Attempt next = operation.isEnded() ? null : abandonFor(promise);
            if (next != null && segment != null) {
              next.sealSegment(segment, confirmedGeneration);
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

    /** Starts the recovery of {@code segment} unless it is running, and stops that of any other. */
    private SegmentRecovery sealSegment(Segment segment, long confirmedGeneration) {
      QuorumLogId id = segment.getId(metadataLogId.name());
      if (recovery != null && recovery.getId().equals(id)) {
        return recovery;
      }
      return startRecovery(new Seal(id, epoch, ownerId, confirmedGeneration));
    }

    private SegmentRecovery startRecovery(Seal seal) {
      if (recovery != null) {
        recovery.finish();
      }
      var lease =
          new TombstoneGenerationLease(
              cluster,
              scope,
              metadataLogId,
              epoch,
              seal.confirmedTombstoneGeneration(),
              donor -> false,
              this::handleRenewedLease);
      recovery = new SegmentRecovery(cluster, scope, seal, lease);
      recovery.start();
      return recovery;
    }

    private void handleRenewedLease() {
      if (recovery != null) {
        recovery.handleRenewedLease();
      }
    }

    /**
     * R25: a recovery epoch does not fence this opener, which recovers the segment again above it.
     */
    private void recoverTail(
        SegmentRecovery current, Position knownCommit, Consumer<Position> onSettled) {
      current.recoverTail(
          knownCommit,
          onSettled,
          promise -> {
            if (!RecoveryEpochs.isRecoveryEpoch(promise) || promise == Long.MAX_VALUE) {
              scope.fail(AppendCall.createFencedException(current.getId(), epoch, promise));
              return;
            }
            Seal seal =
                new Seal(
                    current.getId(),
                    RecoveryEpochs.computeNextEpoch(promise),
                    generateOwnerId(),
                    tombstoneGeneration);
            scope.recordProblem(
                "concurrent recoveries keep sealing the segment: segment=" + seal.id());
            recoveryBackoff.scheduleRetry(
                cluster.getLoop(),
                () -> {
                  if (!scope.isEnded()) {
                    recoverTail(startRecovery(seal), knownCommit, onSettled);
                  }
                });
          });
    }

    /** A replica's refusal of the entry can overtake its response to the seal. */
    private void handleEntryFailure(PuffinException cause) {
      if (cause instanceof FencedException fenced && canRetryAbove(fenced.getFencingEpoch())) {
        abandonFor(fenced.getFencingEpoch());
      } else {
        scope.fail(cause);
      }
    }

    private void startClock(List<Vote<StatusResponse>> grants) {
      ClockEstimate estimate =
          ClockEstimate.computeEstimate(context, startNanos, grants, route.getQuorumSize());
      Consumer<ClockEstimate> onEstimate =
          result -> {
            if (result.isConclusive()) {
              context.referenceClock().recordEstimate(result.clock());
            }
            recoverLog(grants, result.clock());
          };
      Instant referenceTime = context.referenceClock().findCurrentTime();
      if (estimate.isConclusive()) {
        onEstimate.accept(estimate);
      } else if (estimate.hasQuorum() && referenceTime != null) {
        // The grants still bound the result, in case the monotonic clock has stopped or stepped.
        recoverLog(
            grants,
            ClockEstimate.computeEstimate(
                    context, referenceTime, startNanos, grants, route.getQuorumSize())
                .clock());
      } else {
        GetStatus request = new GetStatus(metadataLogId, tombstoneGeneration);
        new ClockQuery(context, scope, request, onEstimate).start();
      }
    }

    private void recoverLog(List<Vote<StatusResponse>> grants, LogClock epochClock) {
      ReplicaState donor = StatusCall.selectDonor(grants);
      Position commit = Position.ZERO;
      for (Vote<StatusResponse> grant : grants) {
        commit = Position.max(commit, grant.response().state().commit());
        grantedCursors = grantedCursors.mergeWith(grant.response().state().cursors());
      }
      MetadataEntry entry = decodeEntry(donor);
      if (entry == null) {
        return;
      }
      donorEntry = entry;
      firstSealMillis = Math.min(firstSealMillis, epochClock.startMillis());
      boolean hasToken = requestedEpoch != ANY_EPOCH;
      long minEpoch = RestoredEpochs.computeMinEpoch(entry, hasToken, firstSealMillis);
      if (epoch < minEpoch && findFirstSequence() == null) {
        if (hasToken) {
          scope.fail(new FencedException(metadataLogId.name().toString(), epoch, minEpoch - 1));
        } else {
          abandonFor(minEpoch - 1);
        }
        return;
      }
      if (donor.entry().length == 0) {
        // A new log starts like one that was deleted at its first sequence.
        long sequence = requireNonNullElse(findFirstSequence(), 0L);
        entry = entry.deleteLog(sequence).confirmTruncation(sequence);
      }
      // Deleting now lets the new entry drop the segments, even if every writer is short-lived.
      SegmentCleaner cleaner = new SegmentCleaner(cluster, metadataLogId.name());
      if (commit.equals(donor.position())) {
        entry = entry.confirmTruncation(entry.truncationPoint());
        cleaner.deleteSegments(entry);
      }
      clock = epochClock;
      recoverSegment(
          entry,
          cleaner,
          new Opening(epochClock.startMillis(), grants.get(0).response().principal()),
          donor.position().end() + 1,
          commit);
    }

    private void recoverSegment(
        MetadataEntry entry,
        SegmentCleaner cleaner,
        Opening opening,
        long entryEnd,
        Position commit) {
      Segment segment = entry.findOpenSegment();
      long startSequence = segment == null ? entry.truncationPoint() : segment.startSequence();
      Consumer<Position> onSettled =
          end -> {
            // A retry at a recovery epoch may find the marker of a later owner, which no entry of
            // this epoch may name.
            if (end.epoch() > epoch && !RecoveryEpochs.isRecoveryEpoch(end.epoch())) {
              scope.fail(AppendCall.createFencedException(metadataLogId, epoch, end.epoch()));
              return;
            }
            int partition = context.placement().choosePartition(metadataLogId);
            // The entry may be from an opener that knew a later cluster state.
            boolean hasTimestamps =
                entry.opening().isKnown()
                    || cluster.getState().featureLevel() >= Release.TIMESTAMP_FEATURE_LEVEL;
            MetadataEntry next =
                cleaner
                    .removeDeleted(entry)
                    .confirmTruncation(
                        segment == null ? 0 : segment.getTruncationPoint(end.truncationIndex()))
                    .raiseTimestamp(
                        segment == null ? 0 : requireNonNull(recovery).getMaxTimestampMillis())
                    .startEpoch(
                        epoch,
                        ownerId,
                        startSequence + end.end(),
                        end.epoch(),
                        partition,
                        hasTimestamps ? opening : Opening.UNKNOWN)
                    .expireOutcomes(
                        Instant.ofEpochMilli(opening.timeMillis()),
                        cluster.getSettings().outcomeRetention());
            new EntryCompactor(
                    cluster,
                    scope,
                    metadataLogId,
                    tombstoneGeneration,
                    cleaner,
                    RestoredEpochs.updateReservation(
                        entry,
                        next,
                        findFirstSequence(),
                        cluster
                            .getSettings()
                            .lastSourceEpochs()
                            .get(metadataLogId.name().toString())),
                    compacted -> commitEntry(compacted, entryEnd, commit))
                .start();
          };
      if (segment == null) {
        onSettled.accept(Position.ZERO);
      } else {
        recoverTail(
            sealSegment(segment, tombstoneGeneration),
            segment.getCommit(entry.committedTruncationPoint()),
            onSettled);
      }
    }

    private void commitEntry(MetadataEntry entry, long entryEnd, Position commit) {
      Position position = new Position(epoch, entryEnd);
      MetadataLogWriter.appendEntry(
          cluster,
          scope.createChild(this::handleEntryFailure),
          metadataLogId,
          entry,
          position,
          commit,
          () -> {
            finish();
            resetLostCursors(entry.epochStartSequence(), () -> finishOpen(entry, position));
          },
          (grants, reservedEnd) -> repeatEntry(entry, grants, reservedEnd, commit));
    }

    /**
     * R26: the grants preceded this epoch's committed entry, so their cursors count only records of
     * earlier epochs. One beyond {@code settledEnd} would skip the records that replace lost ones.
     */
    private void resetLostCursors(long settledEnd, Runnable onFinished) {
      List<Long> consumerIds = grantedCursors.listIdsAbove(settledEnd);
      if (consumerIds.isEmpty()) {
        onFinished.run();
      } else {
        var request = new ResetConsumers(metadataLogId, consumerIds);
        new ConsumerReset(cluster, scope, request, onFinished).start();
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
                      requireNonNull(clock),
                      floorMillis,
                      continuityLossCount)));
    }

    /**
     * R25: a node's recovery may have committed another donor. The open then fails as in a race,
     * because records in this epoch's segment must prove one entry to be committed (R10). A donor
     * of an earlier epoch is irrelevant: the seal's grants included all that those can commit.
     */
    private void repeatEntry(
        MetadataEntry entry, List<Vote<StatusResponse>> grants, long reservedEnd, Position commit) {
      ReplicaState donor = StatusCall.selectDonor(grants);
      MetadataEntry latest = donor.position().epoch() < epoch ? donorEntry : decodeEntry(donor);
      if (entry.equals(latest) || donorEntry.equals(latest)) {
        commitEntry(entry, reservedEnd, commit);
      } else if (latest != null) {
        handleEntryFailure(new FencedException(metadataLogId.name().toString(), epoch, epoch));
      }
    }
  }
}
