package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Zone A stores more uncommitted records than the full volumes of zones B and C can hold. */
@Tag("slow")
class FullVolumeJoinScenarioTest extends Scenario {
  private static final int LOG_COUNT = 24;
  private static final int RECORD_BYTES = 30_000;

  private List<SimulatedWriter> writers = List.of();

  @AfterEach
  void addSpace() {
    for (SimulatedNode node : cluster.listNodes()) {
      node.getDisk().setVolumeBytes(1L << 40);
      node.getDisk().setMaxFileCount(Integer.MAX_VALUE);
    }
  }

  /** The oracle checks that each open keeps every acknowledged record. */
  @RepeatedTest(32)
  void randomFaultsBlockNoJournalAndLoseNoRecord(RepetitionInfo repetition) {
    injectRandomFaults(new RandomSource(repetition.getCurrentRepetition()));

    addSpace();

    assertLogsCanBeOpenedAndTruncated();
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-460: no node that can restore the quorum has space for the tails",
      withExceptions = AssertionError.class)
  void everyLogCanBeOpenedAndTruncatedAfterRandomFaults() {
    injectRandomFaults(new RandomSource(2));

    assertLogsCanBeOpenedAndTruncated();
  }

  private void injectRandomFaults(RandomSource random) {
    openLogs(random.pickInt(1, 2), random.pickInt(1, 4));
    fillVolumes(/* isInodeLimit= */ random.drawChance(0.3), ZONE_B, ZONE_C);
    sendTails();

    for (int faultCount = random.nextInt(1, 5); faultCount > 0; faultCount--) {
      SimulatedNode node = getVoter(random.nextInt(3));
      switch (random.nextInt(4)) {
        case 0 -> restartNodes(cluster.listNodes());
        case 1 -> pauseNode(node, random.pickInt(2000, 12_000));
        default -> restartNodes(List.of(node));
      }
      runMillis(random.nextInt(100, 5000));
      assertJournalsAreWritable();
    }
  }

  @RepeatedTest(2)
  void joinOfAThirdVoterWaitsUntilTruncationsFreeItsVolume() {
    createTailsInZoneA();

    restartNodes(List.of(getVoter(ZONE_C)));
    runMillis(5000);

    assertJournalsAreWritable();
    assertThat(getMember(ZONE_C).isVoter()).isFalse();
    assertThat(cluster.getOperator().findHealthProblem())
        .contains("joins or barriers of partition 0 wait", "free space on that volume")
        .doesNotContain("trust-disks");
    assertLogsCanBeOpenedAndTruncated();
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-460: no node that can restore the quorum has space for the tails",
      withExceptions = AssertionError.class)
  void writersTruncateTheirLogsAfterBothFullVotersHaveRestarted() {
    createTailsInZoneA();

    restartNodes(List.of(getVoter(ZONE_B), getVoter(ZONE_C)));
    waitUntil(() -> cluster.getState().getMembership(0).countVoters() == 2);

    for (SimulatedWriter writer : writers) {
      Operation<Long> truncation = writer.truncateLog(writer.getCommittedEndSequence());
      waitUntil(truncation::isDone);
      assertThat(truncation.isSuccessful()).as("%s", truncation).isTrue();
    }
    waitUntil(() -> writers.stream().allMatch(writer -> writer.getPendingCount() == 0));
  }

  @RepeatedTest(2)
  void commitsResumeAfterAPauseBesideOneFullVolume() {
    openLogs(1, 1);
    fillVolumes(/* isInodeLimit= */ false, ZONE_B);
    getVoter(ZONE_C).getProcess().pause();
    sendTails();
    waitUntil(() -> !getMember(ZONE_C).isVoter());
    runMillis(3000);

    getVoter(ZONE_C).getProcess().resume();

    assertJournalsAreWritable();
    waitUntil(() -> writers.stream().allMatch(writer -> writer.getPendingCount() == 0));
  }

