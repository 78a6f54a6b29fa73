package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Equal writers on nodes with limited ingress. Each writer has one hot log, which builds a backlog
 * if a commit takes more than 21 ms, like a log with 3,000 records/s and 64 appends in flight.
 */
abstract class SaturatedVoterScenario extends DirectClientScenario {
  private static final Duration APPEND_INTERVAL = Duration.ofMillis(4);
  private static final int HOT_RECORDS_PER_INTERVAL = 3;
  private static final int MAX_IN_FLIGHT_APPENDS = 16;
  private static final int COLD_LOG_COUNT = 8;
  private static final byte[] HOT_PAYLOAD = new byte[8];
  private static final byte[] COLD_PAYLOAD = new byte[200];
  private static final Duration CPU_PERIOD = Duration.ofMillis(100);

  private final List<PuffinClient> clients = new ArrayList<>();
  private final Map<Host, Set<SimulatedProcess>> writersByHost = new HashMap<>();
  private final Map<Host, Long> appendBytesByHost = new HashMap<>();
  private LongStream.Builder latencyNanos = LongStream.builder();
  private final Map<LogWriter, LongStream.Builder> latencyNanosByHotWriter = new HashMap<>();
  private long writerBytesPerSecond;

  /**
   * Starts writers in zones B and C, lets them balance, and isolates zone A until the returned task
   * runs.
   */
  Runnable startWritersAndIsolateZone(int nodesPerZone, int clientCount) {
    startWriters(nodesPerZone, clientCount);
    Runnable healZone = isolateZone(ZONE_A);
    runMillis(2000);
    return healZone;
  }

  /** Starts writers in zones B and C, and lets them balance. */
  void startWriters(int nodesPerZone, int clientCount) {
    startCluster(
        createLargeSettings(nodesPerZone).withPartitionCount(7 * nodesPerZone * nodesPerZone));
    network.addObserver(
        new SimulatedNetwork.Observer() {
          @Override
          public void observeDelivery(Delivery delivery) {
            recordDelivery(delivery);
          }
        });
    List<Runnable> starts = IntStream.range(0, clientCount).mapToObj(this::openLogs).toList();
    runMillis(20_000);
    starts.forEach(Runnable::run);
    runMillis(2000);
    measureP99Millis(1000);
    writerBytesPerSecond =
        listNodes(ZONE_C).stream()
                .mapToLong(node -> appendBytesByHost.getOrDefault(node.getHost(), 0L))
                .sum()
            / clientCount;
  }

  /** Returns a task that starts the new client's load. */
  private Runnable openLogs(int clientIndex) {
    SimulatedProcess process = cluster.startClient(ZONE_B + clientIndex % 2, _ -> {}).getProcess();
    PuffinClient client =
        connectClient(
            process,
            network.createEndpoint(process),
            builder ->
                builder
                    .setMaxInFlightAppendsPerLog(MAX_IN_FLIGHT_APPENDS)
                    .setMaxPendingAppendsPerLog(100_000));
    clients.add(client);
    LogWriter hotWriter = waitForResult(client.openWriter("hot/" + clientIndex));
    List<LogWriter> coldWriters =
        IntStream.range(0, COLD_LOG_COUNT)
            .mapToObj(index -> client.openWriter("cold/%d/%d".formatted(clientIndex, index)))
            .toList()
            .stream()
            .map(this::waitForResult)
            .toList();
    Runnable appendRecords =
        () -> {
          appendRecord(scheduler.getRandom().pickElement(coldWriters), COLD_PAYLOAD);
          for (int count = 0; count < HOT_RECORDS_PER_INTERVAL; count++) {
            appendRecord(hotWriter, HOT_PAYLOAD);
          }
        };
    return () ->
        process.schedule(
            process.getRandom().nextLong(APPEND_INTERVAL.toNanos()),
            () -> process.schedulePeriodically(APPEND_INTERVAL, appendRecords));
  }

