package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.storage.LogStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A writer that violates the protocol sends invalid or contradicting metadata entries. */
class ContradictingWriterTest {
  private static final LogName NAME = LogName.of("ledger");
  private static final QuorumLogId METADATA_LOG_ID =
      QuorumLogId.ofMetadataLog(NAME, ScriptedCluster.PARTITION_COUNT);

  private final ScriptedCluster cluster =
      ScriptedCluster.startWithoutOracle(1, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE);

  @Test
  void nodeRefusesAnInvalidEntry() {
    for (byte[] payload :
        List.of(
            new byte[3], MetadataEntryCodec.encode(MetadataEntry.NONE.startEpoch(1, 1, 0, 9)))) {
      assertThat(appendRecord("a0", METADATA_LOG_ID, payload))
          .isInstanceOfSatisfying(
              Failure.class,
              failure -> assertThat(failure.code()).isEqualTo(Failure.Code.INVALID_REQUEST));
    }
  }

  @Test
  void storedInvalidEntryFailsNoListing() {
    Position position = new Position(1, 1);
    byte[] entry =
        ByteBufUtil.getBytes(RecordBatch.create(METADATA_LOG_ID, 0, List.of(new byte[3])).data());
    for (String nodeId : ScriptedCluster.NODE_IDS) {
      LogStore store = cluster.getNode(nodeId).getStore();
      store.write(
          store.createLog(METADATA_LOG_ID),
          new ReplicaState(1, ReplicaState.NO_OWNER, position, position, 0, false, entry),
          RecordBatch.createEmpty(0));
    }
    cluster.runFor(Duration.ofSeconds(1));
    ScriptedCluster.NODE_IDS.forEach(cluster::startNode);
    cluster.waitUntilReady();
    SimulatedProcess process = cluster.createProcess("reader");

    CompletableFuture<List<String>> names =
        PuffinClient.createBuilder(String.join(",", cluster.listEndpoints()))
            .build(process, cluster.createNetwork(process))
            .listLogs("");
    cluster.waitUntil(names::isDone, Duration.ofSeconds(30));

    assertThat(names).isCompletedWithValue(List.of(NAME.toString()));
  }

  /** R22. A writer that violates the protocol is outside the fault model. */
  @Test
  void twoHistoriesOfOneLogStopExactlyItsPartition() {
    for (int ownerId = 1; ownerId <= 3; ownerId++) {
      appendRecord(
          ScriptedCluster.NODE_IDS.get(ownerId - 1),
          METADATA_LOG_ID,
          MetadataEntryCodec.encode(MetadataEntry.NONE.startEpoch(1, ownerId, 0, 0)));
    }

    cluster.startNode("a0");
    cluster.runFor(Duration.ofSeconds(10));

    List<Membership> partitions = cluster.getNode("b0").getGauges().clusterState().partitions();
    assertThat(IntStream.range(0, partitions.size()))
        .filteredOn(partition -> partitions.get(partition).hasConflict())
        .containsExactly(METADATA_LOG_ID.partition());
  }

  private Message appendRecord(String nodeId, QuorumLogId id, byte[] payload) {
    RecordBatch records = RecordBatch.create(id, 0, List.of(payload));
    return sendRequest(nodeId, new Append(id, 1, Position.ZERO, Long.MAX_VALUE, records));
  }

  private Message sendRequest(String nodeId, Message request) {
    RawClient client = new RawClient(cluster.getNode(nodeId), "writer");
    client.sendRequest(2, request);
    cluster.runFor(Duration.ofMillis(10));
    return client.getLastResponse();
  }
}
