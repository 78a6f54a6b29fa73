package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.workload.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** While zone C is down, a voter of zone A drops the packets of a writer, but not of its peers. */
@Tag("slow")
class UnreachableVoterScenarioTest extends AffinityScenario {
  private SimulatedClient client;

  @RepeatedTest(SEED_COUNT)
  void appendsCommitThroughTheOtherNodeOfTheZone() {
    disconnectVoterDuringZoneOutage();

    List<AppendHistory> appends = appendToEachLog();
    runMillis(30_000);

    assertThat(appends).allMatch(AppendHistory::isAcknowledged);
  }

  @RepeatedTest(2)
  void newLogCommits() {
    disconnectVoterDuringZoneOutage();

    commitRecords(waitForValue(client.openWriter(log, 0)), 1);
  }

  @RepeatedTest(2)
  void appendsCommitAfterTheVoterCrashes() {
    SimulatedNode voter = disconnectVoterDuringZoneOutage();
    List<AppendHistory> appends = appendToEachLog();

    voter.setStartAllowed(false);
    voter.crash();

    waitUntil(() -> appends.stream().allMatch(AppendHistory::isAcknowledged));
  }

  /** Returns the voter, 10 s after the disconnection. */
  private SimulatedNode disconnectVoterDuringZoneOutage() {
    startWriters(2, 1, 64, PlacementPolicy.AFFINITY);
    client = clients.getFirst();
    cluster.listZoneNodes(getVoter(ZONE_C)).forEach(SimulatedNode::losePower);
    runMillis(10_000);
    SimulatedNode voter =
        countClientsByNode().keySet().stream()
            .map(cluster::getNode)
            .filter(node -> node.getHost().zoneIndex() == ZONE_A)
            .findAny()
            .orElseThrow();
    Host clientHost = client.getProcess().getHost();
    network.addPartition(
        (source, destination) -> source.equals(clientHost) && destination.equals(voter.getHost()));
    runMillis(10_000);
    return voter;
  }

  private List<AppendHistory> appendToEachLog() {
    return client.listWriters().stream().map(writer -> sendRecords(writer, 1).getFirst()).toList();
  }
}
