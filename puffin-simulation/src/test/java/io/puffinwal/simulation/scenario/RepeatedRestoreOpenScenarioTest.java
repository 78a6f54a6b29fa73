package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeExpiredException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * R13: only clients with {@code setFirstSequences}, which keep the reservation, open a restored
 * log.
 */
@ExtendWith(FirstSeedResolver.class)
class RepeatedRestoreOpenScenarioTest extends DirectClientScenario {
  /** Exceeds the 256 ranges that an entry keeps after their truncation. */
  private static final int OPEN_COUNT = 260;

  private static final long SOURCE_EPOCH = 100;

  @Test
  void sourceEpochStaysExpiredAfterARangeIsForgotten() {
    startCluster(createLargeSettings(1));
    SimulatedProcess process = startClient().getProcess();
    PuffinClient writerClient =
        connectClient(
            process,
            network.createEndpoint(process),
            builder ->
                builder
                    .setFirstSequences(Map.of("log", 0L))
                    .setOutcomeRetention(Duration.ofSeconds(1)));
    for (int count = 0; count < OPEN_COUNT; count++) {
      LogWriter writer = waitForResult(writerClient.openWriter("log"));
      waitForResult(writer.truncateLog(waitForResult(writer.appendRecord(new byte[1])) + 1));
      runMillis(20);
    }
    PuffinClient client = connectClient();
    waitForResult(client.openWriter("log"));

    var outcome = client.resolveAppend("log", SOURCE_EPOCH, 0);
    waitUntil(outcome::isDone);

    assertThat(outcome).isCompletedExceptionally();
    assertThat(outcome.exceptionNow()).isInstanceOf(OutcomeExpiredException.class);
  }
}
