package io.puffinwal.cli.cluster;

import io.puffinwal.cli.admin.RegistrationConverter;
import io.puffinwal.cli.zookeeper.ZooKeeperClientOptions;
import io.puffinwal.cli.zookeeper.ZooKeeperTimeoutOptions;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.server.lifecycle.ClusterBootstrap;
import io.puffinwal.server.lifecycle.InitialClusterState;
import io.puffinwal.server.lifecycle.NodeRegistration;
import java.util.List;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = {
      "Create a cluster in ZooKeeper and register its first nodes.",
      "Changes nothing if the ensemble already holds a cluster, and succeeds if that has these nodes."
    },
    footer = {
      "%nExample:",
      "  puffin cluster init --zookeeper zk-a:2181,zk-b:2181,zk-c:2181 \\",
      "    --node a1=a/host-a1:7400 --node b1=b/host-b1:7400 --node c1=c/host-c1:7400"
    })
final class InitCommand implements Runnable {
  private static final String NEW_CLUSTER_FORMAT =
      """
      Initialized cluster %s: %d nodes in zones %s, %d partitions.
      Applications and commands need PUFFIN_CLUSTER_ID=%1$s
      Next, on each node: puffin node format, then puffin node start.""";

  private static final String EXISTING_CLUSTER_FORMAT =
      """
      Cluster %s already exists: %d nodes in zones %s, %d partitions. Nothing was changed.
      Applications and commands need PUFFIN_CLUSTER_ID=%1$s""";

  record Result(UUID clusterId, List<String> zones, int nodeCount, int partitionCount) {}

  @Option(
      names = "--zookeeper",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "The ZooKeeper servers.")
  private String connectString;

  @Option(
      names = "--node",
      required = true,
      split = ",",
      paramLabel = RegistrationConverter.SYNTAX,
      converter = RegistrationConverter.class,
      description = "A storage node. Repeat it for each; they span 3, 5 or 7 zones.")
  private List<NodeRegistration> nodes;

  @Option(
      names = "--partitions",
      paramLabel = "COUNT",
      description = "Fixed for the cluster's lifetime. Default: ${DEFAULT-VALUE}.")
  private int partitionCount = InitialClusterState.DEFAULT_PARTITION_COUNT;

  @Mixin private ZooKeeperClientOptions zooKeeperOptions;
  @Mixin private ZooKeeperTimeoutOptions timeoutOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    var settings = zooKeeperOptions.createSettings(connectString);
    try (ClusterBootstrap bootstrap =
        ClusterBootstrap.open(settings, timeoutOptions.getTimeout())) {
      boolean isRepeated = bootstrap.findClusterState().isPresent();
      ClusterState state = bootstrap.initializeCluster(nodes, partitionCount);
      outputOptions.printResult(
          new Result(state.clusterId(), state.zones(), state.nodes().size(), partitionCount),
          () ->
              (isRepeated ? EXISTING_CLUSTER_FORMAT : NEW_CLUSTER_FORMAT)
                  .formatted(
                      state.clusterId(), state.nodes().size(), state.zones(), partitionCount));
    }
  }
}
