package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two processes act as the owner of one epoch, and each reaches other nodes. */
class ContradictingWriterTest {
  private static final LogName NAME = LogName.of("ledger");

  private final ScriptedCluster cluster =
      ScriptedCluster.startWithoutOracle(1, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE);

  @Test
  @ExpectedToFail(
      value = "A writer that is restored from a memory snapshot continues its segment",
      withExceptions = AssertionError.class)
  void noNodeServesTheRecordOfAWriterWhoseCloneCommittedAnother() {
    QuorumLogId id = new QuorumLogId(NAME, 0, 1, 0);
    appendRecord("a0", id, new byte[1]);
    appendRecord("b0", id, new byte[2]);
    appendRecord("c0", id, new byte[2]);
    cluster.runFor(Duration.ofSeconds(5));

    Records response = (Records) sendRequest("a0", new Read(id, 0, 1, 1024));

    assertThat(response.records().getSizeBytes()).isIn(0, RecordBatch.RECORD_HEADER_BYTES + 2);
  }

  @Test
  @ExpectedToFail(
      value =
          "R22 stops the whole partition, not only the log whose replicas contradict each other",
      withExceptions = AssertionError.class)
  void twoHistoriesOfOneLogStopNoOtherLog() {
    QuorumLogId id = QuorumLogId.ofMetadataLog(NAME, ScriptedCluster.PARTITION_COUNT);
    for (int ownerId = 1; ownerId <= 3; ownerId++) {
      appendRecord(
          ScriptedCluster.NODE_IDS.get(ownerId - 1),
          id,
          MetadataEntryCodec.encode(MetadataEntry.NONE.startEpoch(1, ownerId, 0, 0)));
    }

    cluster.startNode("a0");
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getNode("b0").getGauges().clusterState().partitions())
        .noneMatch(Membership::hasConflict);
  }

  private void appendRecord(String nodeId, QuorumLogId id, byte[] payload) {
    RecordBatch records = RecordBatch.create(id, 0, List.of(payload));
    sendRequest(nodeId, new Append(id, 1, Position.ZERO, Long.MAX_VALUE, records));
  }

  private Message sendRequest(String nodeId, Message request) {
    RawClient client = new RawClient(cluster.getNode(nodeId), "writer");
    client.sendRequest(2, request);
    cluster.runFor(Duration.ofMillis(10));
    return client.getLastResponse();
  }
}
