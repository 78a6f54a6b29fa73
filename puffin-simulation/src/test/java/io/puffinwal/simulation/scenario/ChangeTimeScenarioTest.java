package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.workload.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** R28: only a confirmed clock dates a {@link LogChange}. */
class ChangeTimeScenarioTest extends DirectClientScenario {
  @RepeatedTest(3)
  void stepOfTheConsumersClockDatesNoChange() {
    startCluster(1);
    PuffinClient client = connectClient();
    LogWriter truncated = waitForResult(client.openWriter("ledger/truncated"));
    waitForResult(truncated.appendRecord(new byte[1]));
    LogWriter deleted = waitForResult(client.openWriter("ledger/deleted"));
    SimulatedClient reader = startClient();
    ConsumerOptions options = ConsumerOptions.DEFAULT.withLogChanges(Duration.ofMillis(100));
    EventConsumer consumer =
        waitForResult(
            connectClient(reader.getProcess()).openEventConsumer("feed", "ledger/", options));
    IntStream.range(0, EventConsumer.SLOT_COUNT).forEach(slot -> consumer.assignSlot(slot, 1));
    pollChanges(consumer, 2);

    // The truncation is noticed by a round that starts before the step.
    HeldMessages responses = holdMessages(matchReceiver(reader));
    long startMillis = getTrueMillis();
    waitForResult(truncated.truncateLog(1));
    runMillis(300);
    HeldMessages queries = holdMessages(matchSender(reader).and(matchType(MessageType.GET_TIME)));
    reader.getProcess().shiftWallClock(Duration.ofDays(1));
    responses.release();
    waitForResult(deleted.deleteLog());
    waitForResult(client.openWriter("ledger/created"));
    runMillis(1_000);
    queries.release();

    assertThat(pollChanges(consumer, 3))
        .allSatisfy(
            change ->
                assertThat(change.timeMillis()).isBetween(startMillis, getTrueMillis() + 5_000))
        .extracting(LogChange::kind)
        .contains(LogChange.Kind.CREATED, LogChange.Kind.DELETED, LogChange.Kind.TRUNCATED);
  }

  private List<LogChange> pollChanges(EventConsumer consumer, int changeCount) {
    long deadlineNanos = scheduler.getNowNanos() + TIMEOUT.toNanos();
    List<LogChange> changes = new ArrayList<>();
    while (changes.size() < changeCount) {
      assertThat(scheduler.getNowNanos()).isLessThan(deadlineNanos);
      for (ConsumerEvent event : waitForResult(consumer.pollEvents(Duration.ofSeconds(1)))) {
        if (event instanceof LogChange change) {
          changes.add(change);
        }
      }
    }
    return changes;
  }

  private long getTrueMillis() {
    return scheduler.getWallClockNanos() / 1_000_000;
  }
}
