package io.puffinwal.micrometer;

import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.PuffinClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Exports a consumer's lag, summed over its logs, as the gauges {@code puffin.consumer.*}. A scrape
 * starts a query of those logs and reports the last completed one, so it never blocks. The gauges
 * are NaN before the first result and after a failed query. Thread-safe.
 */
public final class ConsumerLagBinder implements MeterBinder {
  private static final long MIN_QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Map<String, ToLongFunction<ConsumerCursor>> GAUGES =
      Map.of(
          "puffin.consumer.lag.records", ConsumerCursor::getLagRecordCount,
          "puffin.consumer.held.records", ConsumerCursor::getHeldRecordCount);

  private final PuffinClient client;
  private final String consumerName;

  // Guarded by this.
  private @Nullable CompletableFuture<?> query;
  private long queryStartNanos;

  private volatile @Nullable List<ConsumerCursor> cursors;

  /** The consumer need not run in this process, or at all. */
  public ConsumerLagBinder(PuffinClient client, String consumerName) {
    this.client = client;
    this.consumerName = consumerName;
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Clock clock = registry.config().clock();
    startQueryIfDue(clock);
    GAUGES.forEach(
        (name, getCount) ->
            Gauge.builder(name, () -> sumCursors(clock, getCount))
                .tag("consumer", consumerName)
                .register(registry));
  }

  private double sumCursors(Clock clock, ToLongFunction<ConsumerCursor> getCount) {
    startQueryIfDue(clock);
    List<ConsumerCursor> latest = cursors;
    return latest == null ? Double.NaN : (double) latest.stream().mapToLong(getCount).sum();
  }

  private synchronized void startQueryIfDue(Clock clock) {
    long nowNanos = clock.monotonicTime();
    if (query == null
        || (query.isDone() && nowNanos - queryStartNanos >= MIN_QUERY_INTERVAL_NANOS)) {
      queryStartNanos = nowNanos;
      query =
          client
              .listConsumerCursors(consumerName)
              .whenComplete((result, failure) -> cursors = result);
    }
  }
}
