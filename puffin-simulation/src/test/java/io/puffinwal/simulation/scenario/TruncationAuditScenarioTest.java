package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

class TruncationAuditScenarioTest extends DirectClientScenario {
  @RepeatedTest(2)
  void auditsTheFirstTruncationAndNoOwnershipCheck() {
    startCluster(1);
    List<String> events = new ArrayList<>();
    getVoter(ZONE_A).setAuditLog(entry -> events.add(entry.event()));
    LogWriter writer = waitForResult(connectClient().openWriter("log"));
    waitForResult(writer.appendRecord(new byte[1]));
    runMillis(1_000);

    waitForResult(writer.verifyOwnership());
    runMillis(1_000);
    assertThat(events).containsExactly("open");
    waitForResult(writer.truncateLog(1));
    waitForResult(writer.verifyOwnership());
    runMillis(1_000);
    assertThat(events).containsExactly("open", "truncate");
  }
}
