package io.puffinwal.client.internal.quorum;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.CommitTracker;
import io.puffinwal.protocol.message.CompleteTail;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.rpc.CallChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * R8: finds the committed tail of a quorum log without fencing it. Polls the voters and reports
 * what is known until the listener is satisfied. Not thread-safe.
 */
public final class TailQuery extends QuorumCall<StatusResponse> {

  /** Polls that an opener gets to commit its marker before the tail counts as blocked. */
  private static final int BLOCKED_POLL_COUNT = 5;

  /**
   * What a quorum's responses show.
   *
   * @param commit a committed position
   * @param isExact whether {@code commit} includes everything acknowledged before the query began
   * @param maxTruncationIndex no truncation above it was acknowledged before the query began
   * @param isBlocked whether a higher promise delays the completion of the tail (R25)
   * @param state the replica state at {@code commit} if a metadata log's tail is exact; otherwise
   *     the one with the greatest position
   * @param tombstoneGeneration the request's, as far as the quorum has reached it
   */
  public record Tail(
      Position commit,
      boolean isExact,
      long maxTruncationIndex,
      boolean isBlocked,
      ReplicaState state,
      long tombstoneGeneration) {}

  /** Receives the progress of a query. */
  public interface Listener {
    /** Returns true to end the query. */
    boolean handleTail(Tail tail);

    /**
     * Ends the query: the segment has been deleted or its confirmed tombstone generation has
     * expired.
     */
    default void handleObsoleteSegment() {}
  }

  private final GetStatus request;
  private final Listener listener;
  private final CommitTracker tracker;
  private final Backoff backoff = QuorumBackoff.createBackoff();

  /** Later responses would let a busy writer postpone the answer forever. */
  private final Map<Integer, Vote<StatusResponse>> firstVoteByZone = new HashMap<>();

  private Position commit = Position.ZERO;
  private int pollCount;
  private boolean isPollScheduled;

  public TailQuery(ClusterView cluster, Scope scope, GetStatus request, Listener listener) {
    super(cluster, scope, request.id().partition(), StatusResponse.class);
    this.request = request;
    this.listener = listener;
    tracker = new CommitTracker(route.getZoneCount(), request.id());
  }

  /** Returns true if the metadata entry in {@code state}, if there is one, has its checksum. */
  public static boolean hasIntactEntry(QuorumLogId id, ReplicaState state) {
    if (!id.isMetadataLog() || state.position().end() == 0) {
      return true;
    }
    return RecordBatch.isRecordIntact(state.entry(), id, state.position().end() - 1);
  }

  @Override
  protected Message createRequest(int zoneIndex) {
    return request;
  }

  @Override
  protected boolean isIntact(StatusResponse response) {
    return hasIntactEntry(request.id(), response.state());
  }

  @Override
  protected void handleExpiredTombstoneGeneration() {
    finish();
    listener.handleObsoleteSegment();
  }

  @Override
  protected void evaluateVotes(List<Vote<StatusResponse>> votes) {
    for (Vote<StatusResponse> vote : votes) {
      if (vote.result() == Result.DELETED) {
        finish();
        listener.handleObsoleteSegment();
        return;
      }
      firstVoteByZone.merge(
          vote.zoneIndex(),
          vote,
          (first, next) -> first.memberId() == next.memberId() ? first : next);
      tracker.recordAcknowledgement(
          vote.zoneIndex(), vote.memberId(), vote.generation(), vote.response().acknowledged());
      commit = Position.mergeCommits(commit, vote.response().state().commit());
    }
    commit = Position.mergeCommits(commit, tracker.computeCommit(route.getMembership()));
    if (votes.size() < route.getQuorumSize()) {
      return;
    }
    if (listener.handleTail(computeTail(votes))) {
      finish();
    } else {
      schedulePoll(votes);
    }
  }

  private Tail computeTail(List<Vote<StatusResponse>> votes) {
    long generation =
        StatusCall.limitTombstoneGeneration(request.confirmedTombstoneGeneration(), votes);
    if (isQuorum(votes, this::isFirstPositionCommitted)) {
      for (Vote<StatusResponse> vote : votes) {
        ReplicaState state = vote.response().state();
        if (!request.id().isMetadataLog() || state.position().equals(commit)) {
          return new Tail(commit, true, commit.truncationIndex(), false, state, generation);
        }
      }
    }
    ReplicaState greatest = StatusCall.selectDonor(votes);
    long promise = StatusCall.getMaxPromise(votes);
    boolean isBlocked = pollCount >= BLOCKED_POLL_COUNT && promise > greatest.position().epoch();
    if (isBlocked) {
      scope.reportBlocked();
      scope.recordProblem(
          "the nodes have yet to recover the tail after an unfinished open: quorumLog=%s promisedEpoch=%d"
              .formatted(request.id(), promise));
    }
    return new Tail(
        commit, false, computeMaxTruncationIndex(votes), isBlocked, greatest, generation);
  }

  /** Each quorum has seen every acknowledged truncation, so the lowest bound of any one holds. */
  private long computeMaxTruncationIndex(List<Vote<StatusResponse>> votes) {
    return votes.stream()
        .map(this::getFirstPosition)
        .mapToLong(
            first -> first.isAfter(commit) ? first.truncationIndex() : Position.NO_TRUNCATION)
        .sorted()
        .skip(route.getQuorumSize() - 1)
        .findFirst()
        .orElseThrow();
  }

  private Position getFirstPosition(Vote<StatusResponse> vote) {
    return requireNonNull(firstVoteByZone.get(vote.zoneIndex())).response().state().position();
  }

  private boolean isFirstPositionCommitted(Vote<StatusResponse> vote) {
    Position first = getFirstPosition(vote);
    return !first.isAfter(commit)
        || (!request.id().isMetadataLog()
            && first.end() <= commit.end()
            && first.truncationIndex() <= commit.truncationIndex());
  }

  /** The first poll gives a live writer one round trip; the later ones complete the tail (R7). */
  private void schedulePoll(List<Vote<StatusResponse>> votes) {
    if (isPollScheduled) {
      return;
    }
    isPollScheduled = true;
    backoff.scheduleRetry(
        cluster.getLoop(),
        () -> {
          isPollScheduled = false;
          if (pollCount++ > 0 && isActive()) {
            votes.forEach(this::requestRelay);
          }
          repeatRequests(-1);
        });
  }

  private void requestRelay(Vote<StatusResponse> vote) {
    CallChannel holder = route.getChannel(vote.zoneIndex());
    if (holder != null && vote.response().state().position().isAfter(commit)) {
      holder.sendOneWay(new CompleteTail(request.id()));
    }
  }
}
