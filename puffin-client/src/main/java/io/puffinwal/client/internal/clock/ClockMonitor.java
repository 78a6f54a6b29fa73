package io.puffinwal.client.internal.clock;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * R28: keeps the {@link ClusterClock} confirmed for the opens and writers of one event loop. It
 * runs a {@link ClockQuery} whenever the clock is unconfirmed, and periodically. Not thread-safe.
 */
public final class ClockMonitor implements Watcher {
  /** An open or a writer. */
  public interface ClockUser {
    ClockQuery.Target getClockTarget();
  }

  /** A clock drifts by 30 ms in this time at 500 ppm. */
  private static final Duration PERIOD = Duration.ofMinutes(1);

  /** With a greater error bound, the next query follows sooner than {@link #PERIOD}. */
  private static final long MAX_PRECISE_ERROR_MILLIS = 2500;

  /** An open whose query takes longer returns its permit, so that others do not wait in turn. */
  private static final long MAX_UNBLOCKED_TICKS = 10;

  private final class Waiter implements ClockUser {
    private final ClockQuery.Target target;
    private final LongConsumer onTime;
    private final RequestScope registration;

    Waiter(ClockQuery.Target target, LongConsumer onTime) {
      this.target = target;
      this.onTime = onTime;
      registration = target.scope().addResource(() -> waiters.remove(this));
    }

    @Override
    public ClockQuery.Target getClockTarget() {
      return target;
    }
  }

  private final ClusterView cluster;
  private final ClusterClock clock;
  private final Collection<? extends ClockUser> writers;
  private final Runnable releaseAppends;
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private final Backoff backoff = new Backoff(Duration.ofMillis(100), PERIOD);
  private @Nullable ClockQuery query;
  private long queryStartTick;
  private long nextQueryTick = PERIOD.dividedBy(NodeChannel.TICK);

  /**
   * Creates a monitor that the caller must add to the watchers of {@code cluster}.
   *
   * @param writers a live view of the event loop's writers
   * @param releaseAppends runs after each confirmation, and at every tick with a confirmed clock
   */
  public ClockMonitor(
      ClusterView cluster,
      ClusterClock clock,
      Collection<? extends ClockUser> writers,
      Runnable releaseAppends) {
    this.cluster = cluster;
    this.clock = clock;
    this.writers = writers;
    this.releaseAppends = releaseAppends;
  }

  public ClusterClock getClock() {
    return clock;
  }

  /**
   * Passes a confirmed Unix time to {@code onTime}, usually during this call, unless the scope of
   * {@code target} ends first.
   *
   * @param votes a quorum's responses to requests that followed {@code sendTime}. They make a query
   *     unnecessary, unless they are slow or disagree.
   */
  public void waitForTime(
      ClockQuery.Target target,
      ClockReading sendTime,
      List<Vote<StatusResponse>> votes,
      LongConsumer onTime) {
    clock.offerSamples(
        votes.stream().map(vote -> TimeSample.fromStatus(sendTime, vote.response())).toList(),
        target.route().getQuorumSize());
    waitForTime(target, onTime);
  }

  /** The same, without earlier responses. */
  public void waitForTime(ClockQuery.Target target, LongConsumer onTime) {
    long timeMillis = clock.findConfirmedMillis();
    if (timeMillis != ClusterClock.UNCONFIRMED) {
      onTime.accept(timeMillis);
      return;
    }
    waiters.add(new Waiter(target, onTime));
    if (query == null) {
      sendRequests(target);
    }
  }

  @Override
  public void handleTick() {
    boolean isConfirmed = clock.checkLocalClocks();
    if (isConfirmed) {
      resumeUsers();
    }
    Collection<? extends ClockUser> users = selectUsers();
    if (users.isEmpty()) {
      cancelQuery();
    } else if (query != null || !isConfirmed || cluster.getTick() >= nextQueryTick) {
      // Any one partition may lack a quorum, so each tick uses another one.
      long userIndex = cluster.getLoop().getRandom().nextInt(users.size());
      sendRequests(users.stream().skip(userIndex).findFirst().orElseThrow().getClockTarget());
    }
    if (!waiters.isEmpty() && cluster.getTick() - queryStartTick > MAX_UNBLOCKED_TICKS) {
      for (Waiter waiter : List.copyOf(waiters)) {
        waiter.target.scope().recordProblem("no majority of zones has confirmed the time");
        waiter.target.scope().reportBlocked();
      }
    }
  }

  /** A suspension that stops both local clocks shows only in the loss of the connections. */
  @Override
  public void handleContinuityLoss() {
    // An event loop's first connection counts as a loss too, and must not delay the other loops.
    if (!writers.isEmpty()) {
      clock.markUnconfirmed();
      cancelQuery();
    }
  }

  /** The opens and the writers take turns, because the voters of either may be unreachable. */
  private Collection<? extends ClockUser> selectUsers() {
    return waiters.isEmpty() || (!writers.isEmpty() && cluster.getTick() % 2 == 0)
        ? writers
        : waiters;
  }

  private void sendRequests(ClockQuery.Target target) {
    if (query == null) {
      query = new ClockQuery(cluster, clock, this::handleConfirmation);
      queryStartTick = cluster.getTick();
    }
    query.sendRequests(target);
  }

  private void cancelQuery() {
    if (query != null) {
      query.finish();
      query = null;
    }
  }

  private void handleConfirmation() {
    query = null;
    Duration delay = PERIOD;
    if (clock.computeMaxErrorMillis() <= MAX_PRECISE_ERROR_MILLIS) {
      backoff.resetDelay();
    } else {
      delay = Duration.ofNanos(backoff.computeNextDelayNanos(cluster.getLoop().getRandom()));
    }
    nextQueryTick = cluster.getTick() + delay.dividedBy(NodeChannel.TICK);
    resumeUsers();
  }

  private void resumeUsers() {
    releaseAppends.run();
    for (Waiter waiter : List.copyOf(waiters)) {
      waiter.registration.close();
      if (!waiter.target.scope().isEnded()) {
        waitForTime(waiter.target, waiter.onTime);
      }
    }
  }
}
