package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogDescription;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.internal.writer.WriterHandle;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.workload.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** R28: neither wrong clocks nor records that never commit shift timestamps. */
class TimestampAccuracyScenarioTest extends DirectClientScenario {
  private static final byte[] PAYLOAD = {1};

  @RepeatedTest(2)
  void slowOpenWithAWrongClockShiftsNoTimestamp() {
    startCluster(1);
    scheduler.skipWallClockTime(Duration.ofDays(1));
    for (int hours : new int[] {1, -1}) {
      SimulatedClient owner = startClient();
      owner.getProcess().shiftWallClock(Duration.ofHours(hours));
      PuffinClient client = connectClient(owner.getProcess());
      waitForResult(client.listLogs(""));
      Runnable heal = disconnect(owner, ZONE_B, ZONE_C);
      CompletableFuture<LogWriter> open = client.openWriter("log" + hours);
      runMillis(6_000);
      heal.run();

      assertHasCurrentTime(client, waitForResult(open));
    }
  }

  @RepeatedTest(2)
  void slowOpenReusesARecentClockEstimate() {
    startCluster(1);
    scheduler.skipWallClockTime(Duration.ofDays(1));
    for (int seconds : new int[] {3600, 5, -3600}) {
      SimulatedClient owner = startClient();
      owner.getProcess().shiftWallClock(Duration.ofSeconds(seconds));
      PuffinClient client = connectClient(owner.getProcess());
      waitForResult(client.openWriter("first" + seconds));
      dropMessages(matchSender(owner).and(matchTimeRequests()));
      Runnable heal = disconnect(owner, ZONE_B, ZONE_C);
      CompletableFuture<LogWriter> open = client.openWriter("log" + seconds);
      runMillis(6_000);
      heal.run();

      assertHasCurrentTime(connectClient(), waitForResult(open));
    }
  }

  @RepeatedTest(SEED_COUNT)
  void wrongClocksOfTheWriterAndOneNodeShiftNoTimestamp() {
    startCluster(1);
    scheduler.skipWallClockTime(Duration.ofDays(1));
    getVoter(ZONE_A).getProcess().shiftWallClock(Duration.ofMinutes(5));
    network.setSendDelay(getVoter(ZONE_C).getHost(), Duration.ofMillis(20));
    for (int seconds : new int[] {3600, 300, -3600}) {
      SimulatedProcess process = startClient().getProcess();
      process.shiftWallClock(Duration.ofSeconds(seconds));
      PuffinClient client = connectClient(process);

      assertHasCurrentTime(client, waitForResult(client.openWriter("log" + seconds)));
    }
  }

  @RepeatedTest(2)
  void rollIgnoresTheTimestampsOfUnsentRecords() {
    startCluster(1);
    scheduler.skipWallClockTime(Duration.ofDays(1));
    SimulatedClient owner = startClient();
    LogWriter writer = waitForResult(connectClient(owner.getProcess()).openWriter("log"));
    var first = writer.importRecord(PAYLOAD, 1000);
    ((WriterHandle) writer).rollSegment(0);
    runMillis(0);
    var unsent = writer.importRecord(PAYLOAD, 9000);
    waitForResult(first);
    dropMessages(matchSender(owner).and(matchSegmentRequests(MessageType.APPEND)));
    runMillis(200);
    killClient(owner);

    assertThat(unsent).isNotDone();
    assertResumedImportKeepsItsTimestamp();
  }

  @RepeatedTest(2)
  void recoveryIgnoresTheTimestampsOfADiscardedTail() {
    startCluster(1);
    scheduler.skipWallClockTime(Duration.ofDays(1));
    SimulatedClient owner = startClient();
    LogWriter writer = waitForResult(connectClient(owner.getProcess()).openWriter("log"));
    waitForResult(writer.importRecord(PAYLOAD, 1000));
    runMillis(200);
    suspendRepair();
    disconnect(owner, ZONE_B, ZONE_C);
    var discarded = writer.importRecord(PAYLOAD, 9000);
    runMillis(50);
    killClient(owner);

    assertThat(discarded).isNotDone();
    assertResumedImportKeepsItsTimestamp();
  }

  /** The third open needs the replica that accepted the record which the second one discarded. */
  @RepeatedTest(4)
  void importKeepsItsTimestampsAfterTwoInterruptions(RepetitionInfo repetition) {
    int committedCount = repetition.getCurrentRepetition() % 2;
    startCluster(1);
    scheduler.skipWallClockTime(Duration.ofDays(1));
    SimulatedClient first = startClient();
    LogWriter writer = waitForResult(connectImporter(first).openWriter("log"));
    if (committedCount > 0) {
      waitForResult(writer.importRecord(PAYLOAD, 1000));
    }
    runMillis(200);
    suspendRepair();
    disconnect(first, ZONE_B, ZONE_C);
    var discarded = writer.importRecord(PAYLOAD, 9000);
    runMillis(50);
    killClient(first);
    SimulatedClient second = startClient();
    dropMessages(
        matchSender(second)
            .and(matchType(MessageType.APPEND))
            .and(matchSegmentRequests(MessageType.APPEND).negate()));
    var interrupted = connectImporter(second).openWriter("log");
    runMillis(200);
    killClient(second);
    SimulatedClient third = startClient();
    disconnect(third, ZONE_C);
    PuffinClient client = connectImporter(third);
    LogWriter successor = waitForResult(client.openWriter("log"));

    assertThat(List.of(discarded, interrupted)).noneMatch(CompletableFuture::isDone);
    assertThat(waitForResult(successor.importRecord(PAYLOAD, 500))).isEqualTo(committedCount);
    waitForResult(successor.importRecord(PAYLOAD, 2000));
    assertThat(waitForResult(client.openReader("log").readRecords(committedCount, 3, 1000)))
        .map(LogRecord::timestampMillis)
        .containsExactly(committedCount > 0 ? 1000L : 500L, 2000L);
  }

  private PuffinClient connectImporter(SimulatedClient client) {
    return connectClient(
        client.getProcess(),
        network.createEndpoint(client.getProcess()),
        builder -> builder.setFirstSequences(Map.of("log", 0L)));
  }

  private void assertResumedImportKeepsItsTimestamp() {
    PuffinClient client = connectClient();
    LogWriter successor = waitForResult(client.openWriter("log"));
    assertThat(waitForResult(successor.importRecord(PAYLOAD, 2000))).isOne();
    assertThat(waitForResult(client.openReader("log").readRecords(1, 2, 1000)))
        .map(LogRecord::timestampMillis)
        .containsExactly(2000L);
  }

  /** Outcomes expire by the open's time, which the description shows. */
  private void assertHasCurrentTime(PuffinClient client, LogWriter writer) {
    long nowMillis = scheduler.getWallClockNanos() / 1_000_000;
    waitForResult(writer.appendRecord(PAYLOAD));
    LogRecord record =
        waitForResult(client.openReader(writer.getName()).readRecords(0, 1, 1000)).getFirst();
    LogDescription.Epoch epoch =
        waitForResult(client.describeLog(writer.getName())).epochs().getFirst();
    assertThat(record.timestampMillis()).isBetween(nowMillis - 1500, nowMillis + 1500);
    assertThat(epoch.openTimeMillis()).isBetween(nowMillis - 1500, nowMillis + 1500);
  }
}
