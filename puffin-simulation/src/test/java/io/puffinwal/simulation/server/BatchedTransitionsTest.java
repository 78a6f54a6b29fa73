package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.JoinRead;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeMetadata;
import io.puffinwal.protocol.message.RecordJoins;
import io.puffinwal.protocol.message.RecordStart;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.server.metadata.Lineage;
import io.puffinwal.server.metadata.StoredClusterState;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Starts, joins and barriers that another node writes. All durations are simulated time. */
@Tag("slow")
class BatchedTransitionsTest {
  private static final int NODES_PER_ZONE = 30;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private ScriptedCluster cluster = ScriptedCluster.startWithBusyDisks(1, 3, 9);

  @Test
  void startsAllNodesWithFewWrites() {
    cluster = ScriptedCluster.startWithBusyDisks(1, NODES_PER_ZONE, 256);

    // An incarnation is the number of all writes up to that start, including those of joins.
    int nodeCount = cluster.getState().nodes().size();
    assertThat(cluster.getState().nodes().values().stream().map(NodeInfo::incarnation).distinct())
        .hasSizeLessThan(NODES_PER_ZONE)
        .allMatch(incarnation -> incarnation < nodeCount);
  }

  @Test
  void losesAndRestoresZoneWithFewerWritesThanItHasNodes() {
    cluster = ScriptedCluster.startWithBusyDisks(1, NODES_PER_ZONE, 256);
    List<String> nodeIds = List.copyOf(cluster.getState().nodes().headMap("b").keySet());
    long initialVersion = cluster.getState().version();

    nodeIds.forEach(cluster::killNode);
    cluster.runFor(TIMEOUT);
    long outageVersion = cluster.getState().version();
    assertThat(cluster.getState().partitions())
        .allMatch(membership -> membership.countVoters() == 2 && !membership.needsBarrier());
    nodeIds.forEach(cluster::startNode);
    cluster.waitUntil(cluster::hasAllVoters, TIMEOUT);

    assertThat(outageVersion - initialVersion).isLessThan(NODES_PER_ZONE);
    assertThat(cluster.getState().version() - outageVersion).isLessThan(NODES_PER_ZONE);
  }

  @Test
  void startsAndJoinsIfNoPeerWritesTransitions() {
    dropMessages(message -> message instanceof RecordStart || message instanceof RecordJoins);

    cluster.getState().nodes().keySet().forEach(cluster::startNode);

    cluster.runFor(Duration.ofSeconds(30));
    assertThat(cluster.hasAllVoters()).isTrue();
    assertThat(cluster.getState().nodes().values()).allMatch(node -> node.incarnation() > 9);
  }

  @Test
  void acceptsJoinsBeforeTheyAreWritten() {
    Lineage.Write base = getLastWrite();
    cluster.metadata.dropRequests(cluster.getNode(cluster.getControllerId()).getProcess());

    RawClient joiner =
        send(new RecordJoins(findFollowerId(), base.version(), base.writerId(), List.of()));
    cluster.runFor(Duration.ofMillis(50));

    assertThat(joiner.getLastResponse()).isInstanceOf(StateNotice.class);
  }

