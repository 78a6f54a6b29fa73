package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetNodeMetadata;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeMetadata;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A principal with the nodes' prefix is a node only while the cluster state registers its id. */
class NodePrincipalTest extends RebuildFixture {
  @Test
  void removalOfANodeClosesItsSessionsAndRefusesItsPrincipal() {
    startCluster(1, 2);
    drainNodes(List.of("a1"));
    killNodes(List.of("a1"));
    RawClient removedPeer = new RawClient(cluster.getNode("b0"), "puffin-node-a1");
    RawClient otherPeer = new RawClient(cluster.getNode("b0"), "puffin-node-a0");
    assertThat(removedPeer.isClosed()).isFalse();

    cluster.changeState(
        state -> {
          var nodes = new TreeMap<>(state.nodes());
          nodes.remove("a1");
          return state.withNodes(nodes);
        });
    cluster.runFor(SETTLING_DURATION);

    assertThat(removedPeer.isClosed()).isTrue();
    assertThat(otherPeer.isClosed()).isFalse();
    assertUnregistered(new RawClient(cluster.getNode("b0"), "puffin-node-a1").getLastResponse());
    assertUnregistered(requestMetadata("b0", "puffin-node-a1"));
  }

  @Test
  void addedNodeJoinsFromAPeerThatCannotReachTheMetadataStore() {
    startCluster(1, 1);
    assertUnregistered(new RawClient(cluster.getNode("c0"), "puffin-node-b1").getLastResponse());
    cluster.metadata.dropRequests(cluster.getNode("c0").getProcess());

    cluster.machines.addNode(1);
    drainNodes(List.of("b0"));

    assertThat(new RawClient(cluster.getNode("c0"), "puffin-node-b1").isClosed()).isFalse();
    assertAllRecordsSurvive();
  }

  @Test
  void startingNodeAnswersOnlyTheNodesOfItsCopy() {
    startCluster(1, 1);
    killNodes(List.of("b0"));
    cluster.metadata.addOutage(_ -> true);
    startNodes(List.of("b0"));

    assertUnregistered(requestMetadata("b0", "puffin-node-a7"));
    assertThat(requestMetadata("b0", "puffin-node-a0")).isInstanceOf(NodeMetadata.class);
  }

  /** The first id runs an automatic rebuild, and only a lost state may register that node. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatRefusesItsStoreAnswersOnlyTheRebuildOfAnUnknownNode(boolean isRestarted) {
    startCluster(1, 1);
    cluster.machines.replaceMetadata(Map.of());
    if (isRestarted) {
      killNodes(List.of("b0"));
    }
    startNodes(List.of("b0"));

    assertThat(requestMetadata("b0", "puffin-node-a7")).isInstanceOf(NodeMetadata.class);
    assertThat(new RawClient(cluster.getNode("b0"), "puffin-node-a7").getLastResponse())
        .isInstanceOf(Failure.class);
  }

  private Message requestMetadata(String nodeId, String principal) {
    return new RawClient(cluster.getNode(nodeId), principal, new GetNodeMetadata())
        .getLastResponse();
  }

  private static void assertUnregistered(Message response) {
    assertThat(response)
        .isInstanceOfSatisfying(
            Failure.class,
            failure -> assertThat(failure.description()).contains("names no registered node"));
  }
}
