package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.FencedException;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedStandby;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** Standbys take over from an owner that releases its logs, dies or keeps writing. */
class HandoverScenarioTest extends Scenario {
  private static final int LOG_COUNT = 60;

  private final Map<String, CompletableFuture<Boolean>> releaseByLog = new LinkedHashMap<>();
  private SimulatedWriter owner;
  private SimulatedClient successor;

  @BeforeEach
  void openLog() {
    startCluster(2);
    owner = openWriter();
    commitRecords(owner, 10);
    successor = startClient();
  }

  @RepeatedTest(SEED_COUNT)
  void commitsEveryAppendOfTheOwnerUntilEachLogsTurn() {
    List<SimulatedWriter> writers = openLogs();
    List<Operation<SimulatedWriter>> handovers = startHandovers(writers);
    List<AppendHistory> appends = new ArrayList<>();
    long maxPausedCount = 0;

    for (int millis = 0; !handovers.stream().allMatch(Operation::isDone); millis++) {
      assertThat(millis).isLessThan(5_000);
      for (SimulatedWriter writer : writers) {
        CompletableFuture<Boolean> release = releaseByLog.get(writer.getLog().getName());
        if (release == null) {
          appends.addAll(sendRecords(writer, 1));
        } else if (!release.isDone() && writer.getPendingCount() == 0) {
          writer.close();
          release.complete(true);
        }
      }
      long movedCount = handovers.stream().filter(Operation::isDone).count();
      maxPausedCount = Math.max(maxPausedCount, releaseByLog.size() - movedCount);
      runMillis(1);
    }

    assertThat(appends).allMatch(AppendHistory::isAcknowledged);
    assertThat(maxPausedCount).isBetween(1L, 16L);
    for (int index = 0; index < LOG_COUNT; index++) {
      SimulatedWriter next = handovers.get(index).getValue();
      assertThat(next.getSettledEndSequence())
          .isEqualTo(writers.get(index).getCommittedEndSequence());
      commitRecords(next, 1);
    }
  }

  @RepeatedTest(SEED_COUNT)
  void sealsBothQuorumLogsInOneRoundAfterTheRelease() {
    Operation<SimulatedWriter> handover = startHandovers(List.of(owner)).getFirst();
    runMillis(500);
    commitRecords(owner, 1);
    runMillis(100);
    assertThat(handover.isDone()).isFalse();
    HeldMessages seals = holdMessages(matchType(MessageType.SEAL).and(matchSender(successor)));

    releaseByLog.get(log.getName()).complete(true);
    runMillis(5);

    assertThat(seals.getCount()).as("metadata log and segment in three zones").isEqualTo(6);
    seals.release();
    assertThat(waitForValue(handover).getSettledEndSequence()).isEqualTo(11);
  }

  @RepeatedTest(SEED_COUNT)
  void takesOverAllLogsWithinTwoReleaseTimeoutsIfTheOwnerDies() {
    List<SimulatedWriter> writers = openLogs();
    List<Operation<SimulatedWriter>> handovers = startHandovers(writers);
    waitUntil(() -> !releaseByLog.isEmpty());
    writers.forEach(writer -> sendRecords(writer, 3));
    runMillis(1);
    killClient(owner.getClient());

    assertThat(measureDuration(() -> handovers.forEach(this::waitForValue)))
        .isLessThan(Duration.ofSeconds(11));
    handovers.forEach(handover -> commitRecords(handover.getValue(), 1));
  }

  @RepeatedTest(SEED_COUNT)
  void leavesTheOwnerUnfencedIfTheSuccessorDiesBeforeTheRelease() {
    startHandovers(List.of(owner));
    runMillis(500);
    assertThat(releaseByLog).containsKey(log.getName());

    killClient(successor);
    runMillis(10_000);

    commitRecords(owner, 1);
    assertThat(openWriter().getSettledEndSequence()).isEqualTo(11);
  }

