package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.ConsumerExpiredException;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeExpiredException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StartRestore;
import io.puffinwal.protocol.message.StartRestore.ExpiredConsumer;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;

/** R13: after a restore, no open resolves the source's epochs or locks out fencing tokens. */
class RestoredClusterScenarioTest extends DirectClientScenario {
  private static final long LAST_SOURCE_TOKEN = 7;

  @RepeatedTest(2)
  void openWithoutATokenLeavesTheNextTokenValid() {
    PuffinClient client = restoreCluster();
    LogWriter previous = waitForResult(client.openWriter("log"));
    assertFenced(client, "log", 1, LAST_SOURCE_TOKEN);

    LogWriter writer = waitForResult(client.openWriter("log", LAST_SOURCE_TOKEN + 1));

    assertThat(writer.getEpoch()).isEqualTo(previous.getEpoch() + 1);
    assertResolvesAppend(client, writer);
    assertFenced(client, "log", LAST_SOURCE_TOKEN, LAST_SOURCE_TOKEN + 1);
    assertExpired(client, "log", 1, LAST_SOURCE_TOKEN + 1, 1_000_000);
  }

  @RepeatedTest(2)
  void tokenThatIsDerivedFromAnEpochMakesAllLowerTokensStale() {
    PuffinClient client = restoreCluster();
    long epoch = waitForResult(client.openWriter("log")).getEpoch();
    assertFenced(client, "log", epoch);

    assertThat(waitForResult(client.openWriter("log", epoch + 1)).getEpoch()).isEqualTo(epoch + 1);

    assertFenced(client, "log", 100, epoch);
  }

  @RepeatedTest(2)
  void tokenThatIsDerivedFromAnEarlierEpochIsRefused() {
    PuffinClient client = restoreCluster();
    long firstEpoch = waitForResult(client.openWriter("omitted")).getEpoch();
    waitForResult(client.openWriter("omitted"));
    LogWriter owner = waitForResult(client.openWriter("omitted"));

    assertFenced(client, "omitted", firstEpoch - 1, firstEpoch, firstEpoch + 1);

    assertResolvesAppend(client, owner);
  }

  @RepeatedTest(2)
  void firstImportOfALogThatNeverHadATokenAcceptsTheNextEpoch() {
    PuffinClient client = restoreCluster();
    long sourceEpoch = waitForResult(client.openWriter("omitted")).getEpoch();
    importLog("copy", sourceEpoch, sourceEpoch);
    assertFenced(client, "copy", sourceEpoch);

    assertResolvesAppend(client, waitForResult(client.openWriter("copy", sourceEpoch + 1)));
  }

  /** A backup discards a change with a lower epoch, and restores the epoch and the offset. */
  @RepeatedTest(2)
  void changesOfARestoredLogNeverLowerItsEpochOrAdmitAStaleToken() {
    PuffinClient client = restoreCluster();
    long sourceEpoch = waitForResult(client.openWriter("log")).getEpoch();
    importLog("copy", sourceEpoch, sourceEpoch - LAST_SOURCE_TOKEN);
    ConsumerOptions options = ConsumerOptions.DEFAULT.withLogChanges(Duration.ofMillis(100));
    EventConsumer consumer = waitForResult(client.openEventConsumer("feed", "copy", options));
    consumer.assignSlot(EventConsumer.computeSlot("copy"), 1);
    LogChange creation = pollChange(consumer);

    waitForResult(waitForResult(client.openWriter("copy", sourceEpoch + 1)).deleteLog());

    assertThat(pollChange(consumer).epoch()).isGreaterThan(creation.epoch());
    importLog("second", creation.epoch(), creation.tokenOffset());
    assertFenced(client, "second", LAST_SOURCE_TOKEN, sourceEpoch);
    assertResolvesAppend(client, waitForResult(client.openWriter("second", LAST_SOURCE_TOKEN + 1)));
  }

  @RepeatedTest(2)
  void restoreOfARestoredLogAcceptsOnlyEpochsAboveItsSource() {
    PuffinClient client = restoreCluster();
    long sourceEpoch = waitForResult(client.openWriter("log")).getEpoch();
    importLog("copy", sourceEpoch, sourceEpoch - LAST_SOURCE_TOKEN);
    assertFenced(client, "copy", sourceEpoch - 1, sourceEpoch);

    LogWriter writer = waitForResult(client.openWriter("copy", sourceEpoch + 1));

    assertThat(writer.getEpoch()).isEqualTo(sourceEpoch + 1);
    assertResolvesAppend(client, writer);
    assertExpired(client, "copy", sourceEpoch);
  }

