package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.KnownIssue;
import io.puffinwal.storage.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Clients that keep running while acknowledged writes are lost beyond the fault model. */
class UnnoticedLossTest extends LossFixture {
  @Test
  void writerWithAStaleStateAcknowledgesNothingAfterTheLossOfItsOpen() {
    assertNoAcknowledgementAfterTheLossOfTheOpen(/* isStateDelayed= */ true);
  }

  @Test
  void writerAcknowledgesNothingAfterTheLossOfItsOpen() {
    assertNoAcknowledgementAfterTheLossOfTheOpen(/* isStateDelayed= */ false);
  }

  @Test
  void tailFailsAfterAForkThatLooksLossless() {
    assertTailFails(this::loseRecordInFork);
  }

  @Test
  void tailFailsAfterARebuildFromRestoredDisks() {
    assertTailFails(this::loseRecordInRebuild);
  }

  @Test
  void tailFailsAfterAFalseStatement() {
    assertTailFails(this::loseRecordByFalseStatement);
  }

  @Test
  void consumerSkipsNoReplacementAfterAForkThatLooksLossless() {
    assertConsumerSkipsNoReplacement(this::loseRecordInFork);
  }

  @Test
  void consumerSkipsNoReplacementAfterARebuildFromRestoredDisks() {
    assertConsumerSkipsNoReplacement(this::loseRecordInRebuild);
  }

  @Test
  @ExpectedToFail(
      value = "KI-610: no history number marks the loss below feature level 7",
      withExceptions = KnownIssue.Reproduced.class)
  void consumerSkipsNoReplacementAfterAFalseStatementAtLevel6() {
    startCluster(1, 2);
    cluster.changeState(state -> state.withFeatureLevel(Release.RELEASE_040_FEATURE_LEVEL));
    String name = findLog(0);
    openConsumer(name).close();
    loseRecordByFalseStatement(name, () -> {});
    appendReplacements(name);

    storeCursor(name, /* sequence= */ 2, /* epoch= */ 0, IntStream.range(0, 2));

    List<String> payloads = listPayloads(pollPages(openConsumer(name)));
    assertThat(payloads).endsWith("next");
    KnownIssue.assertFixed(() -> assertThat(payloads).contains("replacement"));
  }

  @Test
  void consumerSkipsNoReplacementWithoutALateCommit() {
    startCluster(1, 2);
    String name = findLog(0);
    openConsumer(name).close();
    loseRecordInRebuild(name, () -> {});
    appendReplacements(name);

    assertThat(listPayloads(pollPages(openConsumer(name)))).endsWith("replacement", "next");
  }

  /** The writer's entry is in partition 0, and its records are in partition 1. */
  private void assertNoAcknowledgementAfterTheLossOfTheOpen(boolean isStateDelayed) {
    startCluster(1, 2);
    String name = findLog(0);
    openConsumer(name).close();
    var isDropping = new AtomicBoolean();
    Set<MessageType> stateRequestTypes =
        Set.of(MessageType.GET_CLUSTER_STATE, MessageType.GET_CLUSTER_DELTA);
    PuffinClient client =
        createInterceptedClient(
            request ->
                isDropping.get() && stateRequestTypes.contains(request.getType()) ? null : request);
    openInPartition(client, 1, name);
    List<LogWriter> writers = new ArrayList<>();
    loseWrites(
        0,
        () -> {
          writers.add(waitForResult(client.openWriter(name)));
          waitForResult(writers.getFirst().appendRecord("lost".getBytes(UTF_8)));
          isDropping.set(isStateDelayed);
        });

    CompletableFuture<Long> append = writers.getFirst().appendRecord("next".getBytes(UTF_8));
    cluster.runFor(SETTLING_DURATION);

    assertThat(runClient(reader -> reader.openReader(name).getRange()).endSequenceExclusive())
        .isEqualTo(1);
    assertThat(append.state()).isNotEqualTo(Future.State.SUCCESS);
  }

