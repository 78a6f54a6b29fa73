package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.ClusterTime;
import io.puffinwal.client.internal.clock.ClockMonitor;
import io.puffinwal.client.internal.clock.ClockQuery;
import io.puffinwal.client.internal.clock.ClusterClock;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import java.util.List;
import java.util.function.Consumer;

/** R28: bounds of the true time, for a consumer that reports changes. Not thread-safe. */
final class ConsumerClock implements ClockMonitor.ClockUser {
  private final ClusterView cluster;
  private final ClusterClock clock;
  private final Scope scope;
  private final LogName consumerName;
  private final ClockMonitor monitor;

  /** Keeps {@code clock} confirmed until {@code scope} ends. */
  ConsumerClock(ClusterView cluster, ClusterClock clock, Scope scope, String consumerName) {
    this.cluster = cluster;
    this.clock = clock;
    this.scope = scope;
    this.consumerName = LogName.of(consumerName);
    monitor = new ClockMonitor(cluster, clock, List.of(this), () -> {});
    cluster.addWatcher(monitor);
    scope.addEndListener(() -> cluster.removeWatcher(monitor));
  }

  /** Any partition's voters can state the time. The log is used only at feature level 5. */
  @Override
  public ClockQuery.Target getClockTarget() {
    QuorumLogId id = cluster.getState().getMetadataLogId(consumerName);
    int partition = (int) (cluster.getTick() % cluster.getState().partitions().size());
    return new ClockQuery.Target(scope, id, cluster.getControlRoute(partition));
  }

  /** Returns a time that has passed, or {@link ClusterClock#UNCONFIRMED}. */
  long findEarliestMillis() {
    long timeMillis = clock.findConfirmedMillis();
    return timeMillis == ClusterClock.UNCONFIRMED
        ? timeMillis
        : timeMillis - clock.computeMaxErrorMillis();
  }

  /** Returns a time that has not passed, or {@link ClusterClock#UNCONFIRMED}. */
  long findLatestMillis() {
    long timeMillis = clock.findConfirmedMillis();
    return timeMillis == ClusterClock.UNCONFIRMED
        ? timeMillis
        : timeMillis + clock.computeMaxErrorMillis();
  }

  /**
   * Passes a confirmed time to {@code onTime}, usually during this call, unless the scope ends
   * first.
   */
  void waitForTime(Consumer<ClusterTime> onTime) {
    monitor.waitForTime(
        getClockTarget(),
        timeMillis -> onTime.accept(new ClusterTime(timeMillis, clock.computeMaxErrorMillis())));
  }
}
