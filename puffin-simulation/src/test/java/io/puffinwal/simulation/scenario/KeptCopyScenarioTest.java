package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** A node that an operator has given up returns, and copies its disk before it rejoins (R22). */
class KeptCopyScenarioTest extends Scenario {
  private static final int RECORD_COUNT = 3;

  @RepeatedTest(SEED_COUNT)
  void stoppedNodeCopiesItsDiskOnce() {
    startCluster(1);
    AppendHistory append = commitRecords(openWriter(), RECORD_COUNT).getFirst();
    runMillis(1000);
    SimulatedNode missing = getVoter(ZONE_B);
    missing.losePower();
    giveUpZoneB();

    missing.start();

    waitUntil(missing::isReady);
    assertThat(storesRecord(missing, append)).isTrue();
    missing.crash();
    missing.start();
    waitUntil(missing::isReady);
    assertThat(missing.listKeptCopies()).hasSize(1);
    assertThat(getVoter(ZONE_A).listKeptCopies()).isEmpty();
    assertThat(replayLog()).isEqualTo(RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void runningNodeRestartsToCopyItsDisk() {
    startCluster(1);
    commitRecords(openWriter(), RECORD_COUNT);
    runMillis(1000);
    SimulatedNode missing = getVoter(ZONE_B);
    missing.getProcess().pause();
    giveUpZoneB();

    missing.getProcess().resume();

    waitUntil(() -> getMember(ZONE_B).isVoter());
    assertThat(missing.listKeptCopies()).hasSize(1);
    assertThat(replayLog()).isEqualTo(RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void recordsThatOnlyTheGivenUpNodeStoresReturnToTheCluster() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    Runnable resumeBackfill = dropMessages(matchType(MessageType.READ));
    disconnect(writer.getClient(), ZONE_C);
    AppendHistory append = commitRecords(writer, RECORD_COUNT).getFirst();
    runMillis(1000);
    killClient(writer.getClient());
    getVoter(ZONE_A).wipeDisk();
    getVoter(ZONE_A).start();
    runMillis(3000);
    waitUntil(cluster::hasAllVoters);
    SimulatedNode missing = getVoter(ZONE_B);
    assertThat(cluster.listNodes())
        .filteredOn(node -> storesRecord(node, append))
        .containsExactly(missing);
    missing.losePower();
    giveUpZoneB();
    resumeBackfill.run();

    missing.start();

    waitUntil(missing::isReady);
    waitUntil(() -> cluster.listNodes().stream().allMatch(node -> storesRecord(node, append)));
    assertThat(replayLog()).isEqualTo(RECORD_COUNT);
  }

  /** Restarts zone A before a barrier can exclude zone B, and ends the resulting wait. */
  private void giveUpZoneB() {
    getVoter(ZONE_A).losePower();
    getVoter(ZONE_A).start();
    runMillis(3000);
    AdminClient admin = cluster.getOperator().createAdminClient();
    admin.trustDisks(
        new TrustDisks(List.of("a0"), List.of("b0"), List.of(), false), _ -> {}, _ -> {});
    waitUntil(() -> getMember(ZONE_B).isLost());
    admin.close();
  }
}
