package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ClusterTime;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;

/** R28: a writer's clock becomes wrong after its open. */
class RunningClockScenarioTest extends DirectClientScenario {
  private SimulatedProcess process;
  private PuffinClient client;
  private LogWriter writer;

  @RepeatedTest(2)
  void writerCorrectsAMonotonicClockThatStopped() {
    startWriter();
    suspendProcess(Duration.ofSeconds(30));
    runMillis(2_000);

    assertAppendHasCurrentTime();
  }

  @RepeatedTest(2)
  void firstAppendAfterASuspensionHasTheCurrentTime() {
    startWriter();
    suspendProcess(Duration.ofSeconds(30));

    assertAppendHasCurrentTime();
  }

  @RepeatedTest(2)
  void jumpOfTheMonotonicClockShiftsNoTimestamp() {
    startWriter();
    stepMonotonicClock(Duration.ofDays(1));

    assertAppendHasCurrentTime();
    runMillis(2_000);
    assertAppendHasCurrentTime();
  }

  @RepeatedTest(2)
  void writerCorrectsAStopOfBothClocks() {
    startWriter();
    suspendProcess(Duration.ofSeconds(10));
    process.shiftWallClock(Duration.ofSeconds(-10));
    network.resetConnections(end -> end.getProcess() == process);
    runMillis(3_000);

    assertAppendHasCurrentTime();
  }

  @RepeatedTest(2)
  void idleWriterCorrectsAJumpOfBothClocks() {
    startWriter();
    process.stepClock(Duration.ofDays(1).toNanos());
    runMillis(2_000);

    assertAppendHasCurrentTime();
  }

  @RepeatedTest(2)
  void firstAppendAfterAJumpOfBothClocksHasTheCurrentTime() {
    startWriter();
    process.stepClock(Duration.ofDays(1).toNanos());

    assertAppendHasCurrentTime();
  }

  @RepeatedTest(2)
  void stepOfTheWallClockInAPauseShiftsNoTimestamp() {
    startWriter();
    process.pause();
    runMillis(3_000);
    process.shiftWallClock(Duration.ofHours(-1));
    process.resume();

    assertAppendHasCurrentTime();
  }

  @RepeatedTest(2)
  void shortStepOfTheWallClockInAPauseShiftsNoTimestamp() {
    startWriter();
    process.pause();
    runMillis(4_000);
    process.shiftWallClock(Duration.ofSeconds(-3));
    process.resume();

    assertAppendHasCurrentTime();
  }

  @RepeatedTest(2)
  void stepOfTheWallClockShiftsNoTimestamp() {
    startWriter();
    for (int hours : new int[] {1, -2}) {
      runMillis(5_000);
      process.shiftWallClock(Duration.ofHours(hours));

      assertAppendHasCurrentTime();
      runMillis(2_000);
      assertAppendHasCurrentTime();
    }
  }

  @RepeatedTest(1)
  void writerCorrectsTheDriftOfItsClocks() {
    startWriter();
    for (int count = 0; count < 30; count++) {
      process.stepClock(Duration.ofMillis(-100).toNanos());
      runMillis(10_000);
    }

    assertThat(measureErrorMillis()).isBetween(-2_000L, 0L);
  }

  @RepeatedTest(2)
  void jumpOfTheMonotonicClockAfterTheGrantsOfAnOpenShiftsNoTimestamp() {
    startWriter();
    openSecondLog(MessageType.APPEND, () -> stepMonotonicClock(Duration.ofSeconds(4)));

    assertAppendHasCurrentTime();
  }

  @RepeatedTest(2)
  void jumpOfTheMonotonicClockBeforeTheGrantsOfAnOpenShiftsNoTimestamp() {
    startWriter();
    // The grants arrive before the result of any query.
    HeldMessages queries = holdMessages(matchTimeRequests());
    var open = startSecondOpen(MessageType.SEAL, () -> stepMonotonicClock(Duration.ofSeconds(4)));
    queries.release();
    writer = waitForResult(open);

    assertAppendHasCurrentTime();
  }

  @RepeatedTest(2)
  void openAdoptsTheCorrectionThatFollowedItsGrants() {
    startWriter();
    openSecondLog(MessageType.APPEND, () -> suspendProcess(Duration.ofSeconds(3)));

    assertAppendHasCurrentTime();
  }