  @Test
  void followerRefusesStartWhoseWritesKeepConflicting() {
    String recorderId = cluster.getControllerId().equals("a1") ? "a2" : "a1";
    long expectedIncarnation = cluster.getState().getNode(findFollowerId()).incarnation();
    var starter = new RawClient(cluster.getNode(recorderId), "peer");

    starter.sendRequest(2, createStart(getLastWrite(), "first:1"));
    for (int count = 0; count < 2000; count++) {
      var stored = StoredClusterState.decode(cluster.metadata.getValue(StoredClusterState.KEY));
      cluster.metadata.putState(stored.createSuccessor(stored.state(), /* writerId= */ 1));
      cluster.runFor(Duration.ofNanos(150_000));
    }

    assertThat(starter.getLastResponse()).isInstanceOf(Failure.class);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getState().getNode(findFollowerId()).incarnation())
        .isEqualTo(expectedIncarnation);
  }

  @Test
  void writesOnlyOneOfTwoCompetingStarts() {
    Lineage.Write base = getLastWrite();
    RawClient first = send(createStart(base, "first:1"));
    RawClient second = send(createStart(base, "second:1"));
    cluster.runFor(Duration.ofMillis(50));

    assertThat(cluster.getState().getNode(findFollowerId()).address()).isEqualTo("first:1");
    assertThat(first.getLastResponse()).isInstanceOf(NodeMetadata.class);
    assertThat(second.getLastResponse()).isInstanceOf(Failure.class);
  }

  @Test
  void doesNotAcknowledgeStartWhoseWriteHadAnUnknownOutcome() {
    cluster.listNodes().forEach(node -> cluster.stopDiskLoad(node.getId()));
    cluster.runFor(Duration.ofSeconds(3));
    cluster.metadata.dropWriteReplies(1);

    RawClient starter = send(createStart(getLastWrite(), "first:1"));
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(cluster.getState().getNode(findFollowerId()).address()).isEqualTo("first:1");
    assertThat(starter.getLastResponse()).isInstanceOf(Failure.class);
  }

  @Test
  void refusesStartThatPrecedesAnotherOrBelongsToAnotherHistory() {
    Lineage.Write oldWrite = getLastWrite();
    cluster.restartNode(findFollowerId());
    cluster.runFor(Duration.ofSeconds(2));
    ClusterState expectedState = cluster.getState();
    var forkedWrite = new Lineage.Write(getLastWrite().writerId() + 1, getLastWrite().version());

    for (RecordStart start :
        List.of(
            createStart(oldWrite, "old:1"),
            createStart(forkedWrite, "fork:1"),
            createStart(getLastWrite(), "no port"))) {
      RawClient starter = send(start);
      cluster.runFor(Duration.ofMillis(50));
      assertThat(starter.getLastResponse()).isInstanceOf(Failure.class);
    }

    assertThat(cluster.getState()).isEqualTo(expectedState);
  }

  @Test
  void writesJoinsOnlyOfTheCurrentProcessHistoryAndGeneration() {
    String nodeId = findFollowerId();
    Lineage.Write oldWrite = getLastWrite();
    dropMessages(message -> message instanceof JoinRead);
    cluster.startNode(nodeId);
    cluster.runFor(Duration.ofMillis(200));
    List<Membership> partitions = cluster.getState().partitions();
    int partition =
        IntStream.range(0, partitions.size())
            .filter(index -> partitions.get(index).countVoters() == 2)
            .findFirst()
            .orElseThrow();
    var join = new RecordJoins.Join(partition, partitions.get(partition).generation());
    var valid =
        new RecordJoins(nodeId, getLastWrite().version(), getLastWrite().writerId(), List.of(join));
    var expectedPartitions = cluster.getState().partitions();

    send(new RecordJoins(nodeId, oldWrite.version(), oldWrite.writerId(), valid.joins()));
    send(new RecordJoins(nodeId, valid.baseVersion(), valid.baseWriterId() + 1, valid.joins()));
    for (RecordJoins.Join invalidJoin :
        List.of(
            new RecordJoins.Join(join.partition(), join.generation() - 1),
            new RecordJoins.Join(9, join.generation()))) {
      send(
          new RecordJoins(nodeId, valid.baseVersion(), valid.baseWriterId(), List.of(invalidJoin)));
    }
    cluster.runFor(Duration.ofMillis(50));
    assertThat(cluster.getState().partitions()).isEqualTo(expectedPartitions);

    send(valid);
    cluster.runFor(Duration.ofMillis(50));
    assertThat(cluster.getState().getMembership(join.partition()).countVoters()).isEqualTo(3);
  }

  private void dropMessages(Predicate<Message> filter) {
    cluster.machines.getNetwork().addDropFilter(delivery -> filter.test(delivery.message()));
  }

  private String findFollowerId() {
    return cluster.getControllerId().equals("b1") ? "c1" : "b1";
  }

  private Lineage.Write getLastWrite() {
    return StoredClusterState.decode(cluster.metadata.getValue(StoredClusterState.KEY))
        .lineage()
        .getLastWrite();
  }

  private RecordStart createStart(Lineage.Write base, String address) {
    cluster.setFatalErrorHandler((_, _) -> {});
    return new RecordStart(
        findFollowerId(), base.version(), base.writerId(), address, Release.CURRENT, false, false);
  }

  private RawClient send(Message request) {
    var client = new RawClient(cluster.getNode(cluster.getControllerId()), "peer");
    client.sendRequest(2, request);
    return client;
  }
}
