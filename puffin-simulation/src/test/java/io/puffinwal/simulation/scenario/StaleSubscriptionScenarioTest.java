package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.server.replica.ReplicaLimit;
import io.puffinwal.simulation.KnownIssue;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tails in zone A subscribe to its node, which misses records that the other zones commit. */
@Tag("slow")
class StaleSubscriptionScenarioTest extends DirectClientScenario {
  private static final int LOG_COUNT = 10;
  private static final int SMALL_HEAP_REPLICA_COUNT = 40;

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-477: a node treats a replica that it has no heap for as an idle log",
      withExceptions = KnownIssue.Reproduced.class)
  void tailsLeaveANodeWithoutHeapForTheirReplicas() {
    startClusterWithSmallHeapInZoneA();
    appendToLogs(connectClient(), SMALL_HEAP_REPLICA_COUNT, 8);

    assertTailsReceiveLaterRecords(connectClientInZone(ZONE_B), () -> {});
  }

  @RepeatedTest(1)
  void tailsReceiveRecordsFromANodeWithHeapForTheirReplicas() {
    startClusterWithSmallHeapInZoneA();

    assertTailsReceiveLaterRecords(connectClientInZone(ZONE_B), () -> {});
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-478: IsolationMonitor checks only outgoing connections",
      withExceptions = KnownIssue.Reproduced.class)
  void tailsLeaveANodeThatPeersCannotConnectTo() {
    assertTailsLeaveIsolatedNode(/* blocksOutgoingConnections= */ false);
  }

  @RepeatedTest(1)
  void tailsLeaveANodeThatIsIsolatedInBothDirections() {
    assertTailsLeaveIsolatedNode(/* blocksOutgoingConnections= */ true);
  }

  private void startClusterWithSmallHeapInZoneA() {
    startCluster(createLargeSettings(1));
    SimulatedNode node = getVoter(ZONE_A);
    node.setMaxReplicaCount(SMALL_HEAP_REPLICA_COUNT);
    node.setMaxReplicaBytes(
        3L * SMALL_HEAP_REPLICA_COUNT / 2 * ReplicaLimit.HEAP_BYTES_PER_REPLICA);
    node.crash();
    node.start();
    runMillis(5000);
    waitUntil(cluster::hasAllVoters);
  }

  /** Without the metadata store, the controller cannot remove the node. */
  private void assertTailsLeaveIsolatedNode(boolean blocksOutgoingConnections) {
    startCluster(createLargeSettings(1));
    Host nodeHost = getVoter(ZONE_A).getHost();
    Predicate<Delivery> isBlocked =
        delivery ->
            delivery.receiver().getHost().equals(nodeHost)
                && delivery.sender().getHost().zoneIndex() != ZONE_A
                && (blocksOutgoingConnections || delivery.connection().isIncoming());

    assertTailsReceiveLaterRecords(
        connectClientInZone(ZONE_B),
        () -> {
          cluster.getMetadata().addOutage(_ -> true);
          dropMessages(isBlocked);
        });
  }

  private PuffinClient connectClientInZone(int zoneIndex) {
    SimulatedProcess process = cluster.startClient(zoneIndex, _ -> {}).getProcess();
    String zone = cluster.getState().getNode(getMember(zoneIndex).nodeId()).zone();
    return connectClient(
        process, network.createEndpoint(process), builder -> builder.setZone(zone));
  }

  private void assertTailsReceiveLaterRecords(PuffinClient writerClient, Runnable injectFault) {
    PuffinClient readerClient = connectClientInZone(ZONE_A);
    List<LogWriter> writers = new ArrayList<>();
    List<SequenceSubscriber> tails = new ArrayList<>();
    for (int index = 0; index < LOG_COUNT; index++) {
      writers.add(waitForResult(writerClient.openWriter("tailed/" + index)));
      waitForResult(writers.getLast().appendRecord(new byte[8]));
      tails.add(new SequenceSubscriber());
      readerClient.openReader("tailed/" + index).tailRecords(0).subscribe(tails.getLast());
    }
    runMillis(5000);
    assertThat(tails).allSatisfy(tail -> assertThat(tail.sequences).containsExactly(0L));
    injectFault.run();
    runMillis(5000);

    writers.forEach(writer -> waitForResult(writer.appendRecord(new byte[8])));
    runMillis(30_000);

    KnownIssue.assertFixed(
        () ->
            assertThat(tails)
                .allSatisfy(tail -> assertThat(tail.sequences).containsExactly(0L, 1L)));
  }
}
