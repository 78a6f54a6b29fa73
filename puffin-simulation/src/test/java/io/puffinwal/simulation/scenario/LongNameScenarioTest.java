package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.Limits;
import io.puffinwal.simulation.workload.SimulatedClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

class LongNameScenarioTest extends ConsumerScenario {
  private static final int LOG_COUNT = 20;

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-465: the replica limit does not count the length of a log's name",
      withExceptions = AssertionError.class)
  void longNamesUseMoreOfTheReplicaLimit() {
    startCluster(createLargeSettings(1).withMaxReplicaCount(200));
    SimulatedClient client = startClient();

    double shortNameRatio = createLogs(client, 16);
    double longNameRatio = createLogs(client, Limits.MAX_NAME_BYTES);

    assertThat(longNameRatio).as("long names").isGreaterThan(1.1 * shortNameRatio);
  }

  /** Returns the fraction of a node's replica limit that the new logs use. */
  private double createLogs(SimulatedClient client, int nameBytes) {
    double startRatio = getVoter(ZONE_A).getGauges().replicaLimitUsedRatio();
    for (int index = 0; index < LOG_COUNT; index++) {
      String name = "x".repeat(nameBytes - 2) + "%02d".formatted(index);
      commitRecords(waitForValue(client.openWriter(cluster.getOracle().getLog(name), 0)), 1);
    }
    runMillis(1000);
    return getVoter(ZONE_A).getGauges().replicaLimitUsedRatio() - startRatio;
  }
}
