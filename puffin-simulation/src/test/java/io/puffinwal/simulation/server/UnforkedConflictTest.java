package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * R22: two histories of a log without a fork of the cluster state. Only c0 holds the first, as if
 * the memory and the disks of a0 and b0 had been rolled back.
 */
@Tag("slow")
class UnforkedConflictTest extends RebuildFixture {
  private static final String LOG_NAME = "ledger";

  private QuorumLogId metadataLogId;

  @BeforeEach
  void startNodes() {
    startCluster(1, 1);
    metadataLogId = cluster.getState().getMetadataLogId(LogName.of(LOG_NAME));
  }

  /**
   * A limit of the fault model: replicas compare only the epochs that both entries list. During an
   * outage of the metadata store, c0 remains a voter and needs no join.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterHistoryContinuesIfItHasArchivedTheDifferingEpochs(boolean remainsVoter) {
    Runnable endOutage = remainsVoter ? cluster.metadata.addOutage(_ -> true) : () -> {};
    Runnable reconnect = isolateThirdNode();
    MetadataEntry entry = MetadataEntry.NONE.startEpoch(1, 1, 0, 0).startEpoch(2, 2, 5, 0);
    commitOnThirdNode(metadataLogId, 2, 1, MetadataEntryCodec.encode(entry));
    PuffinClient client = createClient(cluster.createProcess("operator"), 8);
    writeEpochs(client, 20);
    assertThat(hasConflict()).isFalse();

    reconnect.run();
    cluster.runFor(SETTLING_DURATION);
    endOutage.run();
    cluster.runFor(SETTLING_DURATION);

    assertThat(hasConflict()).isFalse();
    killNodes(List.of("a0"));
    assertThat(waitForResult(waitForResult(client.openWriter(LOG_NAME)).appendRecord(new byte[1])))
        .isEqualTo(20);
  }

  /** Node c0 lists epochs that the others have archived, and no node can read an archive. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unavailableArchiveOfOneHistoryIsNoConflictAndBlocksNoJoin(boolean remainsVoter) {
    PuffinClient client = createClient(cluster.createProcess("operator"), 8);
    writeEpochs(client, 15);
    cluster.runFor(SETTLING_DURATION);
    Runnable endOutage = remainsVoter ? cluster.metadata.addOutage(_ -> true) : () -> {};
    Runnable reconnect = isolateThirdNode();
    writeEpochs(client, 20);
    cluster
        .machines
        .getNetwork()
        .addDropFilter(
            delivery ->
                delivery.message() instanceof Read read
                    && read.id().isArchive()
                    && delivery.sender().getHost().isStorageNode());
    if (!remainsVoter) {
      cluster.startNode("c0");
    }

    reconnect.run();
    cluster.runFor(SETTLING_DURATION);
    endOutage.run();
    cluster.runFor(SETTLING_DURATION);

    assertThat(hasConflict()).isFalse();
    assertThat(cluster.getState().partitions())
        .allMatch(membership -> membership.countVoters() == 3);
    killNodes(List.of("a0"));
    assertThat(waitForResult(client.openWriter(LOG_NAME)).getSettledEndSequence()).isEqualTo(35);
  }

  private void writeEpochs(PuffinClient client, int epochCount) {
    for (int count = 0; count < epochCount; count++) {
      waitForResult(waitForResult(client.openWriter(LOG_NAME)).appendRecord(new byte[1]));
    }
  }

  /** R9: an open that all voters answer leaves no marker. */
  @Test
  void takeoverWithoutAMarkerDoesNotHideAConflict() {
    PuffinClient client = createClient();
    waitForResult(waitForResult(client.openWriter(LOG_NAME)).appendRecord(new byte[1]));
    cluster.runFor(SETTLING_DURATION);
    QuorumLogId segmentId = getOpenSegmentId(metadataLogId);
    waitForResult(client.openWriter(LOG_NAME));
    cluster.runFor(SETTLING_DURATION);
    LogStore store = cluster.getNode("c0").getStore();
    StoredLog replica =
        store.listLogs().stream().filter(log -> log.getId().equals(segmentId)).findFirst().get();
    assertThat(replica.getState().position()).isEqualTo(new Position(1, 1));
    Position end = new Position(1, 2);
    store.write(
        replica,
        new ReplicaState(1, ReplicaState.NO_OWNER, end, end, 0, false, new byte[0]),
        RecordBatch.create(segmentId, 1, List.of("first-history".getBytes(UTF_8))));
    cluster.runFor(Duration.ofMillis(50));

    cluster.startNode("c0");
    cluster.runFor(SETTLING_DURATION);

    assertThat(hasConflict()).isTrue();
    assertThat(cluster.getState().getMembership(1 - segmentId.partition()).hasConflict()).isFalse();
  }

