package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/**
 * Both nodes of zone A answer the controller at once, but every message that they send on a BULK
 * connection is delayed. Requests between nodes time out after 3 s.
 */
@Tag("slow")
class DelayedRepairScenarioTest extends AffinityScenario {
  @RepeatedTest(SEED_COUNT)
  void idleZoneKeepsItsVotersDuringADelayBelowTheRequestTimeout() {
    assertVotersStay(/* clientCount= */ 0, Duration.ofMillis(1500));
  }

  @RepeatedTest(2)
  void loadedZoneKeepsItsVotersDuringADelayBelowTheRequestTimeout() {
    assertVotersStay(/* clientCount= */ 3, Duration.ofMillis(2500));
  }

  @RepeatedTest(2)
  void loadedZoneKeepsItsVotersDuringADelayAboveTheRequestTimeout() {
    assertVotersStay(/* clientCount= */ 3, Duration.ofSeconds(4));
  }

  private void assertVotersStay(int clientCount, Duration delay) {
    startWriters(2, clientCount, 64, PlacementPolicy.HASH);
    runMillis(5000);

    delayBulkMessages(ZONE_A, delay);

    for (int second = 1; second <= 60; second++) {
      runMillis(1000);
      assertThat(cluster.hasAllVoters()).as("hasAllVoters after %d s", second).isTrue();
    }
  }
}
