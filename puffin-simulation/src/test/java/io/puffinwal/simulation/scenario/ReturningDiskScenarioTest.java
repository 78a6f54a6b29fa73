package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.storage.disk.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** A former member is released while it runs on an empty disk, and then gets its real one back. */
@Tag("slow")
class ReturningDiskScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void realDiskKeepsAndServesTheRecordsThatItsSuccessorLacks() {
    startCluster(2);
    AppendHistory append = commitRecords(openWriter(), 10).getFirst();
    runMillis(3000);
    SimulatedNode former = getVoter(ZONE_A);
    SimulatedNode successor = getSpare(ZONE_A);
    Runnable resumeReads = dropMessages(matchType(MessageType.READ));
    cluster.moveVoter(0, successor);
    waitUntil(() -> listFormerNodeIds().contains(former.getId()));
    former.losePower();
    MemoryDisk.Snapshot realDisk = former.getDisk().createSnapshot();
    former.wipeDisk();
    former.start();
    waitUntil(() -> listFormerNodeIds().isEmpty());

    former.rollBackDisk(realDisk);
    former.start();
    runMillis(5000);

    assertThat(storesRecord(former, append)).isTrue();
    dropMessages(matchType(MessageType.READ).and(matchReceiverZones(ZONE_B, ZONE_C)));
    resumeReads.run();
    waitUntil(() -> storesRecord(successor, append) && findReplica(former, append) == null);
  }

  private List<String> listFormerNodeIds() {
    return cluster.getState().getMembership(0).formerNodeIds();
  }
}