  @RepeatedTest(2)
  void heldAppendsGetTheTimesOfTheirAcceptance() {
    startWriter();
    HeldMessages queries = holdMessages(matchTimeRequests());
    suspendProcess(Duration.ofSeconds(3));
    List<Long> expectedMillis = new ArrayList<>();
    List<CompletableFuture<Long>> appends = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      expectedMillis.add(getTrueMillis());
      appends.add(writer.appendRecord(new byte[count * 100]));
      runMillis(100);
    }
    assertThat(appends).noneMatch(CompletableFuture::isDone);
    queries.release();
    appends.forEach(this::waitForResult);

    assertThat(waitForResult(client.openReader("log").readRecords(1, 5, 10_000)))
        .zipSatisfy(
            expectedMillis,
            (record, millis) ->
                assertThat(record.timestampMillis()).isBetween(millis - 50, millis + 50));
  }

  @RepeatedTest(2)
  void heldAppendCommitsWhileTheWallClockKeepsStepping() {
    startWriter();
    process.shiftWallClock(Duration.ofHours(1));
    CompletableFuture<Long> append = writer.appendRecord(new byte[1]);
    // A clock that keeps stepping must not extend the hold.
    for (int count = 0; count < 25; count++) {
      runMillis(100);
      process.shiftWallClock(Duration.ofHours(1));
    }

    assertThat(append).isCompletedWithValue(1L);
  }

  @RepeatedTest(2)
  void heldAppendCommitsWhileTheProcessKeepsPausing() {
    startWriter();
    process.stepClock(Duration.ofSeconds(1).toNanos());
    CompletableFuture<Long> append = writer.appendRecord(new byte[1]);
    // Each run is too short for a round trip.
    for (int count = 0; count < 20; count++) {
      process.pause();
      runMillis(700);
      process.resume();
      runMillis(0);
    }

    assertThat(append).isCompletedWithValue(1L);
  }

  @RepeatedTest(2)
  void appendAfterAJumpOfBothClocksWaitsForLateAnswers() {
    startWriter();
    HeldMessages queries = holdMessages(matchTimeRequests());
    process.stepClock(Duration.ofDays(1).toNanos());
    long acceptedMillis = getTrueMillis();
    CompletableFuture<Long> append = writer.appendRecord(new byte[1]);
    runMillis(8_000);
    queries.release();

    assertThat(readTimestampMillis(waitForResult(append)) - acceptedMillis)
        .isBetween(-1_100L, 1_100L);
  }

  @RepeatedTest(2)
  void writerCorrectsItsClocksOnASlowPath() {
    startWriter();
    network.setSendDelay(process.getHost(), Duration.ofMillis(700));
    process.stepClock(Duration.ofDays(1).toNanos());

    assertThat(measureErrorMillis()).isBetween(-1_800L, 1_800L);
    process.shiftWallClock(Duration.ofDays(-2));
    assertThat(measureErrorMillis()).isBetween(-1_800L, 1_800L);
  }

  @RepeatedTest(2)
  void heldAppendCommitsWhileAZoneIsDownAndAnotherHasAWrongClock() {
    startWriter();
    getVoter(ZONE_A).getProcess().shiftWallClock(Duration.ofDays(1));
    getVoter(ZONE_C).getProcess().pause();
    suspendProcess(Duration.ofSeconds(3));

    assertAppendHasCurrentTime();
  }

  @RepeatedTest(2)
  void refusedWriterEndsItsHeldAppend() {
    startWriter();
    rights = (_, _) -> false;
    process.stepClock(Duration.ofDays(1).toNanos());
    CompletableFuture<Long> append = writer.appendRecord(new byte[1]);
    runMillis(500);

    assertThat(append).isCompletedExceptionally();
    assertThat(waitForResult(writer.waitForTermination()))
        .isInstanceOf(RequestRefusedException.class);
  }

  @RepeatedTest(2)
  void importOfAJumpedClocksTimeIsRefused() {
    startWriter();
    process.stepClock(Duration.ofDays(1).toNanos());

    assertWriterStopsBeforeAppend(writer.importRecord(new byte[1], process.getWallClockMillis()));
  }

  @RepeatedTest(2)
  void raiseToAJumpedClocksTimeIsRefused() {
    startWriter();
    process.shiftWallClock(Duration.ofDays(365));
    writer.raiseTimestamp(process.getWallClockMillis());

    assertWriterStopsBeforeAppend(writer.appendRecord(new byte[1]));
  }

  @RepeatedTest(2)
  void raiseToAJumpedClocksTimeReachesNoEntry() {
    startWriter();
    // A deleted log keeps a bound that is less than a day ahead.
    process.shiftWallClock(Duration.ofHours(1));
    writer.raiseTimestamp(process.getWallClockMillis());
    var _ = writer.deleteLog();
    runMillis(2_000);

    writer = waitForResult(client.openWriter("log"));
    assertThat(writer.getLastTimestampMillis()).isLessThan(getTrueMillis() + 1_100);
  }

  @RepeatedTest(2)
  void heldRaiseAppliesOnlyToLaterAppends() {
    startWriter();
    runMillis(5_000);
    long importedMillis = getTrueMillis() - 2_000;
    suspendProcess(Duration.ofSeconds(3));
    CompletableFuture<Long> earlier = writer.importRecord(new byte[1], importedMillis);
    long causeMillis = getTrueMillis() + 3_000;
    writer.raiseTimestamp(causeMillis);
    CompletableFuture<Long> later = writer.appendRecord(new byte[1]);
    writer.raiseTimestamp(causeMillis + 1_000);

    assertThat(readTimestampMillis(waitForResult(earlier))).isEqualTo(importedMillis);
    assertThat(readTimestampMillis(waitForResult(later))).isEqualTo(causeMillis);
    assertThat(readTimestampMillis(waitForResult(writer.appendRecord(new byte[1]))))
        .isEqualTo(causeMillis + 1_000);
  }

  @RepeatedTest(2)
  void lastTimestampBoundsAnAppendThatIsHeldAfterAPause() {
    startWriter();
    process.pause();
    runMillis(3_000);
    process.resume();

    assertLastTimestampBoundsNextAppend();
  }

  @RepeatedTest(2)
  void lastTimestampOfAHeldAppendIgnoresAStepOfTheWallClock() {
    startWriter();
    for (int days : new int[] {365, -730}) {
      runMillis(5_000);
      process.shiftWallClock(Duration.ofDays(days));

      assertLastTimestampBoundsNextAppend();
    }
  }

  @RepeatedTest(2)
  void clusterTimeIsConfirmedAfterEachKindOfClockFault() {
    startWriter();
    writer.close();
    List<Runnable> faults =
        List.of(
            () -> {},
            () -> process.shiftWallClock(Duration.ofDays(1)),
            () -> process.stepClock(Duration.ofDays(-2).toNanos()),
            () -> suspendProcess(Duration.ofSeconds(30)));
    for (Runnable fault : faults) {
      runMillis(500);
      fault.run();
      long startMillis = getTrueMillis();
      ClusterTime time = waitForResult(client.readClusterTime());

      assertThat(time.timeMillis()).isBetween(startMillis - 1_100, getTrueMillis() + 1_100);
      assertThat(time.computeLatestMillis()).isBetween(startMillis, getTrueMillis() + 3_000);
    }
  }

  @RepeatedTest(2)
  void heldImportKeepsItsTimestamp() {
    startWriter();
    runMillis(5_000);
    long importedMillis = getTrueMillis() - 2_000;
    suspendProcess(Duration.ofSeconds(3));
    long sequence = waitForResult(writer.importRecord(new byte[1], importedMillis));

    assertThat(readTimestampMillis(sequence)).isEqualTo(importedMillis);
  }

  /** A limit of the fault model: the process has no sign of this fault. */
  @RepeatedTest(1)
  void unnoticedStopOfBothClocksIsCorrectedWithinAMinute() {
    startWriter();
    process.pause();
    runMillis(3_000);
    process.stepClock(Duration.ofSeconds(-3).toNanos());
    process.resume();

    assertThat(measureErrorMillis()).isBetween(-3_100L, 0L);
    runMillis(60_000);
    assertAppendHasCurrentTime();
  }

  @RepeatedTest(2)
  void appendAfterASuspensionHasTheCurrentTimeIfTheNodesAnswerLate() {
    startWriter();
    Runnable stopDropping = dropMessages(matchTimeRequests());
    suspendProcess(Duration.ofSeconds(3));
    runMillis(2_500);
    stopDropping.run();

    assertAppendHasCurrentTime();
  }

  @RepeatedTest(2)
  void firstAppendAfterASuspensionInASlowFirstOpenHasTheCurrentTime() {
    startWriter();
    writer.close();
    runMillis(500);
    HeldMessages requests = holdMessages(matchType(MessageType.APPEND));
    CompletableFuture<LogWriter> open = client.openWriter("second");
    runMillis(100);
    suspendProcess(Duration.ofSeconds(3));
    runMillis(2_500);
    requests.release();
    writer = waitForResult(open);

    assertAppendHasCurrentTime();
  }

  @RepeatedTest(2)
  void appendCommitsWithoutAnEstimateAfterAClockStepWithNoOpenLog() {
    startWriter();
    writer.close();
    runMillis(500);
    dropMessages(matchTimeRequests());
    process.shiftWallClock(Duration.ofHours(1));
    runMillis(5_000);

    CompletableFuture<Long> append =
        waitForResult(client.openWriter("second")).appendRecord(new byte[1]);
    runMillis(2_500);

    assertThat(append).isCompletedWithValue(0L);
  }

  /** Runs {@code clockFault} while the open waits for its requests of {@code delayedType}. */
  private void openSecondLog(MessageType delayedType, Runnable clockFault) {
    writer = waitForResult(startSecondOpen(delayedType, clockFault));
  }

  private CompletableFuture<LogWriter> startSecondOpen(
      MessageType delayedType, Runnable clockFault) {
    runMillis(500);
    HeldMessages requests = holdMessages(matchType(delayedType));
    CompletableFuture<LogWriter> open = client.openWriter("second");
    runMillis(100);
    clockFault.run();
    runMillis(300);
    assertThat(open).isNotDone();
    requests.release();
    return open;
  }

  private void startWriter() {
    startCluster(1);
    scheduler.skipWallClockTime(Duration.ofDays(2));
    process = startClient().getProcess();
    client = connectClient(process);
    writer = waitForResult(client.openWriter("log"));
    assertAppendHasCurrentTime();
  }

  private void suspendProcess(Duration duration) {
    process.pause();
    runMillis(duration.toMillis());
    stepMonotonicClock(duration.negated());
    process.resume();
  }

  private void stepMonotonicClock(Duration step) {
    process.stepClock(step.toNanos());
    process.shiftWallClock(step.negated());
  }

  private void assertWriterStopsBeforeAppend(CompletableFuture<Long> append) {
    assertThat(waitForResult(writer.waitForTermination()))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("beyond the cluster's time");
    assertThat(append).isCompletedExceptionally();

    writer = waitForResult(client.openWriter("log"));
    assertThat(writer.getCommittedEndSequence()).isEqualTo(1);
    assertAppendHasCurrentTime();
  }

  private void assertLastTimestampBoundsNextAppend() {
    CompletableFuture<Long> append = writer.appendRecord(new byte[1]);
    long boundMillis = writer.getLastTimestampMillis();

    assertThat(boundMillis).isLessThanOrEqualTo(getTrueMillis() + 3_100);
    assertThat(readTimestampMillis(waitForResult(append))).isLessThanOrEqualTo(boundMillis);
  }

  private void assertAppendHasCurrentTime() {
    assertThat(measureErrorMillis()).isBetween(-1_100L, 1_100L);
  }

  private long measureErrorMillis() {
    long nowMillis = getTrueMillis();
    return readTimestampMillis(waitForResult(writer.appendRecord(new byte[1]))) - nowMillis;
  }

  private long getTrueMillis() {
    return scheduler.getWallClockNanos() / 1_000_000;
  }

  private long readTimestampMillis(long sequence) {
    var records =
        waitForResult(
            client.openReader(writer.getName()).readRecords(sequence, sequence + 1, 1000));
    return records.getFirst().timestampMillis();
  }
}
