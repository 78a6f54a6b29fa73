package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.server.session.SessionLimits;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedConnection;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/**
 * Joins of zone A while its link to zone B drops large packets, and passes handshakes and pings.
 */
@Tag("slow")
class MtuFaultScenarioTest extends Scenario {
  private static final int MTU_BYTES = 1500;

  /** The join takes longer than the 30 s for which stalls are retained. */
  @RepeatedTest(2)
  void joinOfManyRangesCompletes() {
    startCluster(
        createLargeSettings(1).withSessionLimits(SessionLimits.EMBEDDED.withMaxJoinBytes(512)));
    openLogs(400);
    network.setSendDelay(getVoter(ZONE_C).getHost(), Duration.ofMillis(20));
    dropLargePackets(/* reportsBackoff= */ false);

    rejoinZoneA();
  }

  @RepeatedTest(SEED_COUNT)
  void joinCompletesAlthoughEachReadOfALargeTailResetsItsConnection() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 1);
    suspendRepair();
    dropLargePackets(/* reportsBackoff= */ true);
    disconnect(writer.getClient(), ZONE_A, ZONE_C);
    AppendHistory uncommitted = writer.appendRecord(2 * MTU_BYTES);
    waitUntil(() -> storesRecord(getVoter(ZONE_B), uncommitted));
    killClient(writer.getClient());

    assertThat(measureDuration(this::rejoinZoneA)).isLessThan(Duration.ofSeconds(15));

    assertThat(storesRecord(getVoter(ZONE_A), uncommitted)).isTrue();
  }

  private void openLogs(int logCount) {
    openAll(
            startClient(),
            IntStream.range(0, logCount)
                .mapToObj(index -> cluster.getOracle().getLog("shard-" + index))
                .toList())
        .forEach(writer -> commitRecords(writer, 1));
  }

  /**
   * A connection delivers nothing from its first large frame on. Its channel replaces it after 0.7
   * s if {@code reportsBackoff}, and otherwise after 5 s.
   */
  private void dropLargePackets(boolean reportsBackoff) {
    Set<Host> hosts = Set.of(getVoter(ZONE_A).getHost(), getVoter(ZONE_B).getHost());
    Set<SimulatedConnection> stalledConnections = new HashSet<>();
    dropMessages(
        delivery -> {
          SimulatedConnection connection = delivery.connection();
          if (delivery.frameBytes() > MTU_BYTES
              && hosts.contains(delivery.sender().getHost())
              && hosts.contains(delivery.receiver().getHost())
              && stalledConnections.add(connection)
              && reportsBackoff) {
            connection.startRetransmissionBackoff();
          }
          return stalledConnections.contains(connection);
        });
  }

  private void rejoinZoneA() {
    SimulatedNode node = getVoter(ZONE_A);
    node.crash();
    node.start();
    waitUntil(() -> node.isReady() && cluster.hasAllVoters());
  }
}
