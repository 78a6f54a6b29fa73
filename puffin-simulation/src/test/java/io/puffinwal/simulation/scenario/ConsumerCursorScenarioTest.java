package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerExpiredException;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.workload.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** A cursor or a lag that cannot be proven is neither stored nor reported. */
class ConsumerCursorScenarioTest extends DirectClientScenario {
  private PuffinClient client;
  private LogConsumer consumer;

  @BeforeEach
  void openConsumer() {
    startCluster(1);
    client = connectClient();
    consumer = openFeed(client);
  }

  @RepeatedTest(SEED_COUNT)
  void refusesACommitBeyondTheEndDuringAnUnfinishedOpen() {
    Runnable resumeRepair = hideSecondRecordBehindAnOpen();

    CompletableFuture<Void> commit =
        consumer.commitPages(
            List.of(new LogPage("ledger/0", List.of(new LogRecord(999, 1, new byte[1])))));
    runMillis(1_000);
    resumeRepair.run();

    assertThatThrownBy(() -> waitForResult(commit))
        .hasCauseInstanceOf(IllegalArgumentException.class);
  }

  @RepeatedTest(SEED_COUNT)
  void commitsOnlyTheRecordsThatAReusedListHadAtTheCall() {
    waitForResult(appendToLogs(client, 1, 1).getFirst().appendRecord(new byte[1]));
    List<LogRecord> batch = new ArrayList<>(List.of(new LogRecord(0, 1, new byte[1])));

    CompletableFuture<Void> commit = consumer.commitPages(List.of(new LogPage("ledger/0", batch)));
    batch.set(0, new LogRecord(1, 1, new byte[1]));

    waitForResult(commit);
    assertThat(waitForResult(client.listConsumerCursors("feed")))
        .extracting(ConsumerCursor::sequence)
        .containsExactly(1L);
  }

  @RepeatedTest(SEED_COUNT)
  void countsEveryAcknowledgedRecordAsLagDuringAnUnfinishedOpen() {
    Runnable resumeRepair = hideSecondRecordBehindAnOpen();

    CompletableFuture<List<ConsumerCursor>> cursors = client.listConsumerCursors("feed");
    runMillis(1_000);
    resumeRepair.run();

    assertThat(waitForResult(cursors))
        .extracting(ConsumerCursor::getLagRecordCount)
        .containsExactly(2L);
  }

  @RepeatedTest(SEED_COUNT)
  void reportsNoLagToACallerThatMayReadOnlyPartOfThePrefix() {
    appendToLogs(client, 2, 1);

    rights =
        (right, name) ->
            right != MessageType.Right.READ || (name != null && name.toString().equals("ledger/1"));

    assertThatThrownBy(() -> waitForResult(client.listConsumerCursors("feed")))
        .hasCauseInstanceOf(RequestRefusedException.class);
    assertThatThrownBy(() -> waitForResult(client.listPrefixCursors("ledger/")))
        .hasCauseInstanceOf(RequestRefusedException.class);
    assertThat(waitForResult(client.listLogs("ledger/"))).containsExactly("ledger/1");
  }

  @RepeatedTest(SEED_COUNT)
  void reportsNoLagForAConsumerThatExpiresDuringOrBeforeTheQuery() {
    appendToLogs(client, 1, 1);
    waitForResult(client.openConsumer("audit", "ledger/"));
    Runnable allowListings = dropMessages(matchType(MessageType.LIST_METADATA_LOGS));
    CompletableFuture<?> concurrentQuery = client.listConsumerCursors("feed");
    CompletableFuture<List<ConsumerCursor>> concurrentPrefixQuery =
        client.listPrefixCursors("ledger/");
    runMillis(200);

    long consumerId = cluster.getState().consumers().listByName("feed").getFirst().getId();
    cluster.changeState(
        state -> state.withConsumers(state.consumers().expireConsumer(consumerId, consumerId + 1)));
    runMillis(1_000);
    allowListings.run();

    for (var query : List.of(concurrentQuery, client.listConsumerCursors("feed"))) {
      assertThatThrownBy(() -> waitForResult(query))
          .hasCauseInstanceOf(ConsumerExpiredException.class);
    }
    for (var query : List.of(concurrentPrefixQuery, client.listPrefixCursors("ledger/"))) {
      assertThat(waitForResult(query))
          .extracting(ConsumerCursor::consumerName)
          .containsExactly("audit");
    }
  }

  /** No reader can prove the second acknowledged record until the returned task has run. */
  private Runnable hideSecondRecordBehindAnOpen() {
    SimulatedClient owner = startClient();
    LogWriter writer = appendToLogs(connectClient(owner.getProcess()), 1, 1).getFirst();
    runMillis(200);
    Runnable resumeRepair = suspendRepair();
    disconnect(owner, ZONE_C);
    dropMessages(matchSender(owner).and(matchType(MessageType.COMMIT)));
    waitForResult(writer.appendRecord(new byte[1]));
    killClient(owner);
    getVoter(ZONE_B).losePower();
    SimulatedClient opener = startClient();
    HeldMessages markers =
        holdMessages(matchSender(opener).and(matchSegmentRequests(MessageType.APPEND)));
    var _ = connectClient(opener.getProcess()).openWriter("ledger/0");
    waitUntil(() -> markers.getCount() > 0);
    killClient(opener);
    return resumeRepair;
  }
}
