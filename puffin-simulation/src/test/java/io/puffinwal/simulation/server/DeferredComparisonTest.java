package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * R22: c0 replaces an entry whose epochs a0 and b0 have archived, and cannot compare the two at
 * once. In a conflict, only c0 holds the first history, as in {@link UnforkedConflictTest}.
 */
@Tag("slow")
class DeferredComparisonTest extends RebuildFixture {
  private static final String LOG_NAME = "ledger";
  private static final Duration READ_OUTAGE_DURATION = Duration.ofSeconds(30);

  /** Epoch 1 has five records, whereas the client's epochs have one. */
  private static final MetadataEntry CONFLICTING_ENTRY =
      MetadataEntry.NONE.startEpoch(1, 1, 0, 0).startEpoch(2, 2, 5, 0);

  private PuffinClient client;
  private Runnable endMetadataOutage = () -> {};
  private Runnable reconnect;

  @BeforeEach
  void startNodes() {
    startCluster(1, 1);
    SimulatedProcess process = cluster.createProcess("operator");
    client =
        PuffinClient.createBuilder(String.join(",", cluster.listEndpoints()))
            .setMaxEntryItemCount(8)
            .setOutcomeRetention(Duration.ZERO)
            .build(process, cluster.createNetwork(process));
  }

  /** The later takeovers replace the archive that was unavailable. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unavailableArchiveDoesNotHideAConflict(boolean remainsVoter) {
    writeTwoHistories(remainsVoter);
    Runnable allowReads = reconnectWithoutReads();
    writeEpochs(LOG_NAME, 40);
    cluster.runFor(READ_OUTAGE_DURATION);

    allowReads.run();

    assertThat(settleAndCheckConflict()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unavailableArchiveOfOneHistoryIsNoConflict(boolean remainsVoter) {
    writeEpochs(LOG_NAME, 15);
    isolateThirdNode(remainsVoter);
    writeEpochs(LOG_NAME, 20);
    Runnable allowReads = reconnectWithoutReads();
    writeEpochs(LOG_NAME, 40);
    allowReads.run();

    assertThat(settleAndCheckConflict()).isFalse();

    List<Read> archiveReads = new ArrayList<>();
    cluster
        .machines
        .getNetwork()
        .addDropFilter(
            delivery -> {
              if (delivery.message() instanceof Read read && read.id().isArchive()) {
                archiveReads.add(read);
              }
              return false;
            });
    waitForResult(waitForResult(client.openWriter(LOG_NAME)).deleteLog());
    cluster.runFor(SETTLING_DURATION);
    archiveReads.clear();
    cluster.runFor(READ_OUTAGE_DURATION);
    assertThat(archiveReads).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void comparesMoreLogsThanItReadsAtOnce(boolean hasTwoHistories) {
    List<String> names = new ArrayList<>();
    IntStream.range(0, 70).forEach(index -> names.add("other-" + index));
    names.forEach(name -> writeEpochs(name, 3));
    isolateThirdNode(true);
    if (hasTwoHistories) {
      commitOnThirdNode(LOG_NAME, CONFLICTING_ENTRY, new Position(2, 2));
    }
    names.add(LOG_NAME);
    names.forEach(name -> writeEpochs(name, 20));
    dropMessages(MessageType.SYNCHRONIZE);
    dropMessages(MessageType.RELAY);
    reconnect.run();
    cluster.runFor(SETTLING_DURATION);

    names.forEach(this::copyEntryToThirdNode);

    assertThat(settleAndCheckConflict()).isEqualTo(hasTwoHistories);
  }

  @Test
  void archiveThatNoNodeStoresBlocksNoJoin() {
    writeEpochs(LOG_NAME, 3);
    isolateThirdNode(false);
    commitOnThirdNode(LOG_NAME, createEntryWithMissingArchive(30, 3), new Position(30, 30));
    cluster.runFor(SETTLING_DURATION);

    reconnect.run();

    assertAllRecordsSurvive();
  }

  @Test
  @ExpectedToFail(
      value = "The summary of a replaced entry is only in memory",
      withExceptions = AssertionError.class)
  void restartDoesNotHideAConflict() {
    writeTwoHistories(true);
    Runnable allowReads = reconnectWithoutReads();

    cluster.startNode("c0");
    allowReads.run();

    assertThat(settleAndCheckConflict()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A comparison that exceeds the heap budget of the summaries is dropped",
      withExceptions = AssertionError.class)
  void exhaustedBudgetDoesNotHideAConflict() {
    writeTwoHistories(true);
    for (long epoch = 2; epoch < 4000; epoch += 2) {
      commitOnThirdNode(
          "faulty", createEntryWithMissingArchive(epoch, 0), new Position(epoch, epoch));
      cluster.runFor(Duration.ofMillis(1));
    }

    copyEntryToThirdNode(LOG_NAME);
    cluster.runFor(READ_OUTAGE_DURATION);
    reconnect.run();

    assertThat(settleAndCheckConflict()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "The later entry says nothing about the epochs that it has forgotten",
      withExceptions = AssertionError.class)
  void forgottenEpochsDoNotHideAConflict() {
    writeTwoHistories(false);
    for (int count = 0; count < 600; count++) {
      cluster.runFor(Duration.ofMillis(50));
      LogWriter writer = waitForResult(client.openWriter(LOG_NAME));
      waitForResult(writer.truncateLog(waitForResult(writer.appendRecord(new byte[1])) + 1));
    }
    byte[] payload = getEntryState("a0", LOG_NAME).copyEntryPayload();
    EpochHistory history = MetadataEntryCodec.decode(payload).history();
    if (history.oldestResolvableEpoch() <= CONFLICTING_ENTRY.epoch()) {
      throw new IllegalStateException("Epochs are not forgotten: history=" + history);
    }

    reconnect.run();

    assertThat(settleAndCheckConflict()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "The earlier entry's last range is in an archive that no node stores any longer",
      withExceptions = AssertionError.class)
  void deletedArchiveOfTheEarlierEntryDoesNotHideAConflict() {
    isolateThirdNode(true);
    commitOnThirdNode(LOG_NAME, createEntryWithMissingArchive(30, 20), new Position(30, 2));
    writeEpochs(LOG_NAME, 20);
    waitForResult(client.openWriter(LOG_NAME, 40));
    writeEpochs(LOG_NAME, 20);

    reconnect.run();

    assertThat(settleAndCheckConflict()).isTrue();
  }

  /** Returns the first entry of {@code epoch}, whose only archive spans all earlier epochs. */
  private static MetadataEntry createEntryWithMissingArchive(long epoch, long startSequence) {
    Archive archive =
        new Archive(
            epoch, QuorumLogId.FIRST_ARCHIVE_ORDINAL, 1, epoch - 1, 0, startSequence, 0, 1, 0);
    return MetadataEntry.NONE
        .startEpoch(epoch, 1, startSequence, 0)
        .withHistory(new EpochHistory(0, List.of(archive), List.of()));
  }

