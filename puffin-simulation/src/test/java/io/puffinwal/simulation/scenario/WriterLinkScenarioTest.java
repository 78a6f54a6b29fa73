package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Health fails for as long as a writer cannot reach a voter. */
@Tag("slow")
class WriterLinkScenarioTest extends Scenario {
  @RepeatedTest(2)
  void healthFailsUntilAWriterWithRareAppendsReconnects() {
    SimulatedWriter writer = startWriter(PlacementPolicy.AFFINITY);
    Runnable reconnect = disconnect(writer.getClient(), ZONE_C);

    verifyUnhealthyBetweenAppends(writer);
    assertThat(findHealthProblem()).contains("WRITER_DISCONNECTED", getVoter(ZONE_C).getId());

    reconnect.run();
    runMillis(10_000);
    assertThat(findHealthProblem()).isNull();
  }

  @RepeatedTest(2)
  void healthFailsUntilAnIdleWriterCrashes() {
    SimulatedWriter writer = startWriter(PlacementPolicy.HASH);
    disconnect(writer.getClient(), ZONE_C);
    runMillis(15_000);
    assertThat(findHealthProblem()).contains("WRITER_DISCONNECTED");

    killClient(writer.getClient());
    runMillis(4000);
    assertThat(findHealthProblem()).isNull();
  }

  @RepeatedTest(2)
  void healthIgnoresAClientWithoutAnOpenLog() {
    SimulatedWriter writer = startWriter(PlacementPolicy.AFFINITY);
    waitForValue(writer.deleteLog());
    disconnect(writer.getClient(), ZONE_C);
    runMillis(15_000);

    assertThat(findHealthProblem()).isNull();
  }

  @RepeatedTest(2)
  void healthFailsForAnIdleWriterThatHasLostAllConnections() {
    SimulatedClient client = startWriter(PlacementPolicy.HASH).getClient();
    expectsProgress = false;
    disconnect(client, ZONE_C);
    network.resetConnections(end -> end.getProcess() == client.getProcess());
    runMillis(15_000);

    assertThat(findHealthProblem()).contains("WRITER_DISCONNECTED");
  }

  @RepeatedTest(2)
  void healthIgnoresASuspendedWriterAfterItsClose() {
    SimulatedWriter writer = startWriter(PlacementPolicy.HASH);
    resetConnections(writer.getClient());
    commitRecords(writer, 1);
    resetConnections(writer.getClient());
    resetConnections(writer.getClient());
    writer.close();
    disconnect(writer.getClient(), ZONE_C);
    runMillis(15_000);

    assertThat(findHealthProblem()).isNull();
  }

  @RepeatedTest(2)
  void healthFailsForAnIdleWriterThatHasNeverContactedANewVoter() {
    // The next lease renewal would contact the voter.
    startCluster(
        createSettings(2)
            .withPartitionCount(1)
            .withTombstoneGenerationInterval(Duration.ofHours(1)));
    expectsProgress = false;
    SimulatedNode spare = getSpare(ZONE_C);
    SimulatedClient client =
        cluster.startClient(ZONE_A, builder -> builder.setPlacementPolicy(PlacementPolicy.HASH));
    commitRecords(waitForValue(client.openWriter(log, 0)), 1);
    runMillis(2000);
    disconnect(client, ZONE_C);
    getVoter(ZONE_C).setStartAllowed(false);
    getVoter(ZONE_C).crash();
    waitUntil(() -> getVoter(ZONE_C) == spare && getMember(ZONE_C).isVoter());
    runMillis(10_000);

    assertThat(findHealthProblem()).contains("cannot reach node " + spare.getId());
  }

  private void resetConnections(SimulatedClient client) {
    network.resetConnections(end -> end.getProcess() == client.getProcess());
    runMillis(1000);
  }

  private SimulatedWriter startWriter(PlacementPolicy policy) {
    startCluster(1);
    runMillis(4000);
    SimulatedClient client =
        cluster.startClient(ZONE_A, builder -> builder.setPlacementPolicy(policy));
    SimulatedWriter writer = waitForValue(client.openWriter(log, 0));
    commitRecords(writer, 1);
    return writer;
  }

  private void verifyUnhealthyBetweenAppends(SimulatedWriter writer) {
    commitRecords(writer, 1);
    runMillis(8000);
    for (int sample = 0; sample < 24; sample++) {
      if (sample % 8 == 0) {
        commitRecords(writer, 1);
      }
      runMillis(500);
      assertThat(findHealthProblem()).isNotNull();
    }
  }

  private @Nullable String findHealthProblem() {
    return cluster.getOperator().findHealthProblem();
  }
}
