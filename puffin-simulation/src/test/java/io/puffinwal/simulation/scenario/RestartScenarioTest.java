package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.NetworkProfile;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** How soon restarted nodes restore the quorums that other faults have broken (R21). */
@Tag("slow")
class RestartScenarioTest extends Scenario {
  private static final int ZONE_D = 3;
  private static final int ZONE_E = 4;
  private static final int PARTITION_COUNT = 1024;
  private static final int SAMPLE_INTERVAL_MILLIS = 10;

  /** A process serves this long after its predecessor was killed. */
  private static final Duration JVM_START_DURATION = Duration.ofMillis(3200);

  /** The part of the warm-up that remains when the process serves. */
  private static final Duration WARM_UP_DURATION = Duration.ofSeconds(1);

  /** A join takes 125 ms, as it did on loaded machines (journal/restart-quorum.md). */
  private static final NetworkProfile SLOW_JOIN_NETWORK =
      new NetworkProfile(62_000_000, 100_000, 1 << 20, 0, 0, 0, 0, 0, 0);

  private final List<SimulatedNode> unreachableNodes = new ArrayList<>();

  /** The longest measured outage, including the time spent waiting for a required source. */
  private long longestTotalOutageMillis;

  /** The faults and the placement are those of the run that journal/restart-quorum.md analyzes. */
  @RepeatedTest(SEED_COUNT)
  void partitionsRegainTheirQuorumBetweenOverlappingFaults() {
    startLargeCluster(2);
    schedulePause(0, 3100, "c0");
    schedulePause(4000, 3600, "a1");
    scheduleRestart(8400, "c0");
    scheduleRestart(10_800, "a0");
    scheduleIsolation(11_300, 3800, ZONE_B);
    scheduleRestart(16_600, "b0");
    schedulePause(17_100, 3000, "c1");
    scheduleRestart(21_800, "c1");
    scheduleRestart(23_400, "a0");
    scheduleRestart(23_900, "b1");
    scheduleIsolation(24_700, 4000, ZONE_B);

    assertThat(measureLongestOutage(Duration.ofSeconds(40))).isLessThan(Duration.ofSeconds(6));
    // From the crash of c1 until zone b returns, 6.9 s pass. The joins get 2 s more.
    assertThat(longestTotalOutageMillis).isLessThan(8900);
  }

  @RepeatedTest(SEED_COUNT)
  void twoRestartedZonesRestoreEveryQuorumDuringTheirWarmUp() {
    startLargeCluster(1);

    scheduleRestart(0, "b0");
    scheduleRestart(0, "c0");

    assertThat(measureLongestOutage(Duration.ofSeconds(10)))
        .isLessThan(JVM_START_DURATION.plus(WARM_UP_DURATION));
  }

  @RepeatedTest(1)
  void partitionsWithoutQuorumAreJoinedFirst() {
    startLargeCluster(2);
    moveVoters(partition -> "a0");
    moveVoters(partition -> partition < 960 ? "b0" : "b1");

    cluster.getNode("a0").crash();
    cluster.getNode("a0").start();
    // b1 is a source but cannot join, so its partitions have no quorum until a0 joins them.
    dropMessages(
        matchType(MessageType.JOIN_READ)
            .and(delivery -> delivery.sender().getHost().equals(cluster.getNode("b1").getHost())));
    cluster.getNode("b1").crash();
    cluster.getNode("b1").start();

    assertThat(measureLongestOutage(Duration.ofSeconds(10))).isLessThan(Duration.ofSeconds(2));
  }

  @RepeatedTest(SEED_COUNT)
  void nodeThatNoQuorumNeedsServesJoinsButVotesOnlyAfterItsWarmUp() {
    startCluster(1);
    SimulatedNode node = getVoter(ZONE_A);
    node.crash();

    node.startWithWarmUp(Duration.ofSeconds(10));
    runMillis(9000);

    assertThat(node.getGauges()).isNotNull();
    assertThat(getMember(ZONE_A).isVoter()).isFalse();
    assertThat(node.isReady()).isFalse();
    waitUntil(cluster::hasAllVoters);
  }

  @RepeatedTest(SEED_COUNT)
  void joinThatWaitsForARefusingSourceReadsTheOtherSourceOnce() {
    startCluster(1);
    getVoter(ZONE_A).crash();
    getVoter(ZONE_C).crash();
    HeldMessages reads =
        recordMessages(matchType(MessageType.JOIN_READ).and(matchReceiverZones(ZONE_B)));

    getVoter(ZONE_A).start();
    runMillis(5000);
    assertThat(getVoter(ZONE_A).isReady()).isFalse();

    assertThat(reads.getCount()).isEqualTo(1);
    getVoter(ZONE_C).start();
    waitUntil(getVoter(ZONE_A)::isReady);
  }

  @RepeatedTest(1)
  void joinsWhoseSourcesStallDoNotDelayTheOthers() {
    startLargeCluster(2);
    moveVoters(partition -> "a0");
    moveVoters(partition -> partition < 768 ? "b0" : "b1");
    moveVoters(partition -> partition < 768 ? "c0" : "c1");
    cluster.getNode("a0").crash();
    cluster.getNode("a0").start();
    runMillis(300);

    schedulePause(0, 5000, "b0");
    schedulePause(0, 5000, "c0");
    Duration joinDuration =
        measureDuration(
            () ->
                waitUntil(
                    () ->
                        cluster.getState().getMembership(PARTITION_COUNT - 1).countVoters() == 3));

    assertThat(joinDuration).isLessThan(Duration.ofMillis(2500));
  }

