package io.puffinwal.cli.local;

import static java.util.stream.Collectors.joining;

import io.puffinwal.cli.proxy.ZoneProxy;
import io.puffinwal.cli.zookeeper.EnsembleMember;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.metadata.ZooKeeperSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The names, addresses and files of a local cluster. Immutable.
 *
 * <pre>
 * cluster.json     endpoints and nodes, for scripts
 * spec.json        the {@link LocalClusterSpec}
 * cluster-id       exists once the cluster is initialized
 * a1.yaml          a node's configuration; written once, so edits are kept
 * data/a1/         its data directory
 * zookeeper/a/     a ZooKeeper server's data directory
 * logs/, run/      each process's output and pid file
 * tls/, zookeeper-tls/   the two certificate authorities
 * </pre>
 */
public final class LocalLayout {
  static final String LOOPBACK_HOST = "127.0.0.1";

  /** The principal that holds the admin right in a cluster with TLS. */
  static final String OPERATOR_PRINCIPAL = "operator";

  static final String ZOOKEEPER_PRINCIPAL = "zookeeper";

  private final Path directory;
  private final LocalClusterSpec spec;
  private final List<LocalNode> nodes;

  LocalLayout(Path directory, LocalClusterSpec spec) {
    this.directory = directory;
    this.spec = spec;
    nodes = IntStream.range(0, spec.countNodes()).mapToObj(this::createNode).toList();
  }

  public Path getDirectory() {
    return directory;
  }

  public LocalClusterSpec getSpec() {
    return spec;
  }

  /** Returns the nodes in the order a1, b1, c1, a2, and so on. */
  public List<LocalNode> getNodes() {
    return nodes;
  }

  public String getEndpoints() {
    return nodes.stream().map(LocalNode::address).collect(joining(","));
  }

  /** Returns the files of a client with the admin right, or null for a plaintext cluster. */
  public @Nullable TlsSettings getOperatorTls() {
    Path identityFile = getTlsDirectory().resolve(OPERATOR_PRINCIPAL + ".pem");
    return spec.tls()
        ? new TlsSettings(identityFile, identityFile, getTlsDirectory().resolve("ca.crt"))
        : null;
  }

  /** Returns the directory of the authority that signs nodes and clients. */
  public Path getTlsDirectory() {
    return directory.resolve("tls");
  }

  /** Returns the servers that a zone proxy must forward to. */
  public List<ZoneProxy.Route> getRoutes() {
    var routes = new ArrayList<ZoneProxy.Route>();
    nodes.forEach(node -> routes.add(new ZoneProxy.Route(node.port(), node.zoneIndex())));
    getEnsemble().forEach(member -> routes.add(ZoneProxy.Route.toZooKeeper(member.clientPort())));
    return routes;
  }

  /** Returns the JVM options that place a process in zone {@code zoneIndex}. */
  public List<String> createZoneOptions(int zoneIndex) {
    return spec.proxied() ? List.of(ZoneProxy.createHostsOption(directory, zoneIndex)) : List.of();
  }

  static String getZoneName(int zoneIndex) {
    return Character.toString('a' + zoneIndex);
  }

  String getListenHost() {
    return spec.proxied() ? ZoneProxy.SERVER_HOST : LOOPBACK_HOST;
  }

  String getAdvertisedHost() {
    return spec.proxied() ? ZoneProxy.ADVERTISED_HOST : LOOPBACK_HOST;
  }

  List<EnsembleMember> getEnsemble() {
    return IntStream.range(0, spec.zoneCount())
        .mapToObj(
            index -> new EnsembleMember(index + 1, LOOPBACK_HOST, spec.computeZooKeeperPort(index)))
        .toList();
  }

  Path getZooKeeperTlsDirectory() {
    return directory.resolve("zookeeper-tls");
  }

  public ZooKeeperSettings getZooKeeperSettings() {
    Path tlsDirectory = getZooKeeperTlsDirectory();
    return new ZooKeeperSettings(
        getEnsemble().stream()
            .map(member -> getAdvertisedHost() + ":" + member.clientPort())
            .collect(joining(",")),
        spec.tls()
            ? new ZooKeeperSettings.Tls(
                tlsDirectory.resolve(ZOOKEEPER_PRINCIPAL + ".pem"), tlsDirectory.resolve("ca.crt"))
            : null);
  }

  private LocalNode createNode(int nodeIndex) {
    int zoneIndex = nodeIndex % spec.zoneCount();
    String zone = getZoneName(zoneIndex);
    String id = zone + (nodeIndex / spec.zoneCount() + 1);
    int port = spec.computeNodePort(nodeIndex);
    return new LocalNode(
        id,
        zone,
        zoneIndex,
        port,
        getAdvertisedHost() + ":" + port,
        directory.resolve("data").resolve(id),
        directory.resolve(id + ".yaml"),
        new BackgroundProcess(directory, id));
  }
}