  private void writeTwoHistories(boolean remainsVoter) {
    isolateThirdNode(remainsVoter);
    commitOnThirdNode(LOG_NAME, CONFLICTING_ENTRY, new Position(2, 2));
    writeEpochs(LOG_NAME, 20);
  }

  private void writeEpochs(String name, int epochCount) {
    for (int count = 0; count < epochCount; count++) {
      waitForResult(waitForResult(client.openWriter(name)).appendRecord(new byte[1]));
    }
  }

  /** During an outage of the metadata store, c0 remains a voter. Otherwise it has to join. */
  private void isolateThirdNode(boolean remainsVoter) {
    cluster.runFor(SETTLING_DURATION);
    if (remainsVoter) {
      endMetadataOutage = cluster.metadata.addOutage(_ -> true);
    }
    Runnable restoreLinks =
        cluster.cutLinks((source, destination) -> source.equals("c0") != destination.equals("c0"));
    reconnect =
        () -> {
          if (!remainsVoter) {
            cluster.startNode("c0");
          }
          restoreLinks.run();
        };
  }

  /** Lets c0 replace its entry while no node can read an archive. Returns the end of that fault. */
  private Runnable reconnectWithoutReads() {
    Runnable allowReads =
        cluster
            .machines
            .getNetwork()
            .addDropFilter(
                delivery ->
                    delivery.getProtocolType() == MessageType.READ
                        && delivery.sender().getHost().isStorageNode());
    reconnect.run();
    cluster.runFor(READ_OUTAGE_DURATION);
    endMetadataOutage.run();
    cluster.runFor(READ_OUTAGE_DURATION);
    if (!getEntryState("c0", LOG_NAME).position().equals(getEntryState("a0", LOG_NAME).position())
        || hasConflict()) {
      throw new IllegalStateException("c0 has not replaced its entry without a conflict");
    }
    return allowReads;
  }

  private void dropMessages(MessageType type) {
    cluster.machines.getNetwork().addDropFilter(delivery -> delivery.getProtocolType() == type);
  }

  private QuorumLogId getMetadataLogId(String name) {
    return QuorumLogId.ofMetadataLog(LogName.of(name), ScriptedCluster.PARTITION_COUNT);
  }

  private ReplicaState getEntryState(String nodeId, String name) {
    QuorumLogId id = getMetadataLogId(name);
    return cluster.getNode(nodeId).getStore().listLogs().stream()
        .filter(log -> log.getId().equals(id))
        .findFirst()
        .orElseThrow()
        .getState();
  }

  private void copyEntryToThirdNode(String name) {
    ReplicaState state = getEntryState("a0", name);
    commitOnThirdNode(name, MetadataEntryCodec.decode(state.copyEntryPayload()), state.position());
  }

  /** Takes no simulated time. */
  private void commitOnThirdNode(String name, MetadataEntry entry, Position position) {
    QuorumLogId id = getMetadataLogId(name);
    RecordBatch record =
        RecordBatch.create(id, position.end() - 1, List.of(MetadataEntryCodec.encode(entry)));
    RawClient writer = new RawClient(cluster.getNode("c0"), "writer");
    writer.sendRequest(2, new Append(id, position.epoch(), position, Long.MAX_VALUE, record));
    if (!getEntryState("c0", name).position().equals(position)) {
      throw new IllegalStateException("Append was refused: response=" + writer.getLastResponse());
    }
    writer.close();
  }

  private boolean settleAndCheckConflict() {
    cluster.runFor(READ_OUTAGE_DURATION);
    endMetadataOutage.run();
    cluster.runFor(READ_OUTAGE_DURATION);
    return hasConflict();
  }

  private boolean hasConflict() {
    return cluster.getState().partitions().stream().anyMatch(Membership::hasConflict);
  }
}
