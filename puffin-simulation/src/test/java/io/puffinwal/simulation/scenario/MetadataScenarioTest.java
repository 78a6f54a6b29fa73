package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Host;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;

/** A metadata store that loses its data (R23). */
class MetadataScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void rebuildExceedsAnEarlierRebuildThatNoReachedNodeHolds() {
    startCluster(1);
    commitRecords(openWriter(), 3);
    cluster.getMetadata().addOutage(Host::isStorageNode);
    long firstVersion = eraseAndRebuildMetadata();

    assertThat(eraseAndRebuildMetadata()).isGreaterThan(firstVersion);
  }

  private long eraseAndRebuildMetadata() {
    long rebuildCount = countPath(RarePath.METADATA_REBUILT);
    cluster.restoreMetadata(Map.of());
    waitUntil(() -> countPath(RarePath.METADATA_REBUILT) > rebuildCount);
    return cluster.getOracle().getRebuiltVersion();
  }
}
