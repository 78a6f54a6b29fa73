package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeExpiredException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * R13: writers of 0.3.0 open a restored log before its first ordinary open. Like them, a client
 * with {@code setFirstSequences} uses the next epoch and keeps the reservation.
 */
@ExtendWith(FirstSeedResolver.class)
class LegacyRestoreScenarioTest extends DirectClientScenario {
  /** Exceeds the 256 ranges that an entry keeps after their truncation. */
  private static final int OPEN_COUNT = 260;

  private static final long SOURCE_EPOCH = 100;

  @Test
  void sourceEpochStaysExpiredAfterARangeIsForgotten() {
    assertSourceEpochExpiresAfterOpens(UnaryOperator.identity());
  }

  @Test
  @ExpectedToFail(
      value = "A writer of 0.3.0 overwrites the reservation when it forgets a range",
      withExceptions = AssertionError.class)
  void sourceEpochStaysExpiredAfterALegacyWriterForgetsARange() {
    assertSourceEpochExpiresAfterOpens(LegacyRestoreScenarioTest::lowerOldestResolvableEpoch);
  }

  private void assertSourceEpochExpiresAfterOpens(UnaryOperator<MetadataEntry> rewrite) {
    startCluster(createLargeSettings(1));
    SimulatedProcess process = startClient().getProcess();
    PuffinClient writerClient =
        connectClient(
            process,
            EntryRewriter.wrapNetwork(network.createEndpoint(process), rewrite),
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

  /** Release 0.3.0 stores the successor of the last forgotten range, even if that is lower. */
  private static MetadataEntry lowerOldestResolvableEpoch(MetadataEntry entry) {
    EpochHistory history = entry.history();
    long firstEpoch = history.ranges().isEmpty() ? 1 : history.ranges().getFirst().epoch();
    return firstEpoch > 1 && history.archives().isEmpty()
        ? entry.withHistory(history.withOldestResolvableEpoch(firstEpoch))
        : entry;
  }
}
