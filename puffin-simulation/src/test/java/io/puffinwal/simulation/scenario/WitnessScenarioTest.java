package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.SimulatedConnection;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** R29: which confirmed connections a writer pings for a new one. It has at least twelve. */
class WitnessScenarioTest extends Scenario {
  private SimulatedClient client;
  private List<SimulatedWriter> writers;

  @BeforeEach
  void openWriters() {
    expectsProgress = false;
    startCluster(createSettings(3).withPartitionCount(16));
    client = startClient();
    writers =
        openAll(
            client,
            IntStream.range(0, 32)
                .mapToObj(index -> cluster.getOracle().getLog("ledger" + index))
                .toList());
    commitRecords(writers.getFirst(), 1);
  }

  @RepeatedTest(SEED_COUNT)
  void newConnectionCostsSixPings() {
    HeldMessages pings = recordMessages(matchWitnessPings());

    resetOneAppendConnection();
    runMillis(500);

    assertThat(pings.getCount()).isEqualTo(6);
  }

  @RepeatedTest(SEED_COUNT)
  void seventhWitnessConfirmsAConnectionIfTheFirstSixAreSilent() {
    Set<SimulatedConnection> silentConnections = new LinkedHashSet<>();
    HeldMessages pings = recordMessages(matchWitnessPings());
    dropMessages(
        matchWitnessPings()
            .and(
                delivery ->
                    silentConnections.size() < 6 && silentConnections.add(delivery.connection())));

    resetOneAppendConnection();
    runMillis(500);
    assertThat(pings.getCount()).isGreaterThan(6);
    // The first six pings time out.
    runMillis(6000);
    commitRecords(writers.getFirst(), 1);

    assertThat(countPath(RarePath.END_RESERVED_BY_CLIENT)).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void writerRecoversIfEveryWitnessIsSilent() {
    dropMessages(matchWitnessPings());

    resetOneAppendConnection();
    runMillis(6000);
    network.heal();
    commitRecords(writers.getFirst(), 1);

    assertThat(countPath(RarePath.END_RESERVED_BY_CLIENT)).isPositive();
  }

  private void resetOneAppendConnection() {
    Set<SimulatedConnection> selected = new LinkedHashSet<>();
    network.resetConnections(
        connection ->
            connection.getProcess() == client.getProcess()
                && connection.getTrafficClass() == TrafficClass.APPEND
                && selected.isEmpty()
                && selected.add(connection));
  }

  /** The pings of a channel's own liveness check have request id 0. */
  private Predicate<Delivery> matchWitnessPings() {
    return matchSender(client)
        .and(matchType(MessageType.PING))
        .and(delivery -> delivery.requestId() != 0);
  }
}
