package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.runtime.Backoff;
import java.time.Duration;
import java.util.List;

/**
 * R7: polls a segment's voters until a quorum has space for its records. A commit does not prove
 * that, because a full node acknowledges the records that a relay has stored. Not thread-safe.
 */
final class SpaceQuery extends SegmentQuery {
  private final Runnable requestSend;
  private final Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(1));
  private boolean isPollScheduled;
  private boolean hasFoundSpace;

  /** Runs {@code requestSend} after each poll, and once {@link #hasFoundSpace}. */
  SpaceQuery(ClusterView cluster, OpenSegment segment, Runnable requestSend) {
    super(cluster, segment, segment.queue().getCommittedEnd(), /* isDraining= */ false);
    this.requestSend = requestSend;
  }

  boolean hasFoundSpace() {
    return hasFoundSpace;
  }

  @Override
  protected void handleExpiredTombstoneGeneration() {
    segment.lease().renew();
  }

  @Override
  void handleVotes(List<Vote<AppendResponse>> votes) {
    if (isQuorum(votes, vote -> !vote.response().isFull())) {
      hasFoundSpace = true;
      finish();
      requestSend.run();
      return;
    }
    int fullZones = 0;
    for (Vote<AppendResponse> vote : votes) {
      if (vote.response().isFull()) {
        fullZones |= 1 << vote.zoneIndex();
        segment.queue().setFullResponse(vote.response());
      }
    }
    if (fullZones != 0 && segment.queue().hasBacklog()) {
      segment.queue().setStorageFull(!route.isQuorum(route.getResponsiveZones() & ~fullZones));
    }
    if (!isPollScheduled) {
      isPollScheduled = true;
      backoff.scheduleRetry(cluster.getLoop(), this::repeatPoll);
    }
  }

  private void repeatPoll() {
    isPollScheduled = false;
    if (isActive()) {
      // Only an active stream moves its logs to a partition with space.
      requestSend.run();
      repeatRequests(-1);
    }
  }
}
