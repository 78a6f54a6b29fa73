package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.QuorumCall;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.StatusResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * R28: reads the voters' clocks again after an open's grants were slow or disagreed. Without an
 * agreeing quorum, it waits for the other connected voters. Not thread-safe.
 */
final class ClockQuery extends QuorumCall<StatusResponse> {
  /** On a path that is always slow, no round is precise. */
  private static final int MAX_ROUND_COUNT = 3;

  /** A channel disconnects after this much silence, so a slower voter counts as down. */
  private static final Duration MAX_VOTER_WAIT = Duration.ofSeconds(5);

  private final WriterContext context;
  private final GetStatus request;
  private final Consumer<ClockEstimate> onEstimate;
  private final long startNanos;
  private int roundCount = 1;

  /** An earlier round's estimate with an agreeing quorum, or else this round's best one. */
  private @Nullable ClockEstimate estimate;

  /** When the votes of any round first disagreed, or null. */
  private @Nullable Long disagreementNanos;

  private int voteCount;

  ClockQuery(
      WriterContext context, Scope scope, GetStatus request, Consumer<ClockEstimate> onEstimate) {
    super(context.cluster(), scope, request.id().partition(), StatusResponse.class);
    this.context = context;
    this.request = request;
    this.onEstimate = onEstimate;
    startNanos = cluster.getLoop().getNanoTime();
  }

  @Override
  protected Message createRequest(int zoneIndex) {
    return request;
  }

  @Override
  protected void evaluateVotes(List<Vote<StatusResponse>> votes) {
    // An estimate from the same votes at a later time would only be less precise.
    boolean hasNewVote = votes.size() > voteCount;
    voteCount = votes.size();
    if (voteCount < route.getQuorumSize() || !hasNewVote) {
      return;
    }
    ClockEstimate latest =
        ClockEstimate.computeEstimate(context, startNanos, votes, route.getQuorumSize());
    if (latest.hasQuorum()) {
      finishRound(latest);
      return;
    }
    if (estimate == null || (!estimate.hasQuorum() && latest.isPrecise())) {
      estimate = latest;
    }
    if (disagreementNanos == null) {
      disagreementNanos = cluster.getLoop().getNanoTime();
    }
    checkMissingVoters();
  }

  @Override
  protected boolean handleDelay() {
    checkMissingVoters();
    return true;
  }

  /** Ends a round whose votes disagree once no further vote can be expected in time. */
  private void checkMissingVoters() {
    if (estimate == null || disagreementNanos == null || voteCount < route.getQuorumSize()) {
      return;
    }
    long waitNanos = cluster.getLoop().getNanoTime() - disagreementNanos;
    // A wrong clock and a stalled voter must not make the open time out.
    Duration maxWait =
        Collections.min(
            List.of(MAX_VOTER_WAIT, cluster.getSettings().operationTimeout().dividedBy(3)));
    if (voteCount >= Integer.bitCount(route.getConnectedZones()) || waitNanos > maxWait.toNanos()) {
      finishRound(estimate);
    } else if (waitNanos > ClockEstimate.MAX_ROUND_NANOS) {
      scope.reportBlocked();
    }
  }

  private void finishRound(ClockEstimate result) {
    finish();
    if (result.isPrecise() || result.isLocalTime() || roundCount == MAX_ROUND_COUNT) {
      onEstimate.accept(result);
    } else {
      ClockQuery next = new ClockQuery(context, scope, request, onEstimate);
      next.roundCount = roundCount + 1;
      next.estimate = result.hasQuorum() ? result : null;
      next.disagreementNanos = disagreementNanos;
      next.start();
    }
  }
}