  private void assertTailFails(LossScript loss) {
    startCluster(1, 2);
    String name = findLog(0);
    openConsumer(name).close();
    List<RecordingSubscriber> tails = new ArrayList<>();
    loss.loseRecord(name, () -> tails.add(startTail(name, 1)));
    assertThat(tails.getFirst().payloads).containsExactly("lost");

    appendReplacements(name);

    assertThat(tails.getFirst().end)
        .as("end of a tail with payloads=%s", tails.getFirst().payloads)
        .isCompletedExceptionally();
  }

  /** The commit of the lost record arrives after its replacement, and has no tag. */
  private void assertConsumerSkipsNoReplacement(LossScript loss) {
    startCluster(1, 2);
    String name = findLog(0);
    openConsumer(name).close();
    consumerId = cluster.getState().consumers().listByName("warehouse").getFirst().getId();
    loss.loseRecord(name, () -> {});
    appendReplacements(name);

    storeCursor(name, /* sequence= */ 2, /* epoch= */ 0, IntStream.range(0, 2));

    List<String> payloads = listPayloads(pollPages(openConsumer(name)));
    assertThat(payloads).endsWith("next");
    assertThat(payloads).contains("replacement");
  }

  private void appendReplacements(String name) {
    assertThat(openAndAppend(name, "replacement")).isEqualTo(1);
    openAndAppend(name, "next");
    cluster.runFor(SETTLING_DURATION);
  }

  /** Rolls back all disks of partition 1, which has had no join since their snapshot. */
  private void loseRecordInFork(String name, Runnable beforeLoss) {
    List<String> holderIds = listNodeIds(1);
    LogWriter writer = openInPartition(createClient(), 1, name);
    cluster.runFor(SETTLING_DURATION);
    var backup = cluster.metadata.copyValues();
    var snapshotsByDisk = createSnapshots(holderIds);
    killNodes(List.of(getVoterId(0)));
    startNodes(nodeIds);
    waitForResult(writer.appendRecord("lost".getBytes(UTF_8)));
    writer.close();
    beforeLoss.run();
    killNodes(nodeIds);
    snapshotsByDisk.forEach(MemoryDisk::restoreSnapshot);
    cluster.machines.replaceMetadata(backup);
    startNodes(holderIds);
    startNodes(nodeIds);
    startNodes(nodeIds);
    assertThat(rebuildMetadata(/* acceptsUnreachable= */ false).rivalPartitions()).isEmpty();
    cluster.runFor(SETTLING_DURATION);
    startNodes(nodeIds);
  }

  /** Rebuilds the metadata without c1, from disks that precede that node's join. */
  private void loseRecordInRebuild(String name, Runnable beforeLoss) {
    List<String> reachableIds = List.of("a0", "a1", "b0", "b1", "c0");
    drainNodes(List.of("c1"));
    var snapshotsByDisk = createSnapshots(reachableIds);
    setMode(List.of("c1"), NodeInfo.Mode.ACTIVE);
    drainNodes(List.of("c0"));
    openAndAppend(name, "lost");
    beforeLoss.run();
    killNodes(nodeIds);
    snapshotsByDisk.forEach(MemoryDisk::restoreSnapshot);
    cluster.machines.replaceMetadata(Map.of());
    startNodes(reachableIds);
    rebuildMetadata(/* acceptsUnreachable= */ false);
    cluster.runFor(SETTLING_DURATION);
    startNodes(reachableIds);
  }

  private void loseRecordByFalseStatement(String name, Runnable beforeLoss) {
    loseWrites(
        0,
        () -> {
          assertThat(appendInPartition(0, name, "lost")).isEqualTo(1);
          beforeLoss.run();
        });
  }

  private List<String> listNodeIds(int partition) {
    return cluster.getState().getMembership(partition).members().stream()
        .map(Member::nodeId)
        .toList();
  }

  private interface LossScript {
    /** Appends the record at sequence 1, runs {@code beforeLoss}, and loses that record. */
    void loseRecord(String name, Runnable beforeLoss);
  }
}
