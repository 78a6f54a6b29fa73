package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.LogDescription;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;

/** R13: a restored log never resolves an epoch that its source may have used. */
class RestoredOutcomeScenarioTest extends DirectClientScenario {
  private static final byte[] PAYLOAD = {1};

  @RepeatedTest(2)
  void openWithoutATokenSkipsTheSourceEpochs() {
    PuffinClient client = restoreLog();
    assertExpired(client, 1, 2, 3, 1_000_000);

    LogWriter writer = waitForResult(client.openWriter("log"));

    assertResolvesAppends(client, writer);
    assertExpired(client, 1, 2, 3, 1_000_000);
    assertThat(waitForResult(client.openWriter("log")).getEpoch()).isEqualTo(writer.getEpoch() + 1);
  }

  @RepeatedTest(2)
  void openWithATokenExpiresOnlyTheEpochsBelowIt() {
    PuffinClient client = restoreLog();

    assertResolvesAppends(client, waitForResult(client.openWriter("log", 10)));

    assertExpired(client, 1, 2, 9);
  }

  @RepeatedTest(2)
  void tokenAboveTheReservationExpiresAllEpochsBelowIt() {
    PuffinClient client = restoreLog();

    assertResolvesAppends(client, waitForResult(client.openWriter("log", 1L << 61)));

    assertExpired(client, 1, (1L << 61) - 1);
  }

  /** Two logs stand for a restored cluster and a copy of its directories. */
  @RepeatedTest(2)
  void openSkipsTheEpochsThatACopyHasGrantedSinceTheRestore() {
    startCluster(1);
    SimulatedProcess process = startClient().getProcess();
    PuffinClient importer =
        connectClient(
            process,
            network.createEndpoint(process),
            builder -> builder.setFirstSequences(Map.of("log", 5L, "copy", 5L)));
    waitForResult(importer.openWriter("log"));
    waitForResult(importer.openWriter("copy"));
    PuffinClient client = connectClient();
    long firstEpoch = waitForResult(client.openWriter("copy")).getEpoch();
    long lastEpoch = waitForResult(client.openWriter("copy")).getEpoch();
    runMillis(10_000);

    assertResolvesAppends(client, waitForResult(client.openWriter("log")));

    assertExpired(client, firstEpoch, lastEpoch);
  }

  /** Each log is the source of the next. The last restore does not state its source's epoch. */
  @RepeatedTest(2)
  void restoreWithoutALastSourceEpochSkipsTheEpochsOfRepeatedImports() {
    startCluster(1);
    PuffinClient client = connectClient();
    long sourceEpoch = 1;
    for (String name : List.of("first", "second", "third")) {
      waitForResult(connectImporter(name, sourceEpoch).openWriter(name));
      long epoch = waitForResult(client.openWriter(name)).getEpoch();
      assertThat(epoch).isGreaterThan(sourceEpoch);
      sourceEpoch = epoch;
      runMillis(10_000);
    }
    waitForResult(connectImporter(0).openWriter("log"));

    LogWriter writer = waitForResult(client.openWriter("log"));

    assertThat(writer.getEpoch()).isGreaterThan(sourceEpoch);
    assertExpired(client, sourceEpoch);
  }

  @RepeatedTest(2)
  void copiesOfASourceWithALargeTokenGetDisjointEpochs() {
    startCluster(1);
    long sourceEpoch = 1L << 61;
    waitForResult(connectImporter("copy", sourceEpoch).openWriter("copy"));
    waitForResult(connectImporter(sourceEpoch).openWriter("log"));
    PuffinClient client = connectClient();
    long copyEpoch = waitForResult(client.openWriter("copy")).getEpoch();
    runMillis(10_000);

    assertResolvesAppends(client, waitForResult(client.openWriter("log")));

    assertExpired(client, sourceEpoch + 1_000_000, copyEpoch, copyEpoch + 1000);
  }

  @RepeatedTest(2)
  void firstOrdinaryOpenRemovesTheRangesOfExpiredEpochs() {
    PuffinClient client = restoreLog();

    LogWriter writer = waitForResult(client.openWriter("log"));

    assertThat(waitForResult(client.describeLog("log")).epochs())
        .extracting(LogDescription.Epoch::epoch)
        .containsExactly(writer.getEpoch());
    assertThat(waitForResult(client.openReader("log").readRecords(5, 7, 2))).isNotEmpty();
  }

  /** Such a restore sends the requests of an ordinary writer, which is promised its outcomes. */
  @RepeatedTest(2)
  void restoreWithoutFirstSequencesKeepsItsOwnEpochsResolvable() {
    startCluster(1);
    PuffinClient client = connectClient();
    waitForResult(waitForResult(client.openWriter("log")).importRecord(PAYLOAD, 1000));
    waitForResult(client.openWriter("log"));

    assertThat(waitForResult(client.resolveAppend("log", 1, 0))).isEqualTo(AppendOutcome.COMMITTED);
  }

