package io.puffinwal.client.internal.quorum;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.OperationQueue;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RangeCollector;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.RecoveryEpochs;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Commit;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * R2-R5 for a segment: seals it, chooses the tail, copies the tail to the replicas that lack it and
 * commits the epoch marker.
 *
 * <p>Any quorum of grants determines a valid tail (R3). This class uses the quorum with the
 * shortest tail, and chooses again with each further grant until it sends the marker. So a donor
 * that hangs or has a damaged record delays recovery only while no other quorum exists.
 *
 * <p>R9: if the voters of all zones are sealed and none is ahead of the commit position, every
 * recovery chooses that position, so it is final without a marker.
 */
public final class SegmentRecovery extends QuorumCall<StatusResponse> {
  private final QuorumLogId id;
  private final Seal seal;
  private final TombstoneGenerationLease lease;
  private final OperationQueue tailCopies;
  private final long startNanos;

  /** For each zone, the index from which it needs the tail's records. */
  private final long[] neededIndexByZone;

  private Position commit = Position.ZERO;
  private @Nullable Consumer<Position> onRecovered;
  private @Nullable LongConsumer onRefused;
  private EventLoop.@Nullable Timer unanimityTimer;
  private boolean hasUnanimityTimedOut;
  private long end = -1;
  private RecordBatch tail = RecordBatch.createEmpty(0);
  private @Nullable Scope fetchScope;
  private @Nullable MarkerCall markerCall;

  /** Holds a permit of {@link #tailCopies} from the first fetch until the marker commits. */
  private @Nullable Scope copyScope;

  /** The latest fetch, while it waits for that permit. */
  private @Nullable Runnable waitingFetch;

  /** Prepares the seal of a segment, which may start before the opener has won its epoch. */
  public SegmentRecovery(
      ClusterView cluster,
      Scope scope,
      Seal seal,
      TombstoneGenerationLease lease,
      OperationQueue tailCopies) {
    super(cluster, scope, seal.id().partition(), StatusResponse.class);
    this.seal = seal;
    this.lease = lease;
    this.tailCopies = tailCopies;
    id = seal.id();
    neededIndexByZone = new long[route.getZoneCount()];
    startNanos = cluster.getLoop().getNanoTime();
  }

  public QuorumLogId getId() {
    return id;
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
    for (Vote<StatusResponse> vote : votes) {
      ReplicaState state = vote.response().state();
      if (state.isDeleted()
          || state.promisedEpoch() > seal.epoch()
          || (vote.result() != Result.OK && RecoveryEpochs.isRecoveryEpoch(seal.epoch()))) {
        reportRefusal(state.promisedEpoch());
        return;
      }
      positions.add(state.position());
      commit = Position.max(commit, state.commit());
      neededIndexByZone[vote.zoneIndex()] = state.position().end();
    }
    if (votes.size() < route.getQuorumSize()) {
      return;
    }
    Collections.sort(positions);
    // The empty prefix of a segment is committed by its metadata entry.
    Position settled = Position.max(commit, new Position(id.epoch(), 0));
    boolean isSettled =
        Position.max(positions.get(votes.size() - 1), new Position(id.epoch(), 0)).equals(settled);
    if (isSettled && votes.size() == route.getZoneCount()) {
      if (votes.stream().anyMatch(vote -> commit.isAfter(vote.response().state().commit()))) {
        // No marker carries the commit position, and the seal prevents a relay.
        route.broadcast(new Commit(id, commit));
      }
      finishRecovery(settled);
    } else if (isSettled
        && !hasUnanimityTimedOut
        && Integer.bitCount(route.getResponsiveZones()) == route.getZoneCount()) {
      waitForUnanimity();
    } else {
      // Each of these is the greatest position of some quorum. A later marker may be the shortest.
      List<Position> donors = positions.subList(route.getQuorumSize() - 1, positions.size());
      chooseTail(Collections.min(donors, Comparator.comparingLong(Position::end)), votes);
    }
  }

  /** Waits for the remaining grants as long as the quorum took, which is a marker's cost. */
  private void waitForUnanimity() {
    if (unanimityTimer == null) {
      EventLoop loop = cluster.getLoop();
      unanimityTimer =
          loop.schedule(
              loop.getNanoTime() - startNanos,
              () -> {
                hasUnanimityTimedOut = true;
                evaluateCurrentVotes();
              });
    }
  }

  private void chooseTail(Position donor, List<Vote<StatusResponse>> votes) {
    if (donor.end() < commit.end()) {
      scope.reportBlocked();
      scope.recordProblem(
          "a majority has lost committed records: segment=%s position=%s commit=%s"
              .formatted(id, donor, commit));
      return;
    }
    boolean isEndChanged = end != donor.end();
    end = donor.end();
    if (commit.end() == end
        || isQuorum(votes, vote -> neededIndexByZone[vote.zoneIndex()] >= end)) {
      sendMarker(RecordBatch.createEmpty(end));
    } else if (isEndChanged) {
      long start = end;
      for (Vote<StatusResponse> vote : votes) {
        start = Math.min(start, neededIndexByZone[vote.zoneIndex()]);
      }
      fetchTail(Math.max(start, commit.end()), this::sendMarker);
    }
  }

