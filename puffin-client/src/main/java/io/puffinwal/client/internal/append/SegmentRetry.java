package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a segment sends its returned records again, until one of them commits. The first
 * retry is immediate. Each further one waits, and sends a single record. Not thread-safe.
 */
final class SegmentRetry {
  private final ClusterView cluster;
  private final OpenSegment segment;
  private final Runnable requestSend;
  private final long committedEnd;
  private final Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(1));
  private EventLoop.@Nullable Timer timer;
  private @Nullable RefusalQuery query;
  private int retryCount;
  private boolean hasWaitedForSpace;

  // The refusals of the current attempt.
  private int fullZones;
  private boolean hasUnexplainedRefusal;

  SegmentRetry(ClusterView cluster, OpenSegment segment, Runnable requestSend) {
    this.cluster = cluster;
    this.segment = segment;
    this.requestSend = requestSend;
    committedEnd = segment.queue().getCommittedEnd();
  }

  boolean hasProgressed() {
    return segment.queue().getCommittedEnd() > committedEnd;
  }

  /** Returns true if an attempt has failed in which a voter was full. */
  boolean hasWaitedForSpace() {
    return hasWaitedForSpace;
  }

  /** Returns the sequence below which the segment may send now. */
  long getSendableEnd() {
    return retryCount <= 1 ? Long.MAX_VALUE : committedEnd + (timer == null ? 1 : 0);
  }

  void recordRefusal(int zoneIndex, AppendResponse response) {
    if (response.result() == Result.FULL) {
      fullZones |= 1 << zoneIndex;
      segment.queue().setFullResponse(response);
    } else {
      hasUnexplainedRefusal |= response.promisedEpoch() == 0;
    }
  }

  /** Ends the current attempt, whose records have returned to the queue. */
  void scheduleRetry(Route route, boolean isDraining) {
    if (fullZones != 0) {
      hasWaitedForSpace = true;
      segment.queue().setStorageFull(!route.isQuorum(route.getResponsiveZones() & ~fullZones));
    }
    if (++retryCount == 1) {
      requestSend.run();
    } else {
      timer = backoff.scheduleRetry(cluster.getLoop(), this::endDelay);
      if ((hasUnexplainedRefusal || (isDraining && fullZones != 0)) && query == null) {
        query = new RefusalQuery(isDraining);
        query.start();
      }
    }
    fullZones = 0;
    hasUnexplainedRefusal = false;
  }

  void cancel() {
    if (timer != null) {
      timer.cancel();
    }
    if (query != null) {
      query.finish();
    }
  }

  private void endDelay() {
    timer = null;
    requestSend.run();
  }

  /** A binding has no response, so this query asks why it is refused. */
  private final class RefusalQuery extends SegmentQuery {
    RefusalQuery(boolean isDraining) {
      super(SegmentRetry.this.cluster, SegmentRetry.this.segment, committedEnd + 1, isDraining);
    }

    @Override
    void handleVotes(List<Vote<AppendResponse>> votes) {
      if (votes.size() >= route.getQuorumSize()) {
        finish();
        query = null;
      }
    }
  }
}
