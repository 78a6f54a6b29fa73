package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.SlotAssigned;
import io.puffinwal.client.SlotRevoked;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** An event stays in the consumer's buffer until a poll has completed with it. */
@Tag("slow")
class ConsumerPollScenarioTest extends DirectClientScenario {
  private static final int SLOT = EventConsumer.computeSlot("ledger/0");
  private static final Duration CALLBACK_DELAY = Duration.ofMillis(100);

  @RepeatedTest(1)
  void nextPollReceivesThePagesOfACancelledPollOnce() {
    startCluster(1);
    appendToLogs(connectClient(), 1, 1);
    LogConsumer consumer = openFeed(connectClientWithExecutor());
    runMillis(1000);
    cancelQueuedPoll(consumer.pollPages(Duration.ZERO));

    var nextPoll = consumer.pollPages(Duration.ZERO);
    var overlappingPoll = consumer.pollPages(Duration.ZERO);

    assertThat(waitForResult(nextPoll)).hasSize(1);
    waitUntil(overlappingPoll::isDone);
    assertThat(overlappingPoll.exceptionNow()).isInstanceOf(IllegalStateException.class);
    assertThat(waitForResult(consumer.pollPages(Duration.ZERO))).isEmpty();
  }

  @RepeatedTest(1)
  void nextPollDoesNotWaitForTheTimeoutOfACancelledPoll() {
    startCluster(1);
    LogConsumer consumer = openFeed(connectClientWithExecutor());
    cancelQueuedPoll(consumer.pollPages(Duration.ofDays(1)));

    assertThat(waitForResult(consumer.pollPages(Duration.ZERO))).isEmpty();
  }

  @RepeatedTest(1)
  void revocationDiscardsThePagesOfACancelledPoll() {
    startCluster(1);
    appendToLogs(connectClient(), 1, 1);
    EventConsumer consumer = openConsumer(connectClientWithExecutor(), ConsumerOptions.DEFAULT);
    consumer.assignSlot(SLOT, 1);
    runMillis(1000);
    cancelQueuedPoll(consumer.pollEvents(Duration.ZERO));

    consumer.revokeSlot(SLOT);

    assertThat(waitForResult(consumer.pollEvents(Duration.ZERO)))
        .containsExactly(new SlotAssigned(SLOT, 1), new SlotRevoked(SLOT, 1));
  }

  @RepeatedTest(2)
  void roundsContinueAfterPeriodicDeliveryHasCancelledPushesInsideABatch() {
    startCluster(createLargeSettings(1));
    SimulatedProcess process = startClient().getProcess();
    PuffinClient reader =
        connectClient(
            process,
            network.createEndpoint(process),
            builder -> builder.setReadAheadBytes(64 << 10));
    LogWriter writer = appendToLogs(connectClient(), 1, 1).getFirst();
    EventConsumer consumer =
        openConsumer(
            reader,
            ConsumerOptions.DEFAULT.withLogChanges(Duration.ofMillis(500)).withPeriodicDelivery());
    IntStream.range(0, EventConsumer.SLOT_COUNT).forEach(slot -> consumer.assignSlot(slot, 1));

    HeldMessages subscriptions = holdMessages(matchType(MessageType.SUBSCRIBE));
    pollForMillis(consumer, 1200);

    // The first push has only what the subscription's credit allows, and follows the round's end.
    waitForResult(writer.appendBatch(Collections.nCopies(100, new byte[3000])));
    runMillis(20);
    subscriptions.release();

    assertThat(pollForMillis(consumer, 1500)).filteredOn(LogPage.class::isInstance).hasSize(1);
  }

  private List<ConsumerEvent> pollForMillis(EventConsumer consumer, long millis) {
    long deadlineNanos = scheduler.getNowNanos() + Duration.ofMillis(millis).toNanos();
    List<ConsumerEvent> events = new ArrayList<>();
    while (scheduler.getNowNanos() < deadlineNanos) {
      events.addAll(waitForResult(consumer.pollEvents(Duration.ofMillis(5))));
    }
    return events;
  }

  private EventConsumer openConsumer(PuffinClient client, ConsumerOptions options) {
    return waitForResult(client.openEventConsumer("feed", "ledger/", options));
  }

  /** Cancels {@code poll} while its completion waits for the callback executor. */
  private void cancelQueuedPoll(CompletableFuture<?> poll) {
    scheduler.runFor(CALLBACK_DELAY.dividedBy(2));
    assertThat(poll.cancel(true)).isTrue();
  }

  private PuffinClient connectClientWithExecutor() {
    SimulatedProcess process = startClient().getProcess();
    return connectClient(
        process,
        network.createEndpoint(process),
        builder ->
            builder.setCallbackExecutor(task -> process.schedule(CALLBACK_DELAY.toNanos(), task)));
  }
}
