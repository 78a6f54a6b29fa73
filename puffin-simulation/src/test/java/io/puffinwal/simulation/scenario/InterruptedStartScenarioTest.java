package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.disk.MemoryDisk;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** The batch of a failed write is absent at one start, and readable at the next. */
class InterruptedStartScenarioTest extends Scenario {
  private SimulatedNode node;
  private AppendHistory append;
  private Map<String, byte[]> filesWithBatch;

  @BeforeEach
  void startWithoutFailedBatch() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 2);
    runMillis(3000);
    suspendRepair();
    disconnect(writer.getClient(), ZONE_B, ZONE_C);
    node = getVoter(ZONE_A);
    Map<String, byte[]> filesWithoutBatch = copyJournalFiles();
    node.failNextWrite();
    append = sendRecords(writer, 1).getFirst();
    waitUntil(() -> !node.isUp());
    killClient(writer.getClient());
    filesWithBatch = copyJournalFiles();
    restoreFiles(filesWithoutBatch);
    node.start();
    assertThat(storesRecord(node, append)).isFalse();
  }

  @RepeatedTest(SEED_COUNT)
  void recoversBatchIfThePreviousStartWasNotDurable() {
    node.failNextWrite();
    waitUntil(() -> !node.isUp() || node.getServedVersion() >= 0);
    assertThat(node.isUp()).isFalse();
    restoreFiles(filesWithBatch);

    node.start();

    assertThat(storesRecord(node, append)).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void ignoresBatchIfThePreviousStartHasServed() {
    waitUntil(() -> node.getServedVersion() >= 0);
    node.crash();
    restoreFiles(filesWithBatch);

    node.start();

    assertThat(storesRecord(node, append)).isFalse();
  }

  private Map<String, byte[]> copyJournalFiles() {
    MemoryDisk disk = node.getDisk();
    return disk.listFiles().stream()
        .filter(name -> name.startsWith("journal-"))
        .collect(Collectors.toMap(name -> name, name -> disk.getContent(name).clone()));
  }

  private void restoreFiles(Map<String, byte[]> contentsByName) {
    node.getDiskCondition().markLatentDamage();
    contentsByName.forEach(node.getDisk()::replaceFile);
  }
}