  /**
   * A limit of the fault model: the records look like a deleted segment that a stale minority has
   * committed.
   */
  @Test
  void laterHistoryContinuesIfItHasDeletedTheOpenSegmentOfTheEarlierOne() {
    runClient(client -> client.openWriter(LOG_NAME));
    cluster.runFor(SETTLING_DURATION);
    QuorumLogId segmentId = getOpenSegmentId(metadataLogId);
    Runnable reconnect = isolateThirdNode();
    commitOnThirdNode(segmentId, 1, 0, "first-history".getBytes(UTF_8));
    for (int count = 0; count < 3; count++) {
      runClient(client -> client.openWriter(LOG_NAME));
    }
    cluster.runFor(SETTLING_DURATION);

    reconnect.run();
    cluster.runFor(SETTLING_DURATION.multipliedBy(4));

    assertThat(hasConflict()).isFalse();
    assertThat(appendInPartition(0, LOG_NAME, "second-history")).isZero();
  }

  /** The other log shows no contradiction, because c0 has never received its lost record. */
  @Test
  void conflictStopsAnotherLogThatHasLostARecord() {
    String otherName = findLog(metadataLogId.partition());
    PuffinClient client = createClient();
    LogWriter writer = openInPartition(client, metadataLogId.partition(), otherName);
    cluster.runFor(SETTLING_DURATION);
    QuorumLogId segmentId =
        getOpenSegmentId(cluster.getState().getMetadataLogId(LogName.of(otherName)));
    Runnable reconnect = isolateThirdNode();
    MetadataEntry entry = MetadataEntry.NONE.startEpoch(1, 1, 0, 0);
    commitOnThirdNode(metadataLogId, 1, 0, MetadataEntryCodec.encode(entry));
    waitForResult(client.openWriter(LOG_NAME));
    long lostSequence = waitForResult(writer.appendRecord(new byte[1]));
    client.close();
    cluster.runFor(SETTLING_DURATION);
    for (String nodeId : List.of("a0", "b0")) {
      LogStore store = cluster.getNode(nodeId).getStore();
      store.removeLog(
          store.listLogs().stream().filter(log -> log.getId().equals(segmentId)).findFirst().get());
      store.probeDisk();
    }
    cluster.runFor(Duration.ofMillis(20));
    killNodes(nodeIds);
    reconnect.run();
    startNodes(nodeIds);

    CompletableFuture<Long> append =
        createClient().openWriter(otherName).thenCompose(next -> next.appendRecord(new byte[2]));
    cluster.runFor(TIMEOUT);

    assertThat(append).as("lostSequence=%d", lostSequence).isCompletedExceptionally();
    assertThat(hasConflict()).isTrue();
  }

  private QuorumLogId getOpenSegmentId(QuorumLogId id) {
    return cluster.getNode("c0").getStore().listLogs().stream()
        .filter(log -> log.getId().equals(id))
        .map(log -> MetadataEntryCodec.decode(log.getState().copyEntryPayload()))
        .findFirst()
        .orElseThrow()
        .findOpenSegment()
        .getId(id.name());
  }

  private Runnable isolateThirdNode() {
    return cluster.cutLinks(
        (source, destination) -> source.equals("c0") != destination.equals("c0"));
  }

  private void commitOnThirdNode(QuorumLogId id, long epoch, long index, byte[] payload) {
    RecordBatch record = RecordBatch.create(id, index, List.of(payload));
    RawClient writer = new RawClient(cluster.getNode("c0"), "writer");
    writer.sendRequest(
        2, new Append(id, epoch, new Position(epoch, index + 1), Long.MAX_VALUE, record));
    cluster.runFor(Duration.ofMillis(50));
    if (!(writer.getLastResponse() instanceof AppendResponse response)
        || response.result() != Result.OK) {
      throw new IllegalStateException("Append was refused: response=" + writer.getLastResponse());
    }
  }

  private boolean hasConflict() {
    return cluster.getState().partitions().stream().anyMatch(Membership::hasConflict);
  }
}