  /** The requests to the two silent zones time out at different times, so one is always pending. */
  @RepeatedTest(SEED_COUNT)
  void joinRetriesAFailedTailReadWhileTwoOfFiveZonesAreSilent() {
    startCluster(createSettings(1).withZoneCount(5));
    suspendRepair();
    SimulatedWriter writer = openWriter();
    disconnect(writer.getClient(), ZONE_A, ZONE_C, ZONE_D, ZONE_E);
    sendRecords(writer, 1);
    runMillis(20);
    killClient(writer.getClient());
    // Without the metadata store, no barrier takes zone D out of the commit set.
    Runnable endOutage = cluster.getMetadata().addOutage(host -> true);
    isolateZone(ZONE_D);
    runMillis(3500);
    endOutage.run();
    isolateZone(ZONE_E);

    cluster.moveVoter(0, getVoter(ZONE_A));
    failNextRead();

    assertThat(measureDuration(() -> waitUntil(() -> getMember(ZONE_A).isVoter())))
        .isLessThan(Duration.ofSeconds(5));
  }

  /** Waits for the response to a read, and delivers a retryable failure instead. */
  private void failNextRead() {
    Failure failure = Failure.ofUnavailable("injected read failure");
    List<Runnable> replays = new ArrayList<>();
    Runnable stopDropping =
        dropMessages(
            matchType(MessageType.RECORDS)
                .and(delivery -> replays.add(delivery.captureReplay(failure))));
    waitUntil(() -> !replays.isEmpty());
    stopDropping.run();
    replays.forEach(Runnable::run);
  }

  private void startLargeCluster(int nodesPerZone) {
    startCluster(
        createSettings(nodesPerZone)
            .withPartitionCount(PARTITION_COUNT)
            .withNetwork(SLOW_JOIN_NETWORK));
  }

  /** Assigns the partitions in one zone. The controller's balancing moves few of them back. */
  private void moveVoters(IntFunction<String> getNodeId) {
    cluster.changeState(
        state -> {
          List<Membership> partitions = new ArrayList<>(state.partitions());
          for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            String nodeId = getNodeId.apply(partition);
            int zoneIndex = state.getZoneIndex(nodeId);
            if (!partitions.get(partition).members().get(zoneIndex).nodeId().equals(nodeId)) {
              partitions.set(partition, partitions.get(partition).removeVoter(zoneIndex, nodeId));
            }
          }
          return state.withPartitions(partitions);
        });
    waitUntil(cluster::hasAllVoters);
  }

  private void scheduleRestart(long delayMillis, String nodeId) {
    SimulatedNode node = cluster.getNode(nodeId);
    scheduleTask(delayMillis, node::crash);
    scheduleTask(
        delayMillis + JVM_START_DURATION.toMillis(), () -> node.startWithWarmUp(WARM_UP_DURATION));
  }

  private void schedulePause(long delayMillis, long durationMillis, String nodeId) {
    SimulatedNode node = cluster.getNode(nodeId);
    scheduleTask(
        delayMillis,
        () -> {
          node.getProcess().pause();
          unreachableNodes.add(node);
          scheduleTask(
              durationMillis,
              () -> {
                node.getProcess().resume();
                unreachableNodes.remove(node);
              });
        });
  }

  private void scheduleIsolation(long delayMillis, long durationMillis, int zoneIndex) {
    Predicate<Host> isInZone = host -> host.zoneIndex() == zoneIndex;
    List<SimulatedNode> nodes =
        cluster.listNodes().stream().filter(node -> isInZone.test(node.getHost())).toList();
    scheduleTask(
        delayMillis,
        () -> {
          scheduleTask(durationMillis, isolateZone(zoneIndex));
          scheduleTask(durationMillis, cluster.getMetadata().addOutage(isInZone));
          unreachableNodes.addAll(nodes);
          scheduleTask(durationMillis, () -> unreachableNodes.removeAll(nodes));
        });
  }

  private void scheduleTask(long delayMillis, Runnable task) {
    scheduler.schedule(Duration.ofMillis(delayMillis).toNanos(), task);
  }

  /**
   * Runs for {@code duration} and returns the longest time that a partition had no quorum. Time in
   * which R21 requires a paused or isolated node does not count; time in which a node starts does.
   */
  private Duration measureLongestOutage(Duration duration) {
    long[] outageMillis = new long[PARTITION_COUNT];
    long[] totalOutageMillis = new long[PARTITION_COUNT];
    long longestMillis = 0;
    for (long millis = 0; millis < duration.toMillis(); millis += SAMPLE_INTERVAL_MILLIS) {
      runMillis(SAMPLE_INTERVAL_MILLIS);
      List<String> servingIds =
          cluster.listNodes().stream()
              .filter(node -> node.getGauges() != null && !unreachableNodes.contains(node))
              .map(SimulatedNode::getId)
              .toList();
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        Membership membership = cluster.getState().getMembership(partition);
        long voterCount =
            membership.members().stream()
                .filter(member -> member.isVoter() && servingIds.contains(member.nodeId()))
                .count();
        boolean isJoinPermitted =
            unreachableNodes.isEmpty()
                || membership.hasSufficientSources(
                    nodeId -> !unreachableNodes.contains(cluster.getNode(nodeId)));
        outageMillis[partition] =
            voterCount >= membership.getQuorumSize()
                ? 0
                : outageMillis[partition] + (isJoinPermitted ? SAMPLE_INTERVAL_MILLIS : 0);
        totalOutageMillis[partition] =
            voterCount >= membership.getQuorumSize()
                ? 0
                : totalOutageMillis[partition] + SAMPLE_INTERVAL_MILLIS;
        longestTotalOutageMillis = Math.max(longestTotalOutageMillis, totalOutageMillis[partition]);
        longestMillis = Math.max(longestMillis, outageMillis[partition]);
      }
    }
    return Duration.ofMillis(longestMillis);
  }
}
