package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.OutcomeExpiredException;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** P4: the outcomes of a truncated epoch expire after a day, whatever any one clock shows. */
class OutcomeExpiryScenarioTest extends Scenario {
  private final List<AppendHistory> appends = new ArrayList<>();
  private SimulatedClient client;

  @BeforeEach
  void createClient() {
    startCluster(1);
    client = startClient();
  }

  @RepeatedTest(1)
  void outcomeExpiresExplicitlyAfter256LaterEpochsAndADay() {
    writeEpochs();
    assertResolvable(appends.getFirst());

    assertExpiryAfterADay();
  }

  @RepeatedTest(1)
  void openerWhoseClockIsTwoDaysAheadExpiresNoOutcome() {
    writeEpochs();
    client.getProcess().shiftWallClock(Duration.ofDays(2));

    waitForValue(client.openWriter(log, 0));

    assertResolvable(appends.getFirst());
  }

  @RepeatedTest(1)
  void nodeWhoseClockIsTwoDaysAheadExpiresNoOutcome() {
    writeEpochs();
    getVoter(ZONE_A).getProcess().shiftWallClock(Duration.ofDays(2));

    waitForValue(client.openWriter(log, 0));

    assertResolvable(appends.getFirst());
  }

  @RepeatedTest(1)
  void openerWhoseClockIsTwoDaysBehindShortensNoRetention() {
    scheduler.skipWallClockTime(Duration.ofDays(2));
    client.getProcess().shiftWallClock(Duration.ofDays(-2));
    writeEpochs();

    openWriter();

    assertResolvable(appends.getFirst());
  }

  @RepeatedTest(1)
  void openerWhoseClockIsTenYearsAheadExtendsNoRetention() {
    client.getProcess().shiftWallClock(Duration.ofDays(3650));
    writeEpochs();

    assertExpiryAfterADay();
  }

  private void writeEpochs() {
    for (int count = 0; count < 260; count++) {
      SimulatedWriter writer = waitForValue(client.openWriter(log, 0));
      appends.addAll(commitRecords(writer, 1));
      waitForValue(writer.truncateLog(writer.getCommittedEndSequence()));
    }
  }

  private void assertExpiryAfterADay() {
    scheduler.skipWallClockTime(Duration.ofHours(25));
    openWriter();
    Operation<AppendOutcome> oldest = client.resolveAppend(appends.getFirst());
    waitUntil(oldest::isDone);

    assertThat(oldest.getFailure()).isInstanceOf(OutcomeExpiredException.class);
    assertResolvable(appends.get(4));
  }

  private void assertResolvable(AppendHistory append) {
    assertThat(waitForValue(client.resolveAppend(append))).isEqualTo(AppendOutcome.COMMITTED);
  }
}
