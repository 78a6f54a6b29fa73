package io.puffinwal.micrometer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.MockClock;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.simple.SimpleConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.puffinwal.client.AppendLatencyBucket;
import io.puffinwal.client.AppendStage;
import io.puffinwal.client.ClientMetrics;
import io.puffinwal.client.LoopStallMetrics;
import io.puffinwal.client.PuffinClient;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** bin/test-release tests the binder with a real client and the Prometheus registry. */
class PuffinMeterBinderTest {
  private final MockClock clock = new MockClock();
  private final SimpleMeterRegistry registry = new SimpleMeterRegistry(SimpleConfig.DEFAULT, clock);
  private List<AppendLatencyBucket> buckets = createBuckets(5);
  private List<LoopStallMetrics> stalls = List.of(new LoopStallMetrics("off_cpu", 0, 0));
  private final PuffinClient client =
      (PuffinClient)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {PuffinClient.class},
              (proxy, method, arguments) ->
                  switch (method.getName()) {
                    case "getMetrics" ->
                        new ClientMetrics(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13);
                    case "getLoopStalls" -> stalls;
                    case "getReadWindowBytes" -> 4096;
                    default -> buckets;
                  });

  @BeforeEach
  void bindClient() {
    new PuffinMeterBinder(client, Tags.of("client", "ledger")).bindTo(registry);
  }

  @Test
  void exportsEveryComponentOfClientMetrics() {
    Stream<String> names =
        Stream.of(
            "appends.committed",
            "committed.bytes",
            "appends.rejected",
            "appends.unknown",
            "appends.backpressure",
            "retransmissions",
            "writers.opened",
            "writers.fenced",
            "rolls",
            "records.read",
            "checksum.failures",
            "writers.active",
            "pending.bytes");

    assertThat(names.map(name -> registry.get("puffin.client." + name).meter()))
        .hasSameSizeAs(ClientMetrics.class.getRecordComponents())
        .map(meter -> (int) meter.measure().iterator().next().getValue())
        .containsExactly(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13);
  }

  @Test
  void exportsTheReadWindow() {
    assertThat(registry.get("puffin.client.read.window.bytes").gauge().value()).isEqualTo(4096);
  }

  @Test
  void addsTagsToEveryMeter() {
    assertThat(registry.getMeters())
        .map(meter -> meter.getId().getTag("client"))
        .containsOnly("ledger");
  }

  @Test
  void sumsLatencyOverBuckets() {
    var total = registry.get("puffin.client.append.latency").functionTimer();
    var disk = registry.get("puffin.client.append.stage").tag("stage", "disk").functionTimer();

    assertThat(total.count()).isEqualTo(8);
    assertThat(total.totalTime(MICROSECONDS)).isCloseTo(360, within(0.001));
    assertThat(disk.totalTime(MICROSECONDS)).isCloseTo(300, within(0.001));
  }

  @Test
  void readsCumulativeBucketsOfOneScrapeFromOneSnapshot() {
    assertThat(getBucketCount("0.00025")).isEqualTo(5);
    buckets = createBuckets(105);
    assertThat(getBucketCount("0.001")).isEqualTo(7);
    assertThat(getBucketCount("+Inf")).isEqualTo(8);

    clock.addSeconds(1);
    assertThat(getBucketCount("+Inf")).isEqualTo(108);
  }

  @Test
  void registersTimerOfNewStallCauseDuringScrape() {
    stalls =
        List.of(
            new LoopStallMetrics("frame_ack", 2, 30_000), new LoopStallMetrics("off_cpu", 1, 0));

    assertThat(getStallTimer("off_cpu").count()).isOne();
    assertThat(getStallTimer("frame_ack").count()).isEqualTo(2);
    assertThat(getStallTimer("frame_ack").totalTime(MICROSECONDS)).isCloseTo(30_000, within(0.001));
  }

  private FunctionTimer getStallTimer(String cause) {
    return registry.get("puffin.client.loop.stalls").tag("cause", cause).functionTimer();
  }

  private double getBucketCount(String bound) {
    return registry
        .get("puffin.client.append.latency.histogram")
        .tag("le", bound)
        .functionCounter()
        .count();
  }

  private static List<AppendLatencyBucket> createBuckets(long fastAppendCount) {
    Map<AppendStage, Long> totalMicros = Map.of(AppendStage.DISK, 100L, AppendStage.NETWORK, 20L);
    return List.of(
        new AppendLatencyBucket(250, fastAppendCount, totalMicros),
        new AppendLatencyBucket(1000, 2, totalMicros),
        new AppendLatencyBucket(Long.MAX_VALUE, 1, totalMicros));
  }
}
