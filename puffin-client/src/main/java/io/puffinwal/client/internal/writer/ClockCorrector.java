package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.append.SteadyClock;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/**
 * R28: compares the clocks of one event loop's writers with those of the nodes, after a jump of a
 * local clock and periodically. Not thread-safe.
 */
final class ClockCorrector implements Watcher {
  /** A monotonic clock drifts by 30 ms in this time at 500 ppm. */
  private static final Duration PERIOD = Duration.ofMinutes(1);

  /** Appends wait for a conclusive estimate for 2 s at most, so no clock can stop them. */
  private static final long MAX_HOLD_TICKS = Duration.ofSeconds(2).dividedBy(NodeChannel.TICK);

  private final WriterContext context;
  private final ClusterView cluster;
  private final SteadyClock clock;
  private final Collection<OwnedLog> logs;
  private final Backoff backoff = new Backoff(Duration.ofMillis(100), PERIOD);

  private long nextQueryTick = PERIOD.dividedBy(NodeChannel.TICK);
  private boolean isQuerying;
  private int unconfirmedTickCount;

  /** Whether a local clock may have jumped since the start of the last query. */
  private boolean hasJumped;

  ClockCorrector(WriterContext context, Collection<OwnedLog> logs) {
    this.context = context;
    this.logs = logs;
    cluster = context.cluster();
    clock = context.scheduler().getClock();
  }

  @Override
  public void handleTick() {
    if (clock.recordSample()) {
      hasJumped = true;
      backoff.resetDelay();
    }
    // Only an open log starts a query, and a pending open may have an estimate from before the
    // jump.
    if (!clock.isUnconfirmed() || (!logs.isEmpty() && ++unconfirmedTickCount > MAX_HOLD_TICKS)) {
      releaseAppends();
    }
    if (!isQuerying && !logs.isEmpty() && (hasJumped || cluster.getTick() >= nextQueryTick)) {
      startQuery();
    }
  }

  /** A suspension that stops both local clocks shows only in the loss of the connections. */
  @Override
  public void handleContinuityLoss() {
    hasJumped |= !logs.isEmpty();
    backoff.resetDelay();
  }

  private void startQuery() {
    isQuerying = true;
    hasJumped = false;
    // Any one log's partition may lack a quorum, so the queries use different logs.
    long logIndex = cluster.getLoop().getRandom().nextInt(logs.size());
    LogName name = logs.stream().skip(logIndex).findFirst().orElseThrow().getQueue().getName();
    Scope operation =
        cluster.getOperations().startOperation("Reading clocks", name, cause -> scheduleRetry());
    GetStatus request =
        new GetStatus(cluster.getState().getMetadataLogId(name), cluster.getTombstoneGeneration());
    new ClockQuery(
            context,
            operation,
            request,
            estimate -> {
              operation.end();
              handleEstimate(estimate);
            })
        .start();
  }

  private void handleEstimate(ClockEstimate estimate) {
    // A process that was suspended during the query has received old times.
    hasJumped |= clock.recordSample();
    if (hasJumped || !estimate.isConclusive()) {
      scheduleRetry();
      return;
    }
    logs.forEach(log -> log.getQueue().correctClock(estimate.clock()));
    context.referenceClock().recordEstimate(estimate.clock());
    backoff.resetDelay();
    scheduleQuery(PERIOD);
    releaseAppends();
  }

  private void releaseAppends() {
    unconfirmedTickCount = 0;
    clock.confirmTime();
    if (clock.pollHeldAppends()) {
      List.copyOf(logs).forEach(log -> log.getQueue().releaseHeldAppends());
    }
  }

  private void scheduleRetry() {
    scheduleQuery(Duration.ofNanos(backoff.computeNextDelayNanos(cluster.getLoop().getRandom())));
  }

  private void scheduleQuery(Duration delay) {
    isQuerying = false;
    nextQueryTick = cluster.getTick() + delay.dividedBy(NodeChannel.TICK);
  }
}
