package io.puffinwal.micrometer;

import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tag;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.puffinwal.client.AppendLatencyBucket;
import io.puffinwal.client.AppendStage;
import io.puffinwal.client.ClientMetrics;
import io.puffinwal.client.LoopStallMetrics;
import io.puffinwal.client.PuffinClient;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Exports a client's counters and append latency as the meters {@code puffin.client.*}. The meters
 * read the client when the registry is scraped, so an append executes no code of this class. They
 * refer to the client weakly. Thread-safe.
 *
 * <pre>{@code
 * new PuffinMeterBinder(client).bindTo(registry);
 * }</pre>
 */
public final class PuffinMeterBinder implements MeterBinder {
  private static final String PREFIX = "puffin.client.";

  private static final Map<String, ToLongFunction<ClientMetrics>> COUNTERS =
      Map.ofEntries(
          Map.entry("appends.committed", ClientMetrics::committedAppendCount),
          Map.entry("appends.rejected", ClientMetrics::rejectedAppendCount),
          Map.entry("appends.unknown", ClientMetrics::unknownAppendCount),
          Map.entry("appends.backpressure", ClientMetrics::backpressureCount),
          Map.entry("committed.bytes", ClientMetrics::committedPayloadBytes),
          Map.entry("retransmissions", ClientMetrics::retransmissionCount),
          Map.entry("writers.opened", ClientMetrics::openedWriterCount),
          Map.entry("writers.fenced", ClientMetrics::fencedWriterCount),
          Map.entry("rolls", ClientMetrics::rollCount),
          Map.entry("records.read", ClientMetrics::readRecordCount),
          Map.entry("checksum.failures", ClientMetrics::checksumFailureCount));

  private static final Map<String, ToLongFunction<ClientMetrics>> GAUGES =
      Map.of(
          "writers.active",
          ClientMetrics::activeWriterCount,
          "pending.bytes",
          ClientMetrics::pendingBytes);

  private final PuffinClient client;
  private final Tags tags;

  /** Creates a binder whose meters have no additional tags. */
  public PuffinMeterBinder(PuffinClient client) {
    this(client, Tags.empty());
  }

  /** Creates a binder that adds {@code tags}, which must differ between one registry's clients. */
  public PuffinMeterBinder(PuffinClient client, Iterable<Tag> tags) {
    this.client = client;
    this.tags = Tags.of(tags);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    COUNTERS.forEach(
        (name, getter) ->
            FunctionCounter.builder(
                    PREFIX + name,
                    client,
                    source -> (double) getter.applyAsLong(source.getMetrics()))
                .tags(tags)
                .register(registry));
    GAUGES.forEach(
        (name, getter) ->
            Gauge.builder(
                    PREFIX + name,
                    client,
                    source -> (double) getter.applyAsLong(source.getMetrics()))
                .tags(tags)
                .register(registry));
    Gauge.builder(PREFIX + "read.window.bytes", client, PuffinClient::getReadWindowBytes)
        .tags(tags)
        .register(registry);
    LatencySnapshot snapshot = new LatencySnapshot(registry.config().clock());
    createTimer(
            "append.latency",
            snapshot,
            bucket ->
                bucket.totalMicrosByStage().values().stream().mapToLong(Long::longValue).sum())
        .register(registry);
    for (AppendStage stage : AppendStage.values()) {
      createTimer(
              "append.stage",
              snapshot,
              bucket -> bucket.totalMicrosByStage().getOrDefault(stage, 0L))
          .tag("stage", stage.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
    for (AppendLatencyBucket bucket : client.getAppendLatencyBuckets()) {
      createBucketCounter(snapshot, bucket.maxLatencyMicros()).register(registry);
    }
    registerStallTimers(registry, client, tags, ConcurrentHashMap.newKeySet());
  }

  /**
   * Registers a timer for each cause that is not in {@code knownCauses}. Micrometer has no callback
   * for a scrape, so reading any of these timers registers those of new causes.
   */
  private static void registerStallTimers(
      MeterRegistry registry, PuffinClient client, Tags tags, Set<String> knownCauses) {
    for (LoopStallMetrics stalls : client.getLoopStalls()) {
      String cause = stalls.cause();
      if (knownCauses.add(cause)) {
        FunctionTimer.builder(
                PREFIX + "loop.stalls",
                client,
                source -> {
                  registerStallTimers(registry, source, tags, knownCauses);
                  return sumStalls(source, cause, LoopStallMetrics::stallCount);
                },
                source -> (double) sumStalls(source, cause, LoopStallMetrics::totalMicros),
                TimeUnit.MICROSECONDS)
            .tags(tags)
            .tag("cause", cause)
            .register(registry);
      }
    }
  }

  private static long sumStalls(
      PuffinClient client, String cause, ToLongFunction<LoopStallMetrics> getValue) {
    return client.getLoopStalls().stream()
        .filter(stalls -> stalls.cause().equals(cause))
        .mapToLong(getValue)
        .sum();
  }

  private FunctionTimer.Builder<PuffinClient> createTimer(
      String name, LatencySnapshot snapshot, ToLongFunction<AppendLatencyBucket> getTotalMicros) {
    return FunctionTimer.builder(
            PREFIX + name,
            client,
            source -> snapshot.sumBuckets(source, AppendLatencyBucket::appendCount),
            source -> (double) snapshot.sumBuckets(source, getTotalMicros),
            TimeUnit.MICROSECONDS)
        .tags(tags);
  }

  /** Micrometer's own histograms accept only single samples, so each bucket is a counter. */
  private FunctionCounter.Builder<PuffinClient> createBucketCounter(
      LatencySnapshot snapshot, long boundMicros) {
    ToLongFunction<AppendLatencyBucket> getCount =
        bucket -> bucket.maxLatencyMicros() <= boundMicros ? bucket.appendCount() : 0;
    String boundSeconds =
        boundMicros == Long.MAX_VALUE
            ? "+Inf"
            : BigDecimal.valueOf(boundMicros, 6).stripTrailingZeros().toPlainString();
    return FunctionCounter.builder(
            PREFIX + "append.latency.histogram",
            client,
            source -> (double) snapshot.sumBuckets(source, getCount))
        .description("Committed appends with a latency of at most le seconds")
        .tags(tags)
        .tag("le", boundSeconds);
  }

  /**
   * Gives the meters of one scrape the same histogram. Otherwise the appends that commit between
   * the reads of two cumulative buckets would appear to be slow.
   */
  private static final class LatencySnapshot {
    private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Clock clock;
    private List<AppendLatencyBucket> buckets = List.of();
    private long refreshNanos;

    LatencySnapshot(Clock clock) {
      this.clock = clock;
    }

    synchronized long sumBuckets(
        PuffinClient client, ToLongFunction<AppendLatencyBucket> getValue) {
      long nowNanos = clock.monotonicTime();
      if (buckets.isEmpty() || nowNanos - refreshNanos >= MAX_AGE_NANOS) {
        buckets = client.getAppendLatencyBuckets();
        refreshNanos = nowNanos;
      }
      return buckets.stream().mapToLong(getValue).sum();
    }
  }
}
