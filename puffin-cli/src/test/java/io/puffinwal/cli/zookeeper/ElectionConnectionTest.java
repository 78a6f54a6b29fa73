package io.puffinwal.cli.zookeeper;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.QuorumPeer.ZabState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Elections after all data on the established election connections is silently dropped. */
@Tag("slow")
@Timeout(120)
class ElectionConnectionTest {
  private final List<ElectionProxy> proxies = new ArrayList<>();
  private final List<QuorumPeer> peers = new ArrayList<>();
  private TestEnsemble ensemble;

  @BeforeEach
  @Timeout(120)
  void startEnsembleBehindProxies(@TempDir Path directory) throws Exception {
    ensemble = new TestEnsemble(directory);
    for (long serverId = 1; serverId <= 3; serverId++) {
      proxies.add(new ElectionProxy(ensemble.getAddress(serverId, 2)));
      peers.add(ensemble.createPeer(serverId, Set.of()));
    }
    for (QuorumPeer peer : peers) {
      for (long serverId : listOtherServerIds(peer)) {
        requireNonNull(peer.getView().get(serverId)).electionAddr =
            new MultipleAddresses(proxies.get((int) serverId - 1).getAddress());
      }
      peer.start();
    }
    waitUntil(() -> peers.stream().allMatch(peer -> isServing(peer) && isFullyConnected(peer)));
    ensemble.createNode(1, "/before");
  }

  @AfterEach
  void closeEnsemble() throws IOException {
    ensemble.close();
    for (ElectionProxy proxy : proxies) {
      proxy.close();
    }
  }

  @Test
  void followersElectANewLeader() throws Exception {
    QuorumPeer leader = findPeer(ServerState.LEADING);
    long oldEpoch = leader.getCurrentEpoch();
    QuorumPeer follower = findPeer(ServerState.FOLLOWING);

    proxies.forEach(ElectionProxy::dropExistingConnections);
    ensemble.stopServers(leader.getMyId());

    waitUntil(() -> follower.getCurrentEpoch() > oldEpoch && isServing(follower));
    ensemble.createNode(follower.getMyId(), "/after");
    assertThat(ensemble.listNodes(follower.getMyId())).contains("before", "after");
  }

  /**
   * An address change breaks all connections of one follower. The other servers stay in the quorum,
   * so only that follower can detect it. With the lowest id, it needs them to connect back.
   */
  @Test
  void disconnectedFollowerRejoinsItsLeader() throws Exception {
    QuorumPeer leader = findPeer(ServerState.LEADING);
    QuorumPeer follower = findPeer(ServerState.FOLLOWING);
    var oldLearner = follower.follower;

    proxies.forEach(ElectionProxy::dropExistingConnections);
    oldLearner.getSocket().close();

    waitUntil(() -> !oldLearner.equals(follower.follower) && isServing(follower));
    ensemble.createNode(follower.getMyId(), "/after");
    assertThat(ensemble.listNodes(follower.getMyId())).contains("before", "after");
    assertThat(follower.getCurrentVote().getId()).isEqualTo(leader.getMyId());
  }

  /** Returns the server with the lowest id that is in {@code state}. */
  private QuorumPeer findPeer(ServerState state) {
    return peers.stream().filter(peer -> peer.getPeerState() == state).findFirst().orElseThrow();
  }

  private static boolean isServing(QuorumPeer peer) {
    return peer.getZabState() == ZabState.BROADCAST;
  }

  private static boolean isFullyConnected(QuorumPeer peer) {
    return listOtherServerIds(peer).stream().allMatch(peer.getQuorumCnxManager()::connectedToPeer);
  }

  private static List<Long> listOtherServerIds(QuorumPeer peer) {
    return peer.getView().keySet().stream().filter(id -> id != peer.getMyId()).toList();
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }
}
