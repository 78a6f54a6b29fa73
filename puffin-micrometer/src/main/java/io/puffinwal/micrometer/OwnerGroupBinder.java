package io.puffinwal.micrometer;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.puffinwal.ownership.GroupMetrics;
import io.puffinwal.ownership.OwnerGroup;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Exports a member's {@link GroupMetrics} as the meters {@code puffin.group.*}, with the tag {@code
 * group}. They refer to the member weakly. It needs the artifact {@code puffin-ownership}.
 * Thread-safe.
 */
public final class OwnerGroupBinder implements MeterBinder {
  private static final String PREFIX = "puffin.group.";

  private static final Map<String, ToDoubleFunction<GroupMetrics>> GAUGES =
      Map.of(
          "members", GroupMetrics::memberCount,
          "logs", GroupMetrics::logCount,
          "logs.unserved", GroupMetrics::unservedLogCount,
          "logs.served", GroupMetrics::servedLogCount,
          "logs.standby", GroupMetrics::standbyLogCount,
          "coordinator.silence.seconds", metrics -> metrics.coordinatorSilence().toMillis() / 1e3);

  private static final Map<String, ToDoubleFunction<GroupMetrics>> COUNTERS =
      Map.of(
          "takeovers", metrics -> (double) metrics.takeoverCount(),
          "failures", metrics -> (double) metrics.failureCount(),
          "snapshots", metrics -> (double) metrics.snapshotCount(),
          "snapshot.failures", metrics -> (double) metrics.snapshotFailureCount());

  private final OwnerGroup<?> group;

  /** Creates a binder for this process's member of {@code group}. */
  public OwnerGroupBinder(OwnerGroup<?> group) {
    this.group = group;
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    GAUGES.forEach(
        (name, getter) ->
            Gauge.builder(PREFIX + name, group, source -> getter.applyAsDouble(source.getMetrics()))
                .tag("group", group.getName())
                .register(registry));
    COUNTERS.forEach(
        (name, getter) ->
            FunctionCounter.builder(
                    PREFIX + name, group, source -> getter.applyAsDouble(source.getMetrics()))
                .tag("group", group.getName())
                .register(registry));
  }
}
