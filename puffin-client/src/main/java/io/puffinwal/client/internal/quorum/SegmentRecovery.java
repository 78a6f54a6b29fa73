package io.puffinwal.client.internal.quorum;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.RecoveryEpochs;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Commit;
import io.puffinwal.protocol.message.FetchTail;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodePool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * R2-R5 for a segment: seals it, chooses the tail, and commits the epoch marker. A voter that lacks
 * part of the tail reads it from its peers.
 *
 * <p>Any quorum of grants determines a valid tail (R3). This class uses the quorum with the
 * shortest tail, and once it has sent the marker, it can choose again only at a recovery epoch
 * (R25). It does that if a copy stalls, so a donor that hangs or has a damaged record delays
 * recovery only while no other quorum exists.
 *
 * <p>R9: if the voters of all zones are sealed and none is ahead of the commit position, every
 * recovery chooses that position, so it is final without a marker.
 */
public final class SegmentRecovery extends QuorumCall<StatusResponse> {
  private final QuorumLogId id;
  private final Seal seal;
  private final TombstoneGenerationLease lease;

  private final long startNanos;

  private Position commit = Position.ZERO;
  private @Nullable Consumer<Position> onRecovered;
  private @Nullable LongConsumer onRefused;
  private EventLoop.@Nullable Timer unanimityTimer;
  private boolean hasUnanimityTimedOut;
  private boolean isMarkerRequired;
  private Runnable onLoss = () -> {};
  private @Nullable MarkerCall markerCall;

  /** The shortest tail that any quorum of the grants so far determines. */
  private long shortestEnd;

  private long maxTimestampMillis;

  /** Prepares the seal of a segment, which may start before the opener has won its epoch. */
  public SegmentRecovery(
      ClusterView cluster, Scope scope, Seal seal, TombstoneGenerationLease lease) {
    super(cluster, scope, seal.id().partition(), StatusResponse.class);
    this.seal = seal;
    this.lease = lease;

    id = seal.id();

    startNanos = cluster.getLoop().getNanoTime();
  }

  public QuorumLogId getId() {
    return id;
  }

  /** R29: makes the final position one of the seal's epoch, which no other recovery has. */
  public void requireMarker() {
    isMarkerRequired = true;
  }

  /** Runs {@code listener} if a quorum lacks committed records, which blocks the recovery. */
  public void setLossListener(Runnable listener) {
    onLoss = listener;
  }

  /** R28: once the tail is settled, none of the segment's records has a greater timestamp. */
  public long getMaxTimestampMillis() {
    return maxTimestampMillis;
  }

  /**
   * Proceeds beyond the seal. The metadata log's quorum must have granted the epoch.
   *
   * @param knownCommit a position that the metadata log proves to be committed
   * @param onRecovered receives the segment's final position, possibly during this call
   * @param onRefused receives instead the promise that has stopped this recovery, or 0 if a later
   *     owner has discarded the records
   */
  public void recoverTail(
      Position knownCommit, Consumer<Position> onRecovered, LongConsumer onRefused) {
    this.onRefused = onRefused;
    this.onRecovered = onRecovered;
    commit = knownCommit;
    evaluateCurrentVotes();
  }

  @Override
  protected Message createRequest(int zoneIndex) {
    return new Seal(id, seal.epoch(), seal.ownerId(), lease.getConfirmedTombstoneGeneration());
  }

  /** Repeats the refused requests at once, because the new generation also expires. */
  public void handleRenewedLease() {
    repeatRequests(-1);
    if (markerCall != null) {
      markerCall.repeatRequests(-1);
    }
  }

  @Override
  protected void handleExpiredTombstoneGeneration() {
    if (onRecovered != null) {
      lease.renew();
    }
  }

  /**
   * The metadata log's quorum granted the epoch to this opener alone, so any equal promise is ours.
   * That does not hold for a recovery epoch, which a node or another opener may use too.
   */
  @Override
  protected void evaluateVotes(List<Vote<StatusResponse>> votes) {
    if (onRecovered == null) {
      return;
    }
    List<Position> positions = new ArrayList<>(votes.size());
    Position greatest = Position.ZERO;
    for (Vote<StatusResponse> vote : votes) {
      ReplicaState state = vote.response().state();
      if (state.isDeleted()
          || state.promisedEpoch() > seal.epoch()
          || (vote.result() != Result.OK && RecoveryEpochs.isRecoveryEpoch(seal.epoch()))) {
        reportRefusal(state.promisedEpoch());
        return;
      }
      positions.add(state.position());
      greatest = Position.max(greatest, state.position());
      commit = Position.mergeCommits(commit, state.commit());
    }
    if (votes.size() < route.getQuorumSize()) {
      return;
    }
    Collections.sort(positions);
    // The empty prefix of a segment is committed by its metadata entry.
    Position settled = Position.max(commit, new Position(id.epoch(), 0));
    boolean isSettled = !greatest.isAfter(settled);
    if (isSettled
        && votes.size() == route.getZoneCount()
        && markerCall == null
        && !isMarkerRequired) {
      if (votes.stream().anyMatch(vote -> commit.isAfter(vote.response().state().commit()))) {
        // No marker carries the commit position, and the seal prevents a relay.
        route.broadcast(new Commit(id, commit));
      }
      maxTimestampMillis = computeCommittedTimestamp(votes);
      finishRecovery(settled);
      return;
    }
    // Each of these is the greatest position of some quorum. A later marker may be the shortest.
    shortestEnd = Long.MAX_VALUE;
    for (int index = route.getQuorumSize() - 1; index < positions.size(); index++) {
      shortestEnd = Math.min(shortestEnd, positions.get(index).end());
    }
    if (markerCall == null) {
      maxTimestampMillis = Math.max(computeCommittedTimestamp(votes), computeDonorTimestamp(votes));
      chooseTail(votes, isSettled, Math.max(greatest.truncationIndex(), commit.truncationIndex()));
    }
  }

