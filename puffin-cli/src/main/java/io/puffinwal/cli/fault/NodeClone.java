package io.puffinwal.cli.fault;

import io.puffinwal.cli.local.LocalNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;

/** A second process with a node's id and a copy of its disk. Its port bypasses the zone proxy. */
record NodeClone(Process process, Snapshot snapshot) {
  private static final String HOST = "127.0.0.1";

  static NodeClone startClone(FaultCluster cluster, LocalNode node)
      throws IOException, InterruptedException {
    Snapshot snapshot = Snapshot.saveNode(cluster, node);
    Map<String, String> environment;
    try (var nodeSocket = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST));
        var adminSocket = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
      environment =
          Map.of(
              "PUFFIN_CONFIG_STORAGE_DIRECTORY", snapshot.getCopy(0).toString(),
              "PUFFIN_CONFIG_LISTEN_ADDRESS", HOST + ":" + nodeSocket.getLocalPort(),
              "PUFFIN_CONFIG_ADVERTISED_ADDRESS", HOST + ":" + nodeSocket.getLocalPort(),
              "PUFFIN_CONFIG_ADMIN_ADDRESS", HOST + ":" + adminSocket.getLocalPort());
    }
    List<String> arguments = List.of("node", "start", "--config", node.configFile().toString());
    return new NodeClone(
        cluster
            .getLauncher()
            .startCommand(node.id() + "-clone", node.zoneIndex(), arguments, environment),
        snapshot);
  }

  void destroyClone() throws IOException {
    process.destroyForcibly().onExit().join();
    snapshot.deleteFiles();
  }
}
