package io.puffinwal.client.internal.quorum;

import io.puffinwal.client.FencedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RangeCollector;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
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
 * commits the epoch marker. Fails the scope with {@link FencedException} if a later epoch exists.
 *
 * <p>Any quorum of grants determines a valid tail (R3). This class uses the quorum with the
 * shortest tail, and chooses again with each further grant until it sends the marker. So a donor
 * that hangs or has a damaged record delays recovery only while no other quorum exists.
 */
public final class SegmentRecovery extends QuorumCall<StatusResponse> {
  private final QuorumLogId id;
  private final Seal seal;
  private final TombstoneGenerationLease lease;
  private final LongConsumer onRecovered;

  /** For each zone, the index from which it needs the tail's records. */
  private final long[] neededIndexByZone;

  private Position commit;
  private long end = -1;
  private RecordBatch tail = RecordBatch.createEmpty(0);
  private @Nullable Scope fetchScope;

  /**
   * Prepares the recovery of the segment that {@code seal} names.
   *
   * @param knownCommit a position that the metadata log proves to be committed
   * @param onRecovered receives the segment's final record count
   */
  public SegmentRecovery(
      ClusterView cluster,
      Scope scope,
      Seal seal,
      TombstoneGenerationLease lease,
      Position knownCommit,
      LongConsumer onRecovered) {
    super(cluster, scope, seal.id().partition(), StatusResponse.class);
    this.seal = seal;
    this.lease = lease;
    this.onRecovered = onRecovered;
    id = seal.id();
    commit = knownCommit;
    neededIndexByZone = new long[route.getZoneCount()];
  }

  @Override
  protected Message createRequest(int zoneIndex) {
    return new Seal(id, seal.epoch(), seal.ownerId(), lease.getConfirmedTombstoneGeneration());
  }

  @Override
  protected void handleExpiredTombstoneGeneration() {
    lease.renew();
  }

  /**
   * The metadata log's quorum granted the epoch to this opener alone, so any equal promise is ours.
   */
  @Override
  protected void evaluateVotes(List<Vote<StatusResponse>> votes) {
    List<Position> positions = new ArrayList<>(votes.size());
    for (Vote<StatusResponse> vote : votes) {
      ReplicaState state = vote.response().state();
      if (state.isDeleted() || state.promisedEpoch() > seal.epoch()) {
        failAsFenced(state.promisedEpoch());
        return;
      }
      positions.add(state.position());
      commit = Position.max(commit, state.commit());
      neededIndexByZone[vote.zoneIndex()] = state.position().end();
    }
    if (votes.size() >= route.getQuorumSize()) {
      Collections.sort(positions);
      // Each of these is the greatest position of some quorum. A later marker may be the shortest.
      List<Position> donors = positions.subList(route.getQuorumSize() - 1, positions.size());
      chooseTail(Collections.min(donors, Comparator.comparingLong(Position::end)), votes);
    }
  }

  private void chooseTail(Position donor, List<Vote<StatusResponse>> votes) {
    if (donor.end() < commit.end()) {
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
    new MarkerCall().start();
  }

  private Append createMarker(int zoneIndex) {
    RecordBatch records = tail.slice(Math.min(neededIndexByZone[zoneIndex], end), end);
    return new Append(id, seal.epoch(), commit, lease.getConfirmedTombstoneGeneration(), records);
  }

  private void handleMarkerCommit() {
    cancelFetch();
    onRecovered.accept(end);
  }

  private void fetchTail(long startIndex, Consumer<RecordBatch> onFetched) {
    cancelFetch();
    Scope fetch = scope.createChild();
    fetchScope = fetch;
    RangeCollector.collectRange(
        (readStart, readEnd, callback) -> fetchRecords(fetch, readStart, readEnd, callback),
        startIndex,
        end,
        outcome -> {
          if (outcome instanceof RangeCollector.Complete complete) {
            onFetched.accept(complete.records());
          } else {
            scope.recordProblem("the uncommitted tail exceeds its size limit: segment=" + id);
          }
        });
  }

  private void fetchRecords(
      Scope fetch, long startIndex, long endIndex, Consumer<RecordBatch> onRecords) {
    Read read = new Read(id, startIndex, endIndex, Limits.MAX_TAIL_BYTES);
    // The metadata log showed all truncations of earlier epochs, so only a later one can discard
    // these.
    new RecordFetcher(cluster, fetch, read, onRecords, () -> failAsFenced(0)).startUrgentRead();
  }

  private void cancelFetch() {
    if (fetchScope != null) {
      fetchScope.end();
    }
  }

  private void failAsFenced(long promise) {
    scope.fail(AppendCall.createFencedException(id, seal.epoch(), promise));
  }

  /** Sends the whole uncommitted tail to replicas that turn out to lack part of it. */
  private final class MarkerCall extends AppendCall {
    private int handledGapZones;
    private boolean isFetching;

    MarkerCall() {
      super(
          SegmentRecovery.this.cluster,
          SegmentRecovery.this.scope,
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
