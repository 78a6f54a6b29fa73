package io.puffinwal.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.console.Table;
import io.puffinwal.console.UnitConverters;
import io.puffinwal.storage.disk.OwnerOnlyFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description = {
      "Start ZooKeeper and the storage nodes as background processes on loopback.",
      "Returns when they serve, and writes cluster.json. Run again, it starts the processes that"
          + " are not running, and treats an emptied data directory as a replaced disk. A higher"
          + " --nodes-per-zone adds nodes; the other settings are fixed by the first start."
    },
    footer = {
      "%nExample:",
      "  puffin local start --directory /tmp/puffin --nodes-per-zone 2 --zone-rtt 2ms"
    })
final class LocalStartCommand implements Callable<Integer> {
  @Option(
      names = "--directory",
      required = true,
      paramLabel = "PATH",
      description = "The directory for data, configuration and logs.")
  private Path directory;

  @Option(names = "--zones", paramLabel = "3|5|7", description = "Default: 3.")
  private @Nullable Integer zoneCount;

  @Option(names = "--nodes-per-zone", paramLabel = "COUNT", description = "Default: 1.")
  private @Nullable Integer nodesPerZone;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of 3 ports per zone and 2 per node. Default: a free range.")
  private @Nullable Integer basePort;

  @Option(
      names = "--node-capacity",
      paramLabel = "SIZE",
      converter = UnitConverters.ByteSize.class,
      description = "The disk space that each node may use. Default: 8GiB.")
  private @Nullable Long nodeCapacityBytes;

  @Option(names = "--partitions", paramLabel = "COUNT", description = "Default: 1024.")
  private @Nullable Integer partitionCount;

  @Option(
      names = "--zone-rtt",
      paramLabel = "DURATION",
      description = "Add this round-trip time between zones, with a proxy. Clients are in zone a.")
  private @Nullable Duration zoneRoundTrip;

  @Option(names = "--tls", description = "Generate certificates and require mutual TLS.")
  private boolean tls;

  @Mixin private OutputOptions outputOptions;

  @Override
  public Integer call() throws IOException {
    Files.createDirectories(directory, OwnerOnlyFiles.DIRECTORY_MODE);
    try (FileChannel lockFile = FileChannel.open(directory.resolve("start.lock"), CREATE, WRITE);
        var _ = lockFile.lock()) {
      LocalCluster cluster = createOrOpenCluster();
      cluster.detachProcesses();
      cluster.start();
      LocalFiles.Manifest manifest =
          LocalFiles.createManifest(cluster.getLayout(), cluster.findClusterId().orElse(null));
      outputOptions.printResult(manifest, () -> formatText(manifest));
    }
    return ExitCodes.SUCCESS;
  }

  private LocalCluster createOrOpenCluster() throws IOException {
    Optional<LocalClusterSpec> storedSpec = LocalFiles.readSpec(directory);
    if (storedSpec.isEmpty()) {
      return LocalCluster.create(directory, applyFlags(LocalClusterSpec.createDefault()));
    }
    LocalClusterSpec stored = storedSpec.get();
    LocalClusterSpec requested = applyFlags(stored);
    if (requested.nodesPerZone() < stored.nodesPerZone()
        || !requested.withNodesPerZone(stored.nodesPerZone()).equals(stored)) {
      throw new CommandException(
          ExitCodes.USAGE,
          "the flags conflict with the cluster in %s. Omit them, or use another --directory.%n  existing:  %s%n  requested: %s"
              .formatted(directory, stored, requested));
    }
    if (!requested.equals(stored)) {
      PortReservation.reserveRange(
              stored.basePort() + stored.countPorts(), requested.countPorts() - stored.countPorts())
          .close();
      LocalFiles.writeSpec(directory, requested);
      // The proxy restarts with routes to the new nodes.
      LocalCluster.open(directory).getProxy().kill();
    }
    return LocalCluster.open(directory);
  }

  private LocalClusterSpec applyFlags(LocalClusterSpec baseSpec) {
    LocalClusterSpec spec = tls ? baseSpec.withTls(true) : baseSpec;
    spec = zoneCount == null ? spec : spec.withZoneCount(zoneCount);
    spec = nodesPerZone == null ? spec : spec.withNodesPerZone(nodesPerZone);
    spec = basePort == null ? spec : spec.withBasePort(basePort);
    spec = nodeCapacityBytes == null ? spec : spec.withNodeCapacityBytes(nodeCapacityBytes);
    spec = partitionCount == null ? spec : spec.withPartitionCount(partitionCount);
    return zoneRoundTrip == null ? spec : spec.withZoneRoundTrip(zoneRoundTrip);
  }

  private static String formatText(LocalFiles.Manifest manifest) {
    var table = new Table("NODE", "ZONE", "PID", "ADMIN URL");
    manifest
        .nodes()
        .forEach(node -> table.addRow(node.id(), node.zone(), node.pid(), node.adminUrl()));
    var text = new StringBuilder(table + "\nTo use this cluster:\n");
    manifest
        .environment()
        .forEach((name, value) -> text.append("  export %s='%s'\n".formatted(name, value)));
    return text.toString();
  }
}
