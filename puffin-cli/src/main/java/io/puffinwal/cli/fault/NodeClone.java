package io.puffinwal.cli.fault;

import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.cli.local.PortReservation;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** A second process with a node's id and a copy of its disk. Its port bypasses the zone proxy. */
record NodeClone(Process process, Snapshot snapshot, PortReservation ports) {
  private static final String HOST = "127.0.0.1";

  static NodeClone startClone(FaultCluster cluster, LocalNode node)
      throws IOException, InterruptedException {
    Snapshot snapshot = Snapshot.saveNode(cluster, node);
    PortReservation ports = PortReservation.reserveRange(0, 2);
    Map<String, String> environment =
        Map.of(
            "PUFFIN_CONFIG_STORAGE_DIRECTORY", snapshot.getCopy(0).toString(),
            "PUFFIN_CONFIG_LISTEN_ADDRESS", HOST + ":" + ports.getBasePort(),
            "PUFFIN_CONFIG_ADVERTISED_ADDRESS", HOST + ":" + ports.getBasePort(),
            "PUFFIN_CONFIG_ADMIN_ADDRESS", HOST + ":" + (ports.getBasePort() + 1));
    List<String> arguments = List.of("node", "start", "--config", node.configFile().toString());
    return new NodeClone(
        cluster
            .getLauncher()
            .startCommand(node.id() + "-clone", node.zoneIndex(), arguments, environment),
        snapshot,
        ports);
  }

  void destroyClone() throws IOException {
    Signals.killProcess(process);
    ports.close();
    snapshot.deleteFiles();
  }
}