  private void sendMarker(RecordBatch records) {
    finish();
    cancelFetch();
    tail = records;
    markerCall = new MarkerCall();
    markerCall.start();
  }

  private Append createMarker(int zoneIndex) {
    RecordBatch records = tail.slice(Math.min(neededIndexByZone[zoneIndex], end), end);
    return new Append(id, seal.epoch(), commit, lease.getConfirmedTombstoneGeneration(), records);
  }

  private void handleMarkerCommit() {
    finishRecovery(new Position(seal.epoch(), end));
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
    cancelFetch();
    if (unanimityTimer != null) {
      unanimityTimer.cancel();
    }
    if (copyScope != null) {
      copyScope.end();
    }
  }

  private void fetchTail(long startIndex, Consumer<RecordBatch> onFetched) {
    cancelFetch();
    boolean hasPermit = copyScope != null && waitingFetch == null;
    if (copyScope == null) {
      copyScope = scope.createChild();
      scope.addEndListener(copyScope::end);
      tailCopies.submit(copyScope, this::startWaitingFetch);
    }
    Scope fetch = copyScope.createChild();
    fetchScope = fetch;
    waitingFetch = () -> collectTail(fetch, startIndex, onFetched);
    if (hasPermit) {
      startWaitingFetch();
    }
  }

  private void startWaitingFetch() {
    Runnable fetch = requireNonNull(waitingFetch);
    waitingFetch = null;
    if (!requireNonNull(fetchScope).isEnded()) {
      fetch.run();
    }
  }

  private void collectTail(Scope fetch, long startIndex, Consumer<RecordBatch> onFetched) {
    RangeCollector.collectRange(
        (readStart, readEnd, callback) -> fetchRecords(fetch, readStart, readEnd, callback),
        startIndex,
        end,
        this::allocateTailBuffer,
        outcome -> {
          if (outcome instanceof RangeCollector.Complete complete) {
            onFetched.accept(complete.records());
          } else {
            scope.reportBlocked();
            scope.recordProblem("the uncommitted tail exceeds its size limit: segment=" + id);
          }
        });
  }

  /**
   * Returns a pooled buffer, because new heap pages cost more than the whole copy. Only calls in
   * {@link #copyScope} read it, so it is released with that scope.
   */
  private ByteBuf allocateTailBuffer(int capacityBytes) {
    ByteBuf buffer = cluster.allocateBuffer(capacityBytes);
    requireNonNull(copyScope).addResource(buffer::release);
    return buffer;
  }

  private void fetchRecords(
      Scope fetch, long startIndex, long endIndex, Consumer<RecordBatch> onRecords) {
    Read read = new Read(id, startIndex, endIndex, Limits.MAX_TAIL_BYTES);
    // The metadata log showed all truncations of earlier epochs, so only a later one can discard
    // these.
    new RecordFetcher(
            cluster, fetch, read, onRecords, () -> reportRefusal(0), this::recheckPromises)
        .startUrgentRead(listHolders(startIndex));
  }

  /** Returns the nodes whose grants have reported a position that includes {@code index}. */
  private List<String> listHolders(long index) {
    List<String> nodeIds = new ArrayList<>();
    for (int zoneIndex = 0; zoneIndex < neededIndexByZone.length; zoneIndex++) {
      if (neededIndexByZone[zoneIndex] > index) {
        nodeIds.add(route.getMembership().members().get(zoneIndex).nodeId());
      }
    }
    return nodeIds;
  }

  private void cancelFetch() {
    if (fetchScope != null) {
      fetchScope.end();
    }
  }

  /** A later recovery may have discarded the tail that this one is fetching. */
  private void recheckPromises() {
    (markerCall == null ? this : markerCall).repeatRequests(-1);
  }

  private void reportRefusal(long promise) {
    stopRequests();
    requireNonNull(onRefused).accept(promise);
  }

  /** Sends the whole uncommitted tail to replicas that turn out to lack part of it. */
  private final class MarkerCall extends AppendCall {
    private int handledGapZones;
    private boolean isFetching;

    MarkerCall() {
      super(
          SegmentRecovery.this.cluster,
          copyScope != null ? copyScope : SegmentRecovery.this.scope,
          id,
          new Position(seal.epoch(), end),
          SegmentRecovery.this::createMarker,
          SegmentRecovery.this::handleMarkerCommit);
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
      if (tail.firstIndex() <= commit.end()) {
        Arrays.fill(neededIndexByZone, 0);
        int newGapZones = zoneMask & ~handledGapZones;
        handledGapZones |= zoneMask;
        repeatRequests(newGapZones);
      } else if (!isFetching) {
        isFetching = true;
        fetchTail(
            commit.end(),
            records -> {
              tail = records;
              handleGaps(-1);
            });
      }
    }
  }
}
