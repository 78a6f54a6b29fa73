package io.puffinwal.cli.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.cli.local.PortReservation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryForever;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;

/** Three ZooKeeper servers in this process, with the ids 1 to 3. */
final class TestEnsemble implements AutoCloseable {
  /** An election ends 200 ms after its last vote, and votes are resent after 200 ms at first. */
  private static final long ELECTION_OBSERVATION_MILLIS = 3000;

  private final Thread.UncaughtExceptionHandler originalHandler =
      Thread.getDefaultUncaughtExceptionHandler();
  private final PortReservation ports = PortReservation.reserveRange(0, 9);
  private final Map<Long, QuorumPeer> peers = new HashMap<>();
  private final Path directory;

  TestEnsemble(Path directory) {
    this.directory = directory;
  }

  /** Returns a server that has not started. */
  QuorumPeer createPeer(long serverId, Set<Long> destroyedServerIds) throws IOException {
    Map<Long, QuorumServer> servers = new HashMap<>();
    for (long id = 1; id <= 3; id++) {
      servers.put(id, new QuorumServer(id, getAddress(id, 1), getAddress(id, 2)));
    }
    Path dataDirectory = Files.createDirectories(getDataDirectory(serverId));
    System.setProperty("zookeeper.admin.enableServer", "false");
    QuorumPeer peer = new DurableQuorumPeerMain(dataDirectory, destroyedServerIds).getQuorumPeer();
    peers.put(serverId, peer);
    peer.setTxnFactory(null);
    peer.setZKDatabase(new ZKDatabase(peer.getTxnFactory()));
    peer.setMyid(serverId);
    peer.setElectionType(3);
    peer.setTickTime(1000);
    peer.setInitLimit(60);
    peer.setSyncLimit(60);
    peer.setQuorumVerifier(new QuorumMaj(servers), false);
    peer.setCnxnFactory(ServerCnxnFactory.createFactory(getAddress(serverId, 0), 0));
    peer.initialize();
    return peer;
  }

  QuorumPeer startServer(long serverId, Set<Long> destroyedServerIds) throws IOException {
    QuorumPeer peer = createPeer(serverId, destroyedServerIds);
    peer.start();
    return peer;
  }

  void startServers(long... serverIds) throws IOException {
    for (long serverId : serverIds) {
      startServer(serverId, Set.of());
    }
  }

  void stopServers(long... serverIds) throws InterruptedException {
    for (long serverId : serverIds) {
      QuorumPeer peer = peers.remove(serverId);
      peer.shutdown();
      peer.join();
    }
  }

  void eraseServers(long... serverIds) throws IOException {
    for (long serverId : serverIds) {
      Files.move(getDataDirectory(serverId), directory.resolve("lost" + serverId));
    }
  }

  void createNode(long serverId, String path) throws Exception {
    try (CuratorFramework client = connectClient(serverId)) {
      client.create().idempotent().forPath(path, new byte[0]);
    }
  }

  List<String> listNodes(long serverId) throws Exception {
    try (CuratorFramework client = connectClient(serverId)) {
      return client.getChildren().forPath("/");
    }
  }

  void assertNoQuorum() throws InterruptedException {
    Thread.sleep(ELECTION_OBSERVATION_MILLIS);
    assertThat(peers.values())
        .extracting(QuorumPeer::getPeerState)
        .containsOnly(ServerState.LOOKING);
  }

  InetSocketAddress getAddress(long serverId, int portOffset) {
    int port = ports.getBasePort() + 3 * (int) (serverId - 1) + portOffset;
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  @Override
  public void close() {
    Thread.setDefaultUncaughtExceptionHandler(originalHandler);
    peers.values().forEach(QuorumPeer::shutdown);
    ports.close();
  }

  private CuratorFramework connectClient(long serverId) {
    CuratorFramework client =
        CuratorFrameworkFactory.builder()
            .connectString("127.0.0.1:" + getAddress(serverId, 0).getPort())
            .ensembleTracker(false)
            .retryPolicy(new RetryForever(100))
            .build();
    client.start();
    return client;
  }

  private Path getDataDirectory(long serverId) {
    return directory.resolve("server" + serverId);
  }
}
