package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.QuorumCall;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.StatusResponse;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * R28: reads the voters' clocks again after an open's grants were slow or disagreed. Without an
 * agreeing quorum, it waits for the other responsive voters while the round is still precise. Not
 * thread-safe.
 */
final class ClockQuery extends QuorumCall<StatusResponse> {
  /** On a path that is always slow, no round is precise. */
  private static final int MAX_ROUND_COUNT = 3;

  private final GetStatus request;
  private final int roundCount;
  private final Consumer<ClockEstimate> onEstimate;
  private final long startNanos;
  private @Nullable ClockEstimate estimate;

  ClockQuery(
      ClusterView cluster, Scope scope, GetStatus request, Consumer<ClockEstimate> onEstimate) {
    this(cluster, scope, request, 1, onEstimate);
  }

  private ClockQuery(
      ClusterView cluster,
      Scope scope,
      GetStatus request,
      int roundCount,
      Consumer<ClockEstimate> onEstimate) {
    super(cluster, scope, request.id().partition(), StatusResponse.class);
    this.request = request;
    this.roundCount = roundCount;
    this.onEstimate = onEstimate;
    startNanos = cluster.getLoop().getNanoTime();
  }

  @Override
  protected Message createRequest(int zoneIndex) {
    return request;
  }

  @Override
  protected void evaluateVotes(List<Vote<StatusResponse>> votes) {
    if (votes.size() < route.getQuorumSize()) {
      return;
    }
    ClockEstimate latest =
        ClockEstimate.computeEstimate(cluster.getLoop(), startNanos, votes, route.getQuorumSize());
    estimate = latest.isPrecise() || estimate == null ? latest : estimate;
    if (!latest.isPrecise()
        || latest.hasQuorum()
        || votes.size() >= Integer.bitCount(route.getResponsiveZones())) {
      finishRound(estimate);
    }
  }

  @Override
  protected boolean handleDelay() {
    if (estimate != null
        && cluster.getLoop().getNanoTime() - startNanos > ClockEstimate.MAX_ROUND_NANOS) {
      finishRound(estimate);
    }
    return true;
  }

  private void finishRound(ClockEstimate result) {
    finish();
    if (result.isPrecise() || result.isLocalTime() || roundCount == MAX_ROUND_COUNT) {
      onEstimate.accept(result);
    } else {
      new ClockQuery(cluster, scope, request, roundCount + 1, onEstimate).start();
    }
  }
}
