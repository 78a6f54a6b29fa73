package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** R29: a client bounds its concurrent recoveries, because each needs several KiB of heap. */
@Tag("slow")
class MassRecoveryScenarioTest extends Scenario {
  private static final int LOG_COUNT = 4000;
  private static final int MAX_RECOVERY_COUNT = 2500;

  private final Set<QuorumLogId> reservedIds = new HashSet<>();
  private final Set<QuorumLogId> recoveredIds = new HashSet<>();
  private SimulatedClient client;
  private List<SimulatedWriter> writers;
  private int peakRecoveryCount;

  @BeforeEach
  void openWriters() {
    startCluster(createLargeSettings(1));
    client = startClient();
    writers =
        openAll(
            client,
            IntStream.range(0, LOG_COUNT)
                .mapToObj(index -> cluster.getOracle().getLog("log" + index))
                .toList());
    runMillis(500);
    dropMessages(matchSender(client).and(this::recordRecovery));
    // The tests wait for every append. The final check would open all logs again.
    expectsProgress = false;
  }

  @RepeatedTest(1)
  void boundsRecoveriesAfterAConnectionReset() {
    waitForRecoveries(resetConnectionsAndAppend());
  }

  @RepeatedTest(1)
  void boundsRecoveriesThatStartWithoutAQuorum() {
    Runnable reconnect = disconnect(client, ZONE_B, ZONE_C);
    List<AppendHistory> appends = resetConnectionsAndAppend();
    runMillis(10_000);
    reconnect.run();

    waitForRecoveries(appends);
  }

  @RepeatedTest(1)
  void recoveriesThatCannotReadTheirTailsDoNotDelayAnOpen() {
    Runnable allowResponses = dropMessages(matchReceiver(client));
    writers.forEach(writer -> sendRecords(writer, 1));
    runMillis(100);
    dropMessages(matchSender(client).and(matchType(MessageType.READ)));
    network.resetConnections(end -> end.getProcess() == client.getProcess());
    allowResponses.run();
    runMillis(2000);

    Operation<SimulatedWriter> open = client.openWriter(log, 0);

    assertThat(scheduler.runUntil(open::isDone, NodePool.PEER_REQUEST_TIMEOUT.multipliedBy(2)))
        .isTrue();
    assertThat(open.getFailure()).isNull();
  }

  private List<AppendHistory> resetConnectionsAndAppend() {
    network.resetConnections(end -> end.getProcess() == client.getProcess());
    runMillis(2000);
    return writers.stream().map(writer -> sendRecords(writer, 1).getFirst()).toList();
  }

  private void waitForRecoveries(List<AppendHistory> appends) {
    appends.forEach(append -> waitUntil(append::isAcknowledged));
    assertThat(recoveredIds).hasSize(LOG_COUNT);
    assertThat(peakRecoveryCount).isLessThan(MAX_RECOVERY_COUNT);
  }

  /** Counts a recovery from its reservation to its entry. Returns false, so nothing is dropped. */
  private boolean recordRecovery(Delivery delivery) {
    if (delivery.message() instanceof Seal seal && seal.reservedEnd() != 0) {
      reservedIds.add(seal.id());
    } else if (delivery.message() instanceof Append append && append.id().isMetadataLog()) {
      recoveredIds.add(append.id());
    }
    peakRecoveryCount = Math.max(peakRecoveryCount, reservedIds.size() - recoveredIds.size());
    return false;
  }
}
