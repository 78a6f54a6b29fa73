package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.Installations;
import io.puffinwal.simulation.cluster.NodeOverrides;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void healthFailsForAWriterThatDeclaresNothing() {
    SimulatedWriter writer = startLegacyWriter();
    Runnable reconnect = disconnect(writer.getClient(), ZONE_C);

    verifyUnhealthyBetweenAppends(writer);

    reconnect.run();
    runMillis(10_000);
    assertThat(findHealthProblem()).isNull();
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "Nodes detect a writer of 0.3.0 only at its first append or lease renewal",
      withExceptions = AssertionError.class)
  void healthFailsBeforeTheFirstAppendOfAWriterThatDeclaresNothing() {
    startLegacyCluster(createSettings(1).withTombstoneGenerationInterval(Duration.ofSeconds(30)));
    expectsProgress = false;
    runMillis(4000);
    SimulatedClient client = startClient();
    disconnect(client, ZONE_C);
    waitForValue(client.openWriter(log, 0));
    runMillis(15_000);

    assertThat(findHealthProblem()).contains("WRITER_DISCONNECTED");
  }

  @RepeatedTest(2)
  void healthFailsForAWriterThatDeclaresNothingAndSharesItsHost() {
    verifyDisconnectedOnSharedHost(startLegacyWriter().getClient());
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "A connection without a writer id counts for every writer of 0.3.0 on its host",
      withExceptions = AssertionError.class)
  void healthFailsForAWriterThatDeclaresNothingBesideAConnectionWithoutAWriterId() {
    SimulatedClient earlierClient = startLegacyWriter().getClient();
    resetConnections(earlierClient);

    verifyDisconnectedOnSharedHost(earlierClient);
  }

  @RepeatedTest(2)
  void healthPassesAfterARestartBesideWritersThatDeclareNothingAndShareAHost() {
    SimulatedClient earlierClient = startLegacyWriter().getClient();
    SimulatedClient client =
        cluster.startClientOnHost(earlierClient.getProcess().getHost(), _ -> {});
    commitRecords(waitForValue(client.openWriter(cluster.getOracle().getLog("second"), 0)), 1);

    getVoter(ZONE_C).crash();
    getVoter(ZONE_C).start();
    runMillis(10_000);

    for (int sample = 0; sample < 50; sample++) {
      assertThat(findHealthProblem()).isNull();
      runMillis(1000);
    }
  }

  @RepeatedTest(2)
  void healthFailsForAnIdleWriterThatDeclaresNothingUntilItCloses() {
    SimulatedWriter writer = startLegacyWriter();
    runMillis(50_000);
    assertThat(findHealthProblem()).isNull();

    disconnect(writer.getClient(), ZONE_C);
    runMillis(10_000);
    assertThat(findHealthProblem()).contains("WRITER_DISCONNECTED", getVoter(ZONE_C).getId());

    writer.close();
    runMillis(50_000);
    assertThat(findHealthProblem()).isNull();
  }

  @RepeatedTest(2)
  void healthPassesAfterARestartBesideAnIdleWriterThatDeclaresNothing() {
    startLegacyWriter();

    getVoter(ZONE_C).crash();
    getVoter(ZONE_C).start();
    runMillis(10_000);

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

  private void verifyDisconnectedOnSharedHost(SimulatedClient earlierClient) {
    expectsProgress = false;
    SimulatedClient client =
        cluster.startClientOnHost(earlierClient.getProcess().getHost(), _ -> {});
    dropMessages(matchSender(client).and(matchReceiverZones(ZONE_C)));
    commitRecords(waitForValue(client.openWriter(cluster.getOracle().getLog("second"), 0)), 1);
    runMillis(45_000);

    assertThat(findHealthProblem()).contains("WRITER_DISCONNECTED");
  }

  private void resetConnections(SimulatedClient client) {
    network.resetConnections(end -> end.getProcess() == client.getProcess());
    runMillis(1000);
  }

  private SimulatedWriter startWriter(PlacementPolicy policy) {
    startCluster(1);
    return startWriterInRunningCluster(policy);
  }

  private SimulatedWriter startLegacyWriter() {
    startLegacyCluster(createSettings(1));
    return startWriterInRunningCluster(PlacementPolicy.AFFINITY);
  }

  /** Like those of 0.3.0, its clients support no later feature level and declare no failed link. */
  private void startLegacyCluster(ClusterSettings settings) {
    cluster =
        new SimulatedCluster(
            scheduler,
            settings,
            NodeOverrides.NONE,
            new Installations(new RandomSource(0), 1, Duration.ZERO));
    network = cluster.getNetwork();
    log = cluster.getOracle().getLog("ledger");
    waitUntil(cluster::hasAllVoters);
    // A client's first requests also precede its identification.
    dropMessages(matchType(MessageType.DECLARE_LOAD).or(matchType(MessageType.IDENTIFY_CLIENT)));
  }

  private SimulatedWriter startWriterInRunningCluster(PlacementPolicy policy) {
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