  /** R18. Zone A has the only copy of the commits after an undetected rollback in zone C. */
  @RepeatedTest(SEED_COUNT)
  void commitsAreNotLostWhileTheirOnlyHolderIsUnreachable() {
    openLogs(1, 1);
    fillVolumes(/* isInodeLimit= */ false, ZONE_B);
    runMillis(3000);
    Runnable endOutage = cluster.getMetadata().addOutage(host -> true);
    MemoryDisk disk = getVoter(ZONE_C).getDisk();
    MemoryDisk.Snapshot snapshot = disk.createSnapshot();
    commitTailsWithoutNotices();
    getVoter(ZONE_C).rollBackDisk(snapshot);
    disk.setVolumeBytes(disk.getTotalBytes());
    endOutage.run();

    restartNodes(List.of(getVoter(ZONE_B), getVoter(ZONE_C)));
    runMillis(5000);

    assertThat(countPath(RarePath.ROLLBACK_UNDETECTED)).isEqualTo(1);
    Runnable reconnectZone = isolateZone(ZONE_A);
    addSpace();
    SimulatedClient successor = cluster.startClient(ZONE_B, _ -> {});
    Operation<SimulatedWriter> open = successor.openWriter(writers.getLast().getLog(), 0);
    waitUntil(open::isDone);
    assertThat(open.isSuccessful()).isFalse();
    reconnectZone.run();
    for (SimulatedWriter writer : writers) {
      assertThat(waitForValue(successor.openWriter(writer.getLog(), 0)).getSettledEndSequence())
          .isEqualTo(writer.getCommittedEndSequence());
    }
  }

  /** R18. Zone A has the only copy of the commits after an undetected rollback in zone B. */
  @RepeatedTest(SEED_COUNT)
  void commitsSurviveTheRejoinAndFailureOfTheirOnlyHolder() {
    openLogs(1, 1);
    List<SimulatedNode> nodes = IntStream.range(0, 3).mapToObj(this::getVoter).toList();
    fillVolumes(/* isInodeLimit= */ false, ZONE_C);
    nodes.get(ZONE_C).crash();
    runMillis(15_000);
    Runnable endOutage = cluster.getMetadata().addOutage(host -> true);
    MemoryDisk disk = nodes.get(ZONE_B).getDisk();
    MemoryDisk.Snapshot snapshot = disk.createSnapshot();
    commitTailsWithoutNotices();
    nodes.get(ZONE_B).rollBackDisk(snapshot);
    disk.setVolumeBytes(disk.getTotalBytes());
    endOutage.run();
    restartNodes(List.of(nodes.get(ZONE_B)));
    runMillis(5000);
    nodes.get(ZONE_C).start();
    runMillis(3000);
    restartNodes(List.of(nodes.get(ZONE_A)));
    runMillis(5000);

    Runnable reconnectZone = isolateZone(ZONE_A);
    addSpace();
    runMillis(5000);
    SimulatedClient successor = cluster.startClient(ZONE_B, _ -> {});
    waitUntil(successor.openWriter(writers.getLast().getLog(), 0)::isDone);
    reconnectZone.run();

    assertThat(countPath(RarePath.ROLLBACK_UNDETECTED)).isEqualTo(1);
    for (SimulatedWriter writer : writers) {
      assertThat(waitForValue(successor.openWriter(writer.getLog(), 0)).getSettledEndSequence())
          .isEqualTo(writer.getCommittedEndSequence());
    }
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-460: with the silent voter, the joiner would be a quorum without the tails",
      withExceptions = AssertionError.class)
  void restartedFullNodeRestoresTheQuorumBesideASilentVoter() {
    createTailsInZoneA();
    restartNodes(List.of(getVoter(ZONE_C)));
    runMillis(5000);

    getVoter(ZONE_B).getProcess().pause();

    waitUntil(() -> getMember(ZONE_C).isVoter());
  }