  private void appendRecord(LogWriter writer, byte[] payload) {
    long startNanos = scheduler.getNowNanos();
    writer.appendRecord(
        payload,
        0,
        payload.length,
        (_, failure) -> {
          long nanos = failure == null ? scheduler.getNowNanos() - startNanos : Long.MAX_VALUE;
          latencyNanos.add(nanos);
          if (payload.length == HOT_PAYLOAD.length) {
            latencyNanosByHotWriter.computeIfAbsent(writer, _ -> LongStream.builder()).add(nanos);
          }
        });
  }

  private void recordDelivery(Delivery delivery) {
    Host host = delivery.receiver().getHost();
    if (delivery.connection().getTrafficClass().isAppend()) {
      appendBytesByHost.merge(host, (long) delivery.frameBytes(), Long::sum);
    }
    if (delivery.getProtocolType() == MessageType.APPEND && delivery.isSegmentRequest()) {
      writersByHost.computeIfAbsent(host, _ -> new HashSet<>()).add(delivery.sender());
    }
  }

  /**
   * Pauses the node for 30 ms of every 300 ms. The node reports that as a queue delay, but the
   * controller does not mark it as slow.
   */
  void starveNode(SimulatedNode node) {
    node.getProcess().pause();
    scheduler.schedule(Duration.ofMillis(30).toNanos(), node.getProcess()::resume);
    scheduler.schedule(Duration.ofMillis(300).toNanos(), () -> starveNode(node));
  }

  /** Makes every event loop report {@code percent} of a core at any load. It delays no event. */
  void setLoopUtilization(int percent) {
    for (SimulatedNode node : cluster.listNodes()) {
      node.getProcess()
          .schedulePeriodically(
              CPU_PERIOD,
              () -> node.getProcess().addCpuNanos(CPU_PERIOD.toNanos() * percent / 100));
    }
  }

  /** Limits the node's ingress to the load of {@code writerCount} writers. */
  void limitIngress(SimulatedNode node, double writerCount) {
    network.limitAppendIngress(node.getHost(), (long) (writerCount * writerBytesPerSecond));
  }

  /** Runs for {@code millis}, and returns the p99 of the appends that complete meanwhile. */
  long measureP99Millis(long millis) {
    latencyNanos = LongStream.builder();
    latencyNanosByHotWriter.clear();
    writersByHost.clear();
    appendBytesByHost.clear();
    runMillis(millis);
    long[] sortedNanos = latencyNanos.build().sorted().toArray();
    latencyNanos = LongStream.builder();
    assertThat(sortedNanos).isNotEmpty().doesNotContain(Long.MAX_VALUE);
    return Duration.ofNanos(sortedNanos[sortedNanos.length * 99 / 100]).toMillis();
  }

  /** Runs for {@code millis}, and returns the greatest of the hot logs' median latencies. */
  long measureWorstMedianMillis(long millis) {
    measureP99Millis(millis);
    assertThat(latencyNanosByHotWriter).as("hot logs with a commit").hasSameSizeAs(clients);
    long worstNanos =
        latencyNanosByHotWriter.values().stream()
            .map(builder -> builder.build().sorted().toArray())
            .mapToLong(sortedNanos -> sortedNanos[sortedNanos.length / 2])
            .max()
            .orElseThrow();
    latencyNanosByHotWriter.clear();
    return Duration.ofNanos(worstNanos).toMillis();
  }

  /** Returns the number of writers that used the node during the last measurement. */
  int countWriters(SimulatedNode node) {
    return writersByHost.getOrDefault(node.getHost(), Set.of()).size();
  }

  SimulatedNode findBusiestNode(int zoneIndex) {
    measureP99Millis(100);
    return listNodes(zoneIndex).stream()
        .max(Comparator.comparingInt(this::countWriters))
        .orElseThrow();
  }

  List<SimulatedNode> listNodes(int zoneIndex) {
    return cluster.listNodes().stream()
        .filter(node -> node.getHost().zoneIndex() == zoneIndex)
        .toList();
  }

  /** Returns the number of rolls, divided by the number of logs per writer. */
  long countWriterMoves() {
    return clients.stream().mapToLong(client -> client.getMetrics().rollCount()).sum()
        / (COLD_LOG_COUNT + 1);
  }
}
