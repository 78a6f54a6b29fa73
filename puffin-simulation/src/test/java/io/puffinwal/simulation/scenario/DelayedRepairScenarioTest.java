package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.simulation.runtime.Host;
import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-370: peers report a delayed voter like one that receives no large packet",
      withExceptions = AssertionError.class)
  void loadedZoneKeepsItsVotersDuringADelayAboveTheRequestTimeout() {
    assertVotersStay(/* clientCount= */ 3, Duration.ofSeconds(4));
  }

  private void assertVotersStay(int clientCount, Duration delay) {
    startWriters(2, clientCount, 64, PlacementPolicy.HASH);
    runMillis(5000);

    delayBulkMessagesOfZoneA(delay);

    for (int second = 1; second <= 60; second++) {
      runMillis(1000);
      assertThat(cluster.hasAllVoters()).as("hasAllVoters after %d s", second).isTrue();
    }
  }

  private void delayBulkMessagesOfZoneA(Duration delay) {
    dropMessages(
        delivery -> {
          Host sender = delivery.sender().getHost();
          boolean isDelayed =
              sender.isStorageNode()
                  && sender.zoneIndex() == ZONE_A
                  && delivery.connection().getTrafficClass() == TrafficClass.BULK;
          if (isDelayed) {
            scheduler.schedule(delay.toNanos(), delivery.captureReplay());
          }
          return isDelayed;
        });
  }
}
