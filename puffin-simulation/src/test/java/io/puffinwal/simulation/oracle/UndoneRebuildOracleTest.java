package io.puffinwal.simulation.oracle;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R18: node a lacks a position that b and c committed after its restart and before a rebuild. */
class UndoneRebuildOracleTest {
  private static final List<String> NODE_IDS = List.of("a", "b", "c");
  private static final Membership INITIAL =
      new Membership(
          1,
          NODE_IDS.stream().map(id -> new Member(id, 1, Member.State.VOTER, id)).toList(),
          List.of());
  private static final Membership RESTARTED = INITIAL.markRestarted(0);

  private final Scheduler scheduler = new Scheduler(1, null);
  private final Oracle oracle = new Oracle(scheduler, NODE_IDS.size());

  @BeforeEach
  void rebuildAfterACommit() {
    NODE_IDS.forEach(id -> oracle.addDisk(id, new Host(id, NODE_IDS.indexOf(id), false)));
    oracle.checkClusterState(createState(1, INITIAL));
    oracle.checkClusterState(createState(2, RESTARTED));
    Position position = new Position(2, 0);
    QuorumLogHistory log = oracle.getQuorumLog(new QuorumLogId(LogName.of("log"), 0, 1, 0));
    var state = new ReplicaState(2, 1, position, Position.ZERO, 0, false, new byte[0]);
    log.addDurableState("b", 1, state);
    log.addDurableState("c", 2, state);
    log.checkCommit(position, "writer");
    // The rebuild records a vacancy only if a lost history lacks it.
    oracle.restoreClusterState(createState(1, INITIAL));
    oracle.restoreClusterState(createState(2, RESTARTED));
    oracle.checkClusterState(createState(1000, RESTARTED.withGeneration(100)));
  }

  @Test
  void acceptsAJoinAtAGenerationBeforeTheRebuild() {
    oracle.restoreClusterState(createState(2, RESTARTED));
    oracle.checkClusterState(createState(3, RESTARTED.completeJoin(0)));

    assertThatCode(() -> scheduler.runFor(Duration.ZERO)).doesNotThrowAnyException();
  }

  @Test
  void reportsAJoinAtAGenerationAfterTheRestore() {
    oracle.restoreClusterState(createState(2, RESTARTED));
    oracle.checkClusterState(createState(3, RESTARTED.withGeneration(50)));
    oracle.checkClusterState(createState(4, RESTARTED.withGeneration(50).completeJoin(0)));

    assertReportsTheJoin();
  }

  @Test
  void reportsAJoinInTheRebuiltHistory() {
    oracle.checkClusterState(createState(1001, RESTARTED.withGeneration(100).completeJoin(0)));

    assertReportsTheJoin();
  }

  private void assertReportsTheJoin() {
    assertThatThrownBy(() -> scheduler.runFor(Duration.ZERO))
        .hasMessageContaining("a joined without the committed position");
  }

  private static ClusterState createState(long version, Membership membership) {
    SortedMap<String, NodeInfo> nodes = new TreeMap<>();
    for (String id : NODE_IDS) {
      nodes.put(
          id, new NodeInfo(id, id, id + ":1", 1, NodeInfo.Mode.ACTIVE, NodeInfo.Condition.HEALTHY));
    }
    return new ClusterState(new UUID(1, 1), version, 0, "", NODE_IDS, nodes, List.of(membership));
  }
}
