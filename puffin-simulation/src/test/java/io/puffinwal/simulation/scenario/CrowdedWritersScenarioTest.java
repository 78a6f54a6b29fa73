package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.simulation.KnownIssue;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoreSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Six writer threads offer three times the disk bandwidth of two nodes per zone. All disks have the
 * same bandwidth, and no fault is active during the overload.
 */
@Tag("slow")
class CrowdedWritersScenarioTest extends AffinityScenario {
  private static final int NODES_PER_ZONE = 2;
  private static final int CLIENT_COUNT = 6;
  private static final int OVERLOAD_FACTOR = 3;
  private static final int OVERLOAD_SECONDS = 8;
  private static final int SPREADING_SECONDS = 4;
  private static final int PAYLOAD_BYTES = 16 << 10;
  private static final int MAX_PENDING_APPENDS_PER_LOG = 32;
  private static final int DISK_BYTES_PER_SECOND = 15_000_000;
  private static final int LOW_DISK_BYTES_PER_SECOND = 4_000_000;
  private static final int RESPONSE_DELAY_MILLIS = 600;
  private static final int MOVE_TIMEOUT_SECONDS = 20;

  /** Evenly placed writers commit payloads at about 94% of the disks' bandwidth. */
  private static final double MIN_GOODPUT_RATIO = 0.9 * 0.94;

  private static final int WINDOW_SECONDS = 2;

  /** Sorted runs write each retained record twice, so an even share of appends would be 0.47. */
  private static final double MIN_WINDOW_RATIO = 0.4;

  private static final StoreSettings SMALL_STORE = StoreSettings.createDefault(128 << 20);

  private Duration truncationInterval = Duration.ofSeconds(2);

  @RepeatedTest(1)
  void evenlyPlacedWritersKeepTheirGoodput() {
    startLightLoad();
    startOverload(DISK_BYTES_PER_SECOND);

    assertThat(measureGoodputRatio(OVERLOAD_SECONDS)).isGreaterThan(MIN_GOODPUT_RATIO);
  }

  @RepeatedTest(2)
  void writersReturnToIdleNodesWhoseDelayHasEnded() {
    startLightLoad();
    delayEachNodeUntilUnused();
    startOverload(DISK_BYTES_PER_SECOND);
    runMillis(SPREADING_SECONDS * 1000);

    assertThat(measureGoodputRatio(OVERLOAD_SECONDS)).isGreaterThan(MIN_GOODPUT_RATIO);
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-380: a move waits for the records in flight on the overloaded nodes",
      withExceptions = KnownIssue.Reproduced.class)
  void crowdedWritersKeepTheirGoodputWhileTheySpread() {
    startLightLoad();
    delayEachNodeUntilUnused();
    startOverload(DISK_BYTES_PER_SECOND);

    double goodputRatio = measureGoodputRatio(SPREADING_SECONDS - 1);

    KnownIssue.assertFixed(() -> assertThat(goodputRatio).isGreaterThan(MIN_GOODPUT_RATIO));
  }

  @RepeatedTest(1)
  void overloadOfAllNodesMarksNoNodeAsSlow() {
    startLightLoad();

    runOverload(LOW_DISK_BYTES_PER_SECOND);

    assertThat(countPath(RarePath.NODE_MARKED_SLOW)).isZero();
  }

