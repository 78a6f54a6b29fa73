package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.append.LogClock;
import io.puffinwal.client.internal.append.SteadyClock;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.StatusResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * R28: the latest conclusive estimate of one event loop, advanced by its steady clock. Slow opens
 * use it instead of a {@link ClockQuery} each, which would amplify an overload. Not thread-safe.
 */
final class ReferenceClock {
  /** Bounds the drift of the monotonic clock: 30 ms at 500 ppm. */
  private static final Duration MAX_AGE = Duration.ofMinutes(1);

  private final SteadyClock steadyClock;
  private @Nullable LogClock clock;

  ReferenceClock(SteadyClock steadyClock) {
    this.steadyClock = steadyClock;
  }

  /** Passes the clock of a new epoch to {@code onClock}, after a query if it needs one. */
  static void findEpochClock(
      WriterContext context,
      Scope scope,
      GetStatus request,
      long sentNanos,
      List<Vote<StatusResponse>> grants,
      Consumer<LogClock> onClock) {
    int quorumSize = context.cluster().getControlRoute(request.id().partition()).getQuorumSize();
    ClockEstimate estimate = ClockEstimate.computeEstimate(context, sentNanos, grants, quorumSize);
    Consumer<ClockEstimate> onEstimate =
        result -> {
          if (result.isConclusive()) {
            context.referenceClock().recordEstimate(result.clock());
          }
          onClock.accept(result.clock());
        };
    Instant referenceTime = context.referenceClock().findCurrentTime();
    if (estimate.isConclusive()) {
      onEstimate.accept(estimate);
    } else if (estimate.hasQuorum() && referenceTime != null) {
      // The grants still bound the result, in case the monotonic clock has stopped or stepped.
      onClock.accept(
          ClockEstimate.computeEstimate(context, referenceTime, sentNanos, grants, quorumSize)
              .clock());
    } else {
      new ClockQuery(context, scope, request, onEstimate).start();
    }
  }

  /** {@code estimate} must be conclusive. */
  void recordEstimate(LogClock estimate) {
    clock = estimate;
  }

  /** Returns the recorded estimate if it is later than {@code other}, else {@code other}. */
  LogClock selectLatestClock(LogClock other) {
    return clock != null && clock.startNanos() - other.startNanos() > 0 ? clock : other;
  }

  /** Returns the current time, or null if no estimate was recorded within {@link #MAX_AGE}. */
  @Nullable Instant findCurrentTime() {
    if (clock == null) {
      return null;
    }
    Duration age = Duration.ofNanos(steadyClock.getNanoTime() - clock.startNanos());
    return age.compareTo(MAX_AGE) > 0 ? null : Instant.ofEpochMilli(clock.startMillis()).plus(age);
  }
}