  /** No node learns these commits, so the records remain tails. */
  private void commitTailsWithoutNotices() {
    SimulatedClient client = writers.getFirst().getClient();
    suspendRepair();
    dropMessages(
        matchSender(client)
            .and(
                delivery ->
                    !(delivery.message() instanceof AppendFrame frame
                        && frame.getEntryCount() > 0)));
    List<AppendHistory> appends =
        writers.stream().map(writer -> writer.appendRecord(2 * RECORD_BYTES)).toList();
    waitUntil(() -> appends.stream().allMatch(AppendHistory::isAcknowledged));
    killClient(client);
  }

  private void createTailsInZoneA() {
    openLogs(1, 1);
    fillVolumes(/* isInodeLimit= */ false, ZONE_B, ZONE_C);
    sendTails();
  }

  private void openLogs(int nodesPerZone, int partitionCount) {
    startCluster(createSettings(nodesPerZone).withPartitionCount(partitionCount));
    writers =
        openAll(
            startClient(),
            IntStream.range(0, LOG_COUNT)
                .mapToObj(index -> cluster.getOracle().getLog("shard-" + index))
                .toList());
    writers.forEach(writer -> writer.appendRecord(2 * RECORD_BYTES));
    waitUntil(() -> writers.stream().allMatch(writer -> writer.getPendingCount() == 0));
  }

  /** Another program takes the free blocks or inodes, and the logs fill the remaining files. */
  private void fillVolumes(boolean isInodeLimit, int... zoneIndexes) {
    for (int zoneIndex : zoneIndexes) {
      for (SimulatedNode node : cluster.listZoneNodes(getVoter(zoneIndex))) {
        if (isInodeLimit) {
          node.getDisk().setMaxFileCount(node.getDisk().listFiles().size());
        } else {
          node.getDisk().setVolumeBytes(node.getDisk().getTotalBytes());
        }
      }
    }
    for (int round = 0; !areVotersFull(zoneIndexes); round++) {
      assertThat(round).isLessThan(1000);
      writers.get(round % LOG_COUNT).appendRecord(10_000);
      runMillis(100);
    }
  }

  private boolean areVotersFull(int... zoneIndexes) {
    return IntStream.of(zoneIndexes).allMatch(index -> getVoter(index).getStore().isFull());
  }

  private void sendTails() {
    writers.forEach(writer -> writer.appendRecord(RECORD_BYTES));
    runMillis(200);
  }

  private void restartNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::crash);
    runMillis(1500);
    nodes.forEach(SimulatedNode::start);
  }

  private void pauseNode(SimulatedNode node, long durationMillis) {
    node.getProcess().pause();
    runMillis(durationMillis);
    node.getProcess().resume();
  }

  private void assertJournalsAreWritable() {
    for (SimulatedNode node : cluster.listNodes()) {
      long writeOffset = node.getStore().getWriteOffset();
      waitUntil(() -> node.getStore().getDurableOffset() >= writeOffset);
    }
  }

  /** An open may wait for the space that the truncation of another log frees. */
  private void assertLogsCanBeOpenedAndTruncated() {
    killClient(writers.getFirst().getClient());
    SimulatedClient successor = startClient();
    List<LogHistory> remainingLogs = new ArrayList<>();
    writers.forEach(writer -> remainingLogs.add(writer.getLog()));
    while (!remainingLogs.isEmpty()) {
      assertThat(remainingLogs.removeIf(history -> tryTruncateLog(successor, history)))
          .as("a truncation of one of %d logs", remainingLogs.size())
          .isTrue();
    }
    waitUntil(cluster::hasAllVoters);
  }

  private boolean tryTruncateLog(SimulatedClient client, LogHistory history) {
    Operation<SimulatedWriter> open = client.openWriter(history, 0);
    waitUntil(open::isDone);
    if (!open.isSuccessful()) {
      return false;
    }
    Operation<Long> truncation =
        open.getValue().truncateLog(open.getValue().getSettledEndSequence());
    waitUntil(truncation::isDone);
    return truncation.isSuccessful();
  }
}