  @RepeatedTest(SEED_COUNT)
  void replaysWhatTheTailMissedOfAnOwnerThatKeepsWriting() {
    SimulatedStandby standby = successor.openStandby(log, 0);
    waitUntil(() -> standby.getNextSequence() == 10);
    Runnable resumePushes =
        dropMessages(matchType(MessageType.RECORDS).and(matchReceiver(successor)));
    commitRecords(owner, 5);
    sendRecords(owner, 20);
    assertThat(standby.getNextSequence()).isEqualTo(10);

    Operation<SimulatedWriter> takeover = standby.takeOverLog();
    waitUntil(() -> successor.getMetrics().openedWriterCount() == 1);
    assertThat(takeover.isDone()).isFalse();
    resumePushes.run();
    SimulatedWriter next = waitForValue(takeover);
    commitRecords(next, 3);
    runMillis(2_000);

    assertThat(standby.getNextSequence())
        .isEqualTo(next.getSettledEndSequence())
        .isGreaterThanOrEqualTo(15);
  }

  @RepeatedTest(SEED_COUNT)
  void releasesNothingIfTheStandbyIsBehindTheTruncationPoint() {
    waitForValue(owner.truncateLog(5));

    Operation<SimulatedWriter> handover = startHandovers(List.of(owner)).getFirst();
    waitUntil(handover::isDone);

    assertThat(handover.getFailure()).isInstanceOf(TruncatedException.class);
    assertThat(releaseByLog).isEmpty();
    commitRecords(owner, 1);
  }

  @RepeatedTest(SEED_COUNT)
  void fencesAnOwnerThatOpenedDuringTheRelease() {
    Operation<SimulatedWriter> handover = startHandovers(List.of(owner)).getFirst();
    runMillis(500);
    SimulatedWriter intermediate = openWriter();
    commitRecords(intermediate, 2);

    releaseByLog.get(log.getName()).complete(true);

    assertThat(waitForValue(handover).getSettledEndSequence()).isEqualTo(12);
    Operation<Long> check = intermediate.verifyOwnership();
    waitUntil(check::isDone);
    assertThat(check.getFailure()).isInstanceOf(FencedException.class);
  }

  @RepeatedTest(SEED_COUNT)
  void startsAllTurnsAfterAFailedReleaseWhoseTakeoverCannotSucceed() {
    List<Operation<SimulatedWriter>> handovers = startHandovers(openLogs());
    runMillis(500);
    assertThat(releaseByLog).hasSize(16);
    Runnable resumeSeals = dropMessages(matchType(MessageType.SEAL));

    releaseByLog.get("shard-0").completeExceptionally(new IllegalStateException("unreachable"));
    runMillis(500);

    assertThat(releaseByLog).hasSize(LOG_COUNT);
    resumeSeals.run();
    releaseByLog.values().forEach(release -> release.complete(true));
    handovers.forEach(this::waitForValue);
  }

  @RepeatedTest(1)
  void opensALogWhileMoreTakeoversThanPermitsWaitForTheirRelease() {
    List<Operation<SimulatedWriter>> takeovers = new ArrayList<>();
    for (int index = 0; index < 1_100; index++) {
      takeovers.add(successor.openStandby(log, 0).takeOverLog(new CompletableFuture<>()));
    }
    runMillis(500);

    Operation<SimulatedWriter> open = successor.openWriter(cluster.getOracle().getLog("other"), 0);
    runMillis(1_000);

    assertThat(open.isDone()).isTrue();
    assertThat(takeovers).noneMatch(Operation::isDone);
    commitRecords(owner, 1);
    killClient(successor);
  }

  private List<SimulatedWriter> openLogs() {
    return openAll(
        owner.getClient(),
        IntStream.range(0, LOG_COUNT)
            .mapToObj(index -> cluster.getOracle().getLog("shard-" + index))
            .toList());
  }

  private List<Operation<SimulatedWriter>> startHandovers(List<SimulatedWriter> writers) {
    return SimulatedStandby.handOverLogs(
        writers.stream().map(writer -> successor.openStandby(writer.getLog(), 0)).toList(),
        name -> releaseByLog.computeIfAbsent(name, _ -> new CompletableFuture<>()));
  }
}
