package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoreSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

class FullVolumeScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void nodesWithFewLogsCreateAnotherAlthoughTheirReserveIsExhausted() {
    startCluster(createSettings(1).withStore(StoreSettings.createDefault(256 << 10)));
    SimulatedWriter fillingWriter = exhaustReserve();

    SimulatedWriter writer = openWriter();

    waitForValue(fillingWriter.truncateLog(2));
    commitRecords(writer, 10);
  }

  @RepeatedTest(SEED_COUNT)
  void takeoverRepeatsItsMarkerUntilAFullVolumeHasSpace() {
    startCluster(createSettings(1).withStore(StoreSettings.createDefault(256 << 10)));
    SimulatedWriter writer = openWriter();
    Runnable resumeRepair = suspendRepair();
    Runnable resumeRelays = dropMessages(matchType(MessageType.RELAY));
    var _ = disconnect(writer.getClient(), 1, 2);
    writer.appendRecord(1000);
    SimulatedWriter fillingWriter = exhaustReserve();
    killClient(writer.getClient());
    var disk = getVoter(1).getDisk();
    disk.setVolumeBytes(0);
    waitUntil(() -> getVoter(1).getStore().isVolumeExhausted());
    Runnable reconnectZone = isolateZone(2);
    scheduler.schedule(Duration.ofSeconds(3).toNanos(), () -> disk.setVolumeBytes(1L << 40));

    SimulatedWriter successor = openWriter();

    assertThat(successor.getSettledEndSequence()).isEqualTo(1);
    List.of(resumeRepair, resumeRelays, reconnectZone).forEach(Runnable::run);
    waitForValue(fillingWriter.truncateLog(2));
    commitRecords(successor, 10);
  }

  private SimulatedWriter exhaustReserve() {
    SimulatedWriter writer =
        openAll(startClient(), List.of(cluster.getOracle().getLog("filler"))).getFirst();
    while (!getVoter(1).getStore().isReserveExhausted()) {
      writer.appendRecord(110_000);
      runMillis(100);
    }
    return writer;
  }
}