  @RepeatedTest(2)
  void overloadOfOneNodePerZoneMarksNoNodeAsSlow() {
    startLightLoad();
    delayEachNodeUntilUnused();
    long previousMarkCount = countPath(RarePath.NODE_MARKED_SLOW);

    runOverload(LOW_DISK_BYTES_PER_SECOND);

    assertThat(countPath(RarePath.NODE_MARKED_SLOW)).isEqualTo(previousMarkCount);
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-490: the rewrite into sorted runs takes most of a saturated disk for seconds",
      withExceptions = KnownIssue.Reproduced.class)
  void writersWithoutTruncationKeepTheirGoodput() {
    // A single seed can miss the bug, depending on the timing of its sorting passes.
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      scheduler = new Scheduler(seed, null);
      clients.clear();
      assertGoodputWithoutTruncation(SMALL_STORE);
    }
  }

  /** A node without a memory tier sorts no records. */
  @RepeatedTest(1)
  void writersWithoutTruncationKeepTheirGoodputWithoutSortedRuns() {
    assertGoodputWithoutTruncation(SMALL_STORE.withCacheBytes(0));
  }

  private void assertGoodputWithoutTruncation(StoreSettings store) {
    truncationInterval = Duration.ofHours(1);
    startLightLoad(createSettings(NODES_PER_ZONE).withStore(store));
    runOverload(LOW_DISK_BYTES_PER_SECOND);

    List<Long> committedBytes = new ArrayList<>();
    for (int second = 0; second <= 18; second++) {
      committedBytes.add(sumCommittedBytes());
      runMillis(1000);
    }

    for (int second = WINDOW_SECONDS; second < committedBytes.size(); second++) {
      double goodputRatio =
          (double) (committedBytes.get(second) - committedBytes.get(second - WINDOW_SECONDS))
              / (WINDOW_SECONDS * NODES_PER_ZONE * LOW_DISK_BYTES_PER_SECOND);
      KnownIssue.assertFixed(() -> assertThat(goodputRatio).isGreaterThan(MIN_WINDOW_RATIO));
    }
  }

  private void startLightLoad() {
    startLightLoad(createLargeSettings(NODES_PER_ZONE));
  }

  private void startLightLoad(ClusterSettings settings) {
    expectsProgress = false;
    startCluster(settings.withPartitionCount(64));
    addWriters(CLIENT_COUNT, PlacementPolicy.AFFINITY);
    runMillis(10_000);
  }

  /** Leaves all writers on the first node of each zone, with a recorded delay of the second. */
  private void delayEachNodeUntilUnused() {
    cluster.listNodes().forEach(this::delayNodeUntilUnused);
  }

  private void delayNodeUntilUnused(SimulatedNode node) {
    AtomicLong delayMillis = new AtomicLong(RESPONSE_DELAY_MILLIS);
    delayAppendResponses(node, delayMillis::get);
    for (int second = 0; countClientsByNode().containsKey(node.getId()); second++) {
      if (second == MOVE_TIMEOUT_SECONDS) {
        // An AssertionError would count as the expected failure.
        throw new IllegalStateException(
            "A delayed node still has writers: nodeId=%s timeoutSeconds=%d"
                .formatted(node.getId(), MOVE_TIMEOUT_SECONDS));
      }
    }
    delayMillis.set(0);
  }

  /** Returns the committed payload rate under overload, divided by one zone's disk bandwidth. */
  private double measureGoodputRatio(int seconds) {
    long startBytes = sumCommittedBytes();
    runMillis(seconds * 1000L);
    return (double) (sumCommittedBytes() - startBytes)
        / seconds
        / (NODES_PER_ZONE * DISK_BYTES_PER_SECOND);
  }

  private void runOverload(int diskBytesPerSecond) {
    startOverload(diskBytesPerSecond);
    runMillis(OVERLOAD_SECONDS * 1000);
  }

  private void startOverload(int diskBytesPerSecond) {
    cluster.listNodes().forEach(node -> node.getDisk().setBytesPerSecond(diskBytesPerSecond));
    long clientBytesPerSecond =
        (long) OVERLOAD_FACTOR * NODES_PER_ZONE * diskBytesPerSecond / CLIENT_COUNT;
    Duration appendInterval = Duration.ofSeconds(PAYLOAD_BYTES).dividedBy(clientBytesPerSecond);
    clients.forEach(client -> startHeavyLoad(client, appendInterval));
  }

  /** The truncations keep the nodes from rewriting records, which would halve the goodput. */
  private void startHeavyLoad(SimulatedClient client, Duration appendInterval) {
    List<SimulatedWriter> writers = List.copyOf(client.listWriters());
    client
        .getProcess()
        .schedulePeriodically(
            appendInterval,
            () -> {
              SimulatedWriter writer = scheduler.getRandom().pickElement(writers);
              if (writer.getPendingCount() < MAX_PENDING_APPENDS_PER_LOG) {
                writer.appendRecord(PAYLOAD_BYTES);
              }
            });
    client
        .getProcess()
        .schedulePeriodically(
            truncationInterval,
            () -> writers.forEach(writer -> writer.truncateLog(writer.getCommittedEndSequence())));
  }

  private long sumCommittedBytes() {
    return clients.stream().mapToLong(client -> client.getMetrics().committedPayloadBytes()).sum();
  }
}