  @RepeatedTest(2)
  void onlyALastSourceEpochExceedsTheLargeTokensOfASource() {
    PuffinClient client = restoreLog();
    waitForResult(connectImporter("stated", 1L << 60).openWriter("stated"));

    assertThat(waitForResult(client.openWriter("log")).getEpoch()).isBetween(1L << 32, 1L << 53);
    assertThat(waitForResult(client.openWriter("stated")).getEpoch()).isGreaterThan(1L << 60);
  }

  @RepeatedTest(2)
  void lastSourceEpochRepairsARestoreWithoutAReservation() {
    startCluster(1);
    PuffinClient client = connectClient();
    waitForResult(waitForResult(client.openWriter("log")).importRecord(PAYLOAD, 1000));
    assertResolvesAppends(client, waitForResult(client.openWriter("log")));

    waitForResult(connectImporter(0).openWriter("log"));

    assertResolvesAppends(client, waitForResult(client.openWriter("log")));
    assertExpired(client, 1, 2, 3, 1_000_000);
  }

  @RepeatedTest(2)
  void restoredLogAcceptsOnlyTheTokensAboveTheLastSourceEpoch() {
    startCluster(1);
    for (long lastSourceEpoch : new long[] {7, 5}) {
      waitForResult(connectImporter(lastSourceEpoch).openWriter("log"));
    }
    PuffinClient client = connectClient();

    assertThatThrownBy(() -> waitForResult(client.openWriter("log", 7)))
        .hasMessageContaining("fencingEpoch=7");
    assertResolvesAppends(client, waitForResult(client.openWriter("log", 8)));
  }

  /** The first restore has used epoch 1, so the second needs epoch 2. */
  @RepeatedTest(2)
  void secondRestoreConsumesTheTokenAfterTheLogsOwnEpoch() {
    startCluster(1);
    PuffinClient importer = connectImporter(1);
    waitForResult(importer.openWriter("log"));
    waitForResult(importer.openWriter("log"));
    PuffinClient client = connectClient();

    assertThatThrownBy(() -> waitForResult(client.openWriter("log", 2)))
        .hasMessageContaining("fencingEpoch=2");
    assertResolvesAppends(client, waitForResult(client.openWriter("log", 3)));
  }

  @RepeatedTest(2)
  void logCreatedAfterARestoreAcceptsASmallToken() {
    PuffinClient client = restoreLog();
    waitForResult(client.openWriter("new"));

    assertThat(waitForResult(client.openWriter("new", 2)).getEpoch()).isEqualTo(2);
  }

  @RepeatedTest(2)
  void firstSequenceDoesNotAffectAnExistingLog() {
    startCluster(1);
    LogWriter owner = waitForResult(connectClient().openWriter("log"));
    assertResolvesAppends(connectClient(), owner);
    SimulatedProcess process = startClient().getProcess();

    for (long firstSequence : new long[] {1, 0}) {
      PuffinClient successor =
          connectClient(
              process,
              network.createEndpoint(process),
              builder -> builder.setFirstSequences(Map.of("log", firstSequence)));
      assertResolvesAppends(successor, waitForResult(successor.openWriter("log")));
      assertThat(waitForResult(successor.resolveAppend("log", owner.getEpoch(), 0)))
          .isEqualTo(AppendOutcome.COMMITTED);
      assertThat(waitForResult(successor.resolveAppend("log", owner.getEpoch(), 1)))
          .isEqualTo(AppendOutcome.ABSENT);
    }
  }

  /** Imports two records in two epochs, and returns an ordinary client. */
  private PuffinClient restoreLog() {
    startCluster(1);
    SimulatedProcess process = startClient().getProcess();
    PuffinClient importer =
        connectClient(
            process,
            network.createEndpoint(process),
            builder -> builder.setFirstSequences(Map.of("log", 5L)));
    for (int index = 0; index < 2; index++) {
      waitForResult(waitForResult(importer.openWriter("log")).importRecord(PAYLOAD, 1000));
    }
    return connectClient();
  }

  private PuffinClient connectImporter(long lastSourceEpoch) {
    return connectImporter("log", lastSourceEpoch);
  }

  private PuffinClient connectImporter(String name, long lastSourceEpoch) {
    SimulatedProcess process = startClient().getProcess();
    return connectClient(
        process,
        network.createEndpoint(process),
        builder ->
            builder
                .setFirstSequences(Map.of(name, 0L))
                .setLastSourceEpochs(Map.of(name, lastSourceEpoch)));
  }

  private void assertResolvesAppends(PuffinClient client, LogWriter writer) {
    long sequence = waitForResult(writer.appendRecord(PAYLOAD));
    assertThat(waitForResult(client.resolveAppend("log", writer.getEpoch(), sequence)))
        .isEqualTo(AppendOutcome.COMMITTED);
  }

  private void assertExpired(PuffinClient client, long... epochs) {
    for (long epoch : epochs) {
      assertThatThrownBy(() -> waitForResult(client.resolveAppend("log", epoch, 5)))
          .hasMessageContaining("outcome has expired");
    }
  }
}