  /**
   * R28: every quorum bounds the committed records. The lowest bound excludes a longer tail that
   * this recovery discards.
   */
  private long computeCommittedTimestamp(List<Vote<StatusResponse>> votes) {
    return votes.stream()
        .mapToLong(vote -> vote.response().state().maxTimestampMillis())
        .sorted()
        .skip(route.getQuorumSize() - 1)
        .findFirst()
        .orElseThrow();
  }

  /** R28: bounds the uncommitted records of the chosen tail. */
  private long computeDonorTimestamp(List<Vote<StatusResponse>> votes) {
    return votes.stream()
        .map(vote -> vote.response().state())
        .filter(state -> state.position().end() == shortestEnd)
        .mapToLong(ReplicaState::maxTimestampMillis)
        .max()
        .orElseThrow();
  }

  /**
   * Waits for the remaining grants as long as the quorum took, which is a marker's cost. A recovery
   * epoch may follow a stalled copy, which only those grants can avoid.
   */
  private void waitForUnanimity() {
    if (unanimityTimer == null) {
      EventLoop loop = cluster.getLoop();
      unanimityTimer =
          loop.schedule(
              RecoveryEpochs.isRecoveryEpoch(seal.epoch())
                  ? INITIAL_TIMEOUT.toNanos()
                  : loop.getNanoTime() - startNanos,
              () -> {
                hasUnanimityTimedOut = true;
                evaluateCurrentVotes();
              });
    }
  }

  private void chooseTail(
      List<Vote<StatusResponse>> votes, boolean isSettled, long truncationIndex) {
    if (shortestEnd < commit.end()) {
      scope.reportBlocked();
      scope.recordProblem(
          "a majority has lost committed records: segment=%s end=%d commit=%s"
              .formatted(id, shortestEnd, commit));
      onLoss.run();
      return;
    }
    int holderZones = 0;
    for (Vote<StatusResponse> vote : votes) {
      long storedEnd = Math.max(commit.end(), vote.response().state().position().end());
      holderZones |= storedEnd >= shortestEnd ? 1 << vote.zoneIndex() : 0;
    }
    // The remaining grants may make the marker or the copy unnecessary.
    if (((isSettled && !isMarkerRequired) || !route.isQuorum(holderZones))
        && votes.size() < route.getZoneCount()
        && !hasUnanimityTimedOut
        && Integer.bitCount(route.getResponsiveZones()) == route.getZoneCount()) {
      waitForUnanimity();
    } else {
      markerCall =
          new MarkerCall(new Position(seal.epoch(), shortestEnd, truncationIndex), holderZones);
      markerCall.start();
    }
  }

  private void finishRecovery(Position finalPosition) {
    stopRequests();
    requireNonNull(onRecovered).accept(finalPosition);
  }

  private void stopRequests() {
    finish();
    if (markerCall != null) {
      markerCall.finish();
    }
    if (unanimityTimer != null) {
      unanimityTimer.cancel();
    }
  }

  private void reportRefusal(long promise) {
    stopRequests();
    requireNonNull(onRefused).accept(promise);
  }

  /** Lets voters fetch the tail only if too few hold it. Otherwise repair copies it later. */
  private final class MarkerCall extends AppendCall {
    private final Position marker;
    private final Position markerCommit = commit;
    private final int holderZoneIndex;
    private final String holderNodeId;
    private int fetchingZones;
    private int gapZones;
    private boolean isDelayed;

    MarkerCall(Position marker, int holderZones) {
      super(
          SegmentRecovery.this.cluster,
          SegmentRecovery.this.scope,
          id,
          marker,
          () -> finishRecovery(marker));
      this.marker = marker;
      holderZoneIndex = Integer.numberOfTrailingZeros(holderZones);
      holderNodeId = route.getMembership().members().get(holderZoneIndex).nodeId();
      if (!route.isQuorum(holderZones)) {
        fetchingZones = ~holderZones;
        setTimeout(NodePool.PEER_REQUEST_TIMEOUT);
      }
    }

    @Override
    protected Message createRequest(int zoneIndex) {
      Append append =
          new Append(
              id,
              marker.epoch(),
              markerCommit,
              lease.getConfirmedTombstoneGeneration(),
              RecordBatch.createEmpty(marker.end()),
              marker.truncationIndex());
      return (fetchingZones & (1 << zoneIndex)) == 0 ? append : new FetchTail(holderNodeId, append);
    }

    @Override
    protected void handleExpiredTombstoneGeneration() {
      lease.renew();
    }

    @Override
    protected void handleRefusal(long promise) {
      reportRefusal(promise);
    }

    @Override
    protected void handleGaps(int zoneMask) {
      gapZones = zoneMask;
    }

    @Override
    protected boolean handleDelay() {
      if (isDelayed && (shortestEnd < marker.end() || canReplaceUnresponsiveHolder())) {
        reportRefusal(RecoveryEpochs.computeNextEpoch(seal.epoch() - 1));
        return false;
      }
      isDelayed = true;
      if ((gapZones & fetchingZones) != 0) {
        scope.reportBlocked();
        scope.recordProblem("no reachable node can supply the uncommitted tail: segment=" + id);
      }
      fetchingZones |= gapZones;
      repeatRequests(gapZones);
      gapZones = 0;
      return true;
    }

    /** A voter's read from an unresponsive holder ends only at its timeout. */
    private boolean canReplaceUnresponsiveHolder() {
      return fetchingZones != 0
          && (route.getResponsiveZones() & (1 << holderZoneIndex)) == 0
          && route.hasResponsiveQuorum();
    }
  }
}
