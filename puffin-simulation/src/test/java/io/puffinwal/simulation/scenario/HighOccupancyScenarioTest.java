package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/**
 * Six writers retain records that take 75% of two nodes per zone. As during compaction, each node's
 * acknowledgements are a few milliseconds late at random times.
 */
@Tag("slow")
class HighOccupancyScenarioTest extends OccupancyScenario {
  private static final int RETENTION_SECONDS = 30;

  @BeforeEach
  void fillNodes() {
    fillNodes(6, 3350, RETENTION_SECONDS);
    assertThat(cluster.listNodes()).allMatch(node -> getLivePercent(node) >= 70);
    cluster.listNodes().forEach(this::startDelayBursts);
  }

  @RepeatedTest(2)
  void nothingMovesWithoutAFault() {
    long rollCount = countRolls();

    runMillis(60_000);

    assertThat(countRolls()).isEqualTo(rollCount);
  }

  @RepeatedTest(2)
  void zoneOutageAndReturnRefuseAndMoveNothing() {
    long rollCount = countRolls();
    List<SimulatedNode> zoneNodes = List.of(getVoter(ZONE_B), getSpare(ZONE_B));

    zoneNodes.forEach(SimulatedNode::crash);
    runMillis(40_000);
    zoneNodes.forEach(SimulatedNode::start);
    runMillis(40_000);

    assertThat(countPath(RarePath.APPEND_STORAGE_FULL)).isZero();
    assertThat(countRolls()).isEqualTo(rollCount);
  }

  /** A fourth writer would fill the other node of its zone. */
  @RepeatedTest(2)
  void slowNodeDuringAZoneOutageRefusesNothing() {
    isolateZone(ZONE_B);

    delayAppendResponses(getVoter(ZONE_C), () -> 20);
    runMillis(40_000);

    assertThat(countPath(RarePath.APPEND_STORAGE_FULL)).isZero();
  }

  /** One writer's acknowledgements are lost, which makes it the fourth one of the other node. */
  @RepeatedTest(2)
  void writersLeaveANodeThatFillsDuringAZoneOutage() {
    isolateZone(ZONE_B);
    runMillis(2000);
    long rollCount = countRolls();
    String nodeId =
        observeNodesByClient().get(clients.getFirst().getProcess().getHost().name()).stream()
            .filter(id -> cluster.getNode(id).getHost().zoneIndex() == ZONE_C)
            .findFirst()
            .orElseThrow();

    dropMessages(
        matchReceiver(clients.getFirst())
            .and(delivery -> delivery.message() instanceof FrameAck)
            .and(delivery -> delivery.sender().getHost().name().equals(nodeId)));
    runMillis(40_000);

    assertThat(countRolls()).isGreaterThan(rollCount);
    assertThat(countPath(RarePath.APPEND_STORAGE_FULL)).isZero();
  }

  /** The zone's other node cannot hold everything, so it fills, and the other zones must not. */
  @RepeatedTest(2)
  void nodeReplacementRefusesNothing() {
    SimulatedNode node = getVoter(ZONE_A);

    node.crash();
    runMillis(15_000);
    node.wipeDisk();
    node.start();
    runMillis(80_000);

    assertThat(countPath(RarePath.APPEND_STORAGE_FULL)).isZero();
    assertThat(cluster.getOperator().findHealthProblem()).isNull();
  }

  /**
   * With the other node of its zone down, a node has space for 85 of 150 parts of the records. A
   * second zone's outage makes it necessary for each commit, so it then admits about that share.
   */
  @RepeatedTest(1)
  void fullSubstituteThrottlesAppendsOnlyWhileAnotherZoneIsDown() {
    SimulatedNode node = getVoter(ZONE_A);
    SimulatedNode substitute = getSpare(ZONE_A);
    List<SimulatedNode> zoneNodes = List.of(getVoter(ZONE_B), getSpare(ZONE_B));

    node.crash();
    long normalCount = countCommitsInRetentionPeriod();
    assertThat(getLivePercent(substitute)).isGreaterThan(80);
    assertThat(countPath(RarePath.APPEND_STORAGE_FULL)).isZero();

    zoneNodes.forEach(SimulatedNode::crash);
    assertThat(countCommitsInRetentionPeriod()).isGreaterThan(normalCount * 2 / 5);

    zoneNodes.forEach(SimulatedNode::start);
    runMillis(10_000);
    long refusalCount = countPath(RarePath.APPEND_STORAGE_FULL);
    node.start();
    runMillis(60_000);

    assertThat(countPath(RarePath.APPEND_STORAGE_FULL)).isEqualTo(refusalCount);
    assertThat(cluster.getOperator().findHealthProblem()).isNull();
  }

  private long countCommitsInRetentionPeriod() {
    long startCount = countCommits();
    runMillis(RETENTION_SECONDS * 1000);
    return countCommits() - startCount;
  }

  private long countCommits() {
    return clients.stream()
        .flatMap(client -> client.listWriters().stream())
        .mapToLong(SimulatedWriter::getCommittedEndSequence)
        .sum();
  }

  private void startDelayBursts(SimulatedNode node) {
    AtomicLong delayMillis = new AtomicLong();
    delayAppendResponses(node, delayMillis::get);
    clients
        .getFirst()
        .getProcess()
        .schedulePeriodically(
            Duration.ofMillis(300),
            () -> delayMillis.set(scheduler.getRandom().drawChance(0.2) ? 7 : 0));
  }
}
