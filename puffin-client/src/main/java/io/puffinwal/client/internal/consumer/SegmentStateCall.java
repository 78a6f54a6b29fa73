package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.QuorumCall;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.ListSegmentStates;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.ReplicaPage;
import io.puffinwal.protocol.message.ReplicaSummary;
import java.util.List;
import java.util.Map;

/** Reads the bounds of several segments of one partition from a quorum. Not thread-safe. */
final class SegmentStateCall extends QuorumCall<ReplicaPage> {
  /**
   * What a quorum knows of a segment.
   *
   * @param commit a committed position
   * @param maxEnd no append beyond it was acknowledged before the call
   * @param maxTruncationIndex the same for truncations
   */
  record Bounds(Position commit, long maxEnd, long maxTruncationIndex) {
    static final Bounds EMPTY = new Bounds(Position.ZERO, 0, Position.NO_TRUNCATION);

    Bounds mergeWith(Bounds other) {
      return new Bounds(
          Position.mergeCommits(commit, other.commit),
          Math.max(maxEnd, other.maxEnd),
          Math.max(maxTruncationIndex, other.maxTruncationIndex));
    }
  }

  private final ListSegmentStates request;
  private final Map<QuorumLogId, Bounds> boundsBySegment;

  /** Adds the segments that a voter has to {@code boundsBySegment}, and then ends {@code scope}. */
  SegmentStateCall(
      ClusterView cluster,
      Scope scope,
      ListSegmentStates request,
      Map<QuorumLogId, Bounds> boundsBySegment) {
    super(cluster, scope, request.partition(), ReplicaPage.class);
    this.request = request;
    this.boundsBySegment = boundsBySegment;
  }

  @Override
  protected Message createRequest(int zoneIndex) {
    return request;
  }

  @Override
  protected void evaluateVotes(List<Vote<ReplicaPage>> votes) {
    if (votes.size() < route.getQuorumSize()) {
      return;
    }
    for (Vote<ReplicaPage> vote : votes) {
      for (ReplicaSummary replica : vote.response().replicas()) {
        Position position = replica.state().position();
        boundsBySegment.merge(
            replica.id(),
            new Bounds(replica.state().commit(), position.end(), position.truncationIndex()),
            Bounds::mergeWith);
      }
    }
    scope.end();
  }
}