  @RepeatedTest(2)
  void translatedTokenIsExpiredIfAnEarlierTokenEndedTheReservation() {
    PuffinClient client = restoreCluster();
    Runnable resumeSkip =
        dropMessages(
            delivery -> delivery.message() instanceof Seal seal && seal.epoch() > 1_000_000);
    CompletableFuture<LogWriter> openWithoutToken = connectClient().openWriter("log");
    runMillis(500);
    LogWriter firstWriter = waitForResult(client.openWriter("log", 8));
    long firstSequence = waitForResult(firstWriter.appendRecord(new byte[] {1}));
    resumeSkip.run();
    waitForResult(openWithoutToken);

    LogWriter writer = waitForResult(client.openWriter("log", 9));

    assertResolvesAppend(client, writer);
    assertExpired(client, "log", 9);
    assertThat(waitForResult(client.resolveAppend("log", 8, firstSequence)))
        .isEqualTo(AppendOutcome.COMMITTED);
    waitForResult(client.openWriter("log", writer.getEpoch() + 1));
    assertExpired(client, "log", 9);
  }

  @RepeatedTest(2)
  void deletedLogKeepsItsTokens() {
    PuffinClient client = restoreCluster();
    waitForResult(client.openWriter("log"));
    waitForResult(waitForResult(client.openWriter("log", 20)).deleteLog());

    assertFenced(client, "log", 20);
    assertResolvesAppend(client, waitForResult(client.openWriter("log", 21)));
  }

  @RepeatedTest(2)
  void restoreOfARestoredLogKeepsItsTokens() {
    PuffinClient client = restoreCluster();
    waitForResult(client.openWriter("log"));
    long sourceEpoch = waitForResult(client.openWriter("log", 20)).getEpoch();
    long laterEpoch = waitForResult(client.openWriter("log")).getEpoch();
    runMillis(10_000);
    importLog("withToken", sourceEpoch, sourceEpoch - 20);
    importLog("withoutToken", sourceEpoch, sourceEpoch - 20);
    waitForResult(client.openWriter("withoutToken"));

    for (String name : List.of("withToken", "withoutToken")) {
      assertFenced(client, name, 20);
      assertResolvesAppend(client, waitForResult(client.openWriter(name, 21)));
      assertExpired(client, name, 21, sourceEpoch, laterEpoch);
    }
  }

  @RepeatedTest(2)
  void repeatedRestoreRefusesTheTokensOfALaterSource() {
    PuffinClient client = restoreCluster();
    waitForResult(client.openWriter("log"));

    importLog("log", 30, 0);

    assertFenced(client, "log", 20, 30);
    assertResolvesAppend(client, waitForResult(client.openWriter("log", 31)));
  }

  @RepeatedTest(2)
  void completedOpenEndsTheLockoutAfterAnAbandonedSkip() {
    PuffinClient client = restoreCluster();
    Runnable resumeEntries = dropMessages(matchType(MessageType.APPEND));
    assertThatThrownBy(() -> waitForResult(client.openWriter("log")))
        .hasMessageContaining("timed out");
    resumeEntries.run();
    assertFenced(client, "log", 20);

    waitForResult(client.openWriter("log"));

    assertResolvesAppend(client, waitForResult(client.openWriter("log", 21)));
  }

  @RepeatedTest(2)
  void logThatTheSourceOmitsExpiresTheSourceEpochs() {
    PuffinClient client = restoreCluster();
    assertExpired(client, "omitted", 1, 2);

    assertResolvesAppend(client, waitForResult(client.openWriter("omitted")));

    assertResolvesAppend(client, waitForResult(client.openWriter("omitted", 1)));
    assertExpired(client, "omitted", 1, 2, 1_000_000);
  }

  @RepeatedTest(2)
  void firstTokenOfAnOmittedLogIsItsEpoch() {
    PuffinClient client = restoreCluster();

    LogWriter writer = waitForResult(client.openWriter("omitted", 5));

    assertThat(writer.getEpoch()).isEqualTo(5);
    assertResolvesAppend(client, writer);
    assertExpired(client, "omitted", 1, 4);
  }

  @RepeatedTest(2)
  void expiredConsumerOfTheSourceFailsInsteadOfSkippingRecords() {
    PuffinClient client = restoreCluster();
    openFeed(client).close();
    var expired = new ExpiredConsumer("expired", "ledger/", "");

    startRestore(expired, new ExpiredConsumer("feed", "ledger/", ""));
    startRestore(expired);

    assertThatThrownBy(() -> waitForResult(client.openConsumer("expired", "ledger/")))
        .hasCauseInstanceOf(ConsumerExpiredException.class);
    assertThat(waitForResult(client.listConsumers())).hasSize(2);
    openFeed(client).close();
  }

