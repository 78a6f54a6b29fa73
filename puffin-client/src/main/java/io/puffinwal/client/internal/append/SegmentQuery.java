package io.puffinwal.client.internal.append;

import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.quorum.AppendCall;
import io.puffinwal.client.internal.quorum.QuorumCall;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import java.util.List;

/**
 * Asks the voters of an open segment with an empty append why they refuse records. A permanent
 * failure, such as a missing right, fails the writer. Not thread-safe.
 */
abstract class SegmentQuery extends QuorumCall<AppendResponse> {
  final OpenSegment segment;
  private final long endSequence;
  private final boolean isDraining;

  /**
   * @param endSequence the end of the empty append, above the segment's start sequence
   * @param isDraining whether the query also tells full nodes that the segment drains
   */
  SegmentQuery(ClusterView cluster, OpenSegment segment, long endSequence, boolean isDraining) {
    super(cluster, segment.scope(), segment.id().partition(), AppendResponse.class);
    this.segment = segment;
    this.endSequence = endSequence;
    this.isDraining = isDraining;
  }

  static String describeConflict(QuorumLogId id) {
    return "A clone of this process has appended in the same epoch: log=%s epoch=%d. Open writers after a snapshot is restored."
        .formatted(id.name(), id.epoch());
  }

  /** Receives each current voter's latest response. */
  abstract void handleVotes(List<Vote<AppendResponse>> votes);

  @Override
  protected final Message createRequest(int zoneIndex) {
    return new Append(
        segment.id(),
        segment.id().epoch(),
        Position.ZERO,
        segment.lease().getConfirmedTombstoneGeneration(),
        RecordBatch.createEmpty(endSequence - segment.startSequence()),
        Position.NO_TRUNCATION,
        isDraining);
  }

  @Override
  protected final void evaluateVotes(List<Vote<AppendResponse>> votes) {
    QuorumLogId id = segment.id();
    long sentEnd = segment.queue().getSentEnd() - segment.startSequence();
    for (Vote<AppendResponse> vote : votes) {
      if (vote.result() == Result.FENCED || vote.result() == Result.DELETED) {
        scope.fail(
            AppendCall.createFencedException(id, id.epoch(), vote.response().promisedEpoch()));
      } else if (vote.response().acknowledged().end() > sentEnd) {
        scope.fail(new RequestRefusedException(describeConflict(id)));
      }
    }
    handleVotes(votes);
  }
}
