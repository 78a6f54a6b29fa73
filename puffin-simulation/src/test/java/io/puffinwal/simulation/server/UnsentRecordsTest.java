package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.ChangeNode;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.Delete;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A faulty writer sends every second record of a segment to one voter, and announces all as
 * committed. The gaps must block neither a join nor a drain, and no stored record may be lost.
 */
class UnsentRecordsTest {
  private static final QuorumLogId SEGMENT_ID = new QuorumLogId(LogName.of("ledger"), 0, 1, 0);

  /** Each stored record is one range, so these take several pages. */
  private static final int STORED_COUNT = 600;

  private static final int UNSENT_COUNT = STORED_COUNT;
  private static final Position END = new Position(1, STORED_COUNT + UNSENT_COUNT);

  private ScriptedCluster cluster;
  private String firstVoterId;

  @BeforeEach
  void writeSegmentWithGaps() {
    cluster = ScriptedCluster.startWithoutOracle(1, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE, 2);
    firstVoterId = getVoterId(1);
    RawClient writer = new RawClient(cluster.getNode(firstVoterId), "writer");
    for (long index = 1; index < END.end(); index += 2) {
      RecordBatch records = RecordBatch.create(SEGMENT_ID, index, List.of(new byte[1]));
      writer.sendRequest(
          2, new Append(SEGMENT_ID, 1, new Position(1, index), Long.MAX_VALUE, records));
    }
  }

  @Test
  void drainEndsOnceEveryZoneHasTheStoredRecords() {
    changeNode(ChangeNode.Operation.DRAIN);

    cluster.waitUntil(this::isReleased, Duration.ofSeconds(60));

    for (int zoneIndex = 0; zoneIndex < 3; zoneIndex++) {
      assertThat(getMissingRecordCount(getVoterId(zoneIndex))).isEqualTo(UNSENT_COUNT);
    }
    // A running node exits when it is removed, which the fixture reports as a failure.
    cluster.pauseNode(firstVoterId);
    assertThat(changeNode(ChangeNode.Operation.REMOVE)).isInstanceOf(ClusterStateResponse.class);
  }

  /** The voters cannot tell unsent records from ones that only the destroyed node holds. */
  @Test
  void destroyedNodeIsRemovedOnceTheNamedLogIsDeleted() {
    cluster.runFor(Duration.ofSeconds(30));
    cluster.killNode(firstVoterId);
    changeNode(ChangeNode.Operation.DRAIN);
    cluster.runFor(Duration.ofSeconds(60));
    assertThat(changeNode(ChangeNode.Operation.REMOVE)).asString().contains("log=ledger");

    for (int zoneIndex = 0; zoneIndex < 3; zoneIndex++) {
      new RawClient(cluster.getNode(getVoterId(zoneIndex)), "writer")
          .sendRequest(2, new Delete(SEGMENT_ID));
    }
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(changeNode(ChangeNode.Operation.REMOVE)).isInstanceOf(ClusterStateResponse.class);
  }

  @Test
  void restartedVotersJoin() {
    for (int zoneIndex = 0; zoneIndex < 3; zoneIndex++) {
      cluster.runFor(Duration.ofSeconds(10));
      cluster.restartNode(getVoterId(zoneIndex));
    }

    cluster.runFor(Duration.ofSeconds(1));
    assertThat(getState().getMembership(0).countVoters()).isEqualTo(3);
  }

  private boolean isReleased() {
    return !getState().getMembership(0).involvesNode(firstVoterId);
  }

  private Message changeNode(ChangeNode.Operation operation) {
    RawClient operator = new RawClient(cluster.getNode("a0"), "operator");
    operator.sendRequest(2, new ChangeNode(operation, firstVoterId, "", ""));
    cluster.runFor(Duration.ofSeconds(5));
    return operator.getLastResponse();
  }

  private long getMissingRecordCount(String nodeId) {
    return cluster.getNode(nodeId).getGauges().repair().missingRecordCount();
  }

  private String getVoterId(int zoneIndex) {
    return getState().getMembership(0).members().get(zoneIndex).nodeId();
  }

  private ClusterState getState() {
    return cluster.getNode("a0").getGauges().clusterState();
  }
}