  /** Opens with and without tokens race, while one zone at a time is unreachable. */
  @RepeatedTest(40)
  void racingOpensKeepTheOrderOfTokens() {
    List<PuffinClient> clients = List.of(restoreCluster(), connectClient(), connectClient());
    var random = scheduler.getRandom();
    Map<Long, Long> epochsByToken = new TreeMap<>();
    for (int round = 0; round < 8; round++) {
      Runnable heal = random.nextBoolean() ? isolateZone(random.nextInt(3)) : () -> {};
      List<CompletableFuture<?>> opens = new ArrayList<>();
      for (PuffinClient client : clients) {
        long token = random.nextInt(3) == 0 ? 0 : random.nextInt(1, 20 + 10 * round);
        opens.add(
            token == 0
                ? client.openWriter("log")
                : client
                    .openWriter("log", token)
                    .thenAccept(
                        writer -> epochsByToken.merge(token, writer.getEpoch(), (_, _) -> -1L)));
        runMillis(random.nextInt(5));
      }
      waitUntil(() -> opens.stream().allMatch(CompletableFuture::isDone));
      heal.run();
      waitUntil(cluster::hasAllVoters);
    }

    assertThat(epochsByToken)
        .allSatisfy((token, epoch) -> assertThat(token).isBetween(LAST_SOURCE_TOKEN + 1, epoch));
    assertThat(List.copyOf(epochsByToken.values())).isSortedAccordingTo(Comparator.naturalOrder());
    waitForResult(clients.getFirst().openWriter("log"));
    assertResolvesAppend(
        clients.getFirst(), waitForResult(clients.getFirst().openWriter("log", 1000)));
    assertExpired(clients.getFirst(), "log", 1, LAST_SOURCE_TOKEN);
  }

  /** Restores the empty log {@code log}, and returns an ordinary client. */
  private PuffinClient restoreCluster() {
    startCluster(1);
    startRestore();
    importLog("log", LAST_SOURCE_TOKEN, 0);
    return connectClient();
  }

  private void startRestore(ExpiredConsumer... expiredConsumers) {
    AdminClient admin = cluster.getOperator().createAdminClient();
    var result = new CompletableFuture<Boolean>();
    admin.startRestore(
        new StartRestore(List.of(expiredConsumers)),
        state -> result.complete(state.isRestored()),
        failure -> result.completeExceptionally(new AssertionError(failure)));
    assertThat(waitForResult(result)).isTrue();
    admin.close();
  }

  private void importLog(String name, long lastSourceEpoch, long tokenOffset) {
    SimulatedProcess process = startClient().getProcess();
    PuffinClient importer =
        connectClient(
            process,
            network.createEndpoint(process),
            builder ->
                builder
                    .setFirstSequences(Map.of(name, 0L))
                    .setLastSourceEpochs(Map.of(name, lastSourceEpoch))
                    .setSourceTokenOffsets(Map.of(name, tokenOffset)));
    waitForResult(importer.openWriter(name));
  }

  private LogChange pollChange(EventConsumer consumer) {
    long deadlineNanos = scheduler.getNowNanos() + TIMEOUT.toNanos();
    while (scheduler.getNowNanos() < deadlineNanos) {
      for (ConsumerEvent event : waitForResult(consumer.pollEvents(Duration.ofSeconds(1)))) {
        if (event instanceof LogChange change) {
          return change;
        }
      }
    }
    throw new AssertionError("The consumer has reported no change");
  }

  private void assertResolvesAppend(PuffinClient client, LogWriter writer) {
    long sequence = waitForResult(writer.appendRecord(new byte[] {1}));
    assertThat(waitForResult(client.resolveAppend(writer.getName(), writer.getEpoch(), sequence)))
        .isEqualTo(AppendOutcome.COMMITTED);
  }

  private void assertFenced(PuffinClient client, String name, long... tokens) {
    for (long token : tokens) {
      assertThatThrownBy(() -> waitForResult(client.openWriter(name, token)), "token=%d", token)
          .hasCauseInstanceOf(FencedException.class);
    }
  }

  private void assertExpired(PuffinClient client, String name, long... epochs) {
    for (long epoch : epochs) {
      assertThatThrownBy(
              () -> waitForResult(client.resolveAppend(name, epoch, 0)), "epoch=%d", epoch)
          .hasCauseInstanceOf(OutcomeExpiredException.class);
    }
  }
}
