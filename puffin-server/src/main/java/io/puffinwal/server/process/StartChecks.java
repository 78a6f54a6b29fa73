package io.puffinwal.server.process;

import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.server.config.ConfigFiles;
import io.puffinwal.server.config.NodeConfig;
import io.puffinwal.server.config.SecurityRules;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.storage.disk.OwnerOnlyFiles;
import io.puffinwal.storage.disk.VolatileStorage;
import io.puffinwal.storage.engine.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The checks of a start that need no network. They change nothing and take no lock. */
public final class StartChecks {
  private StartChecks() {}

  /** Makes every check, with the limits of this process. The directory need not be formatted. */
  public static void checkNode(NodeConfig config) throws IOException {
    ConfigFiles.checkFiles(config);
    computeBudget(config);
    checkDirectory(config);
    checkZone(config);
  }

  /** A start compares the zone with the metadata store's state, of which the node has a copy. */
  private static void checkZone(NodeConfig config) throws IOException {
    Path directory = config.dataDirectory();
    StoredClusterState copy =
        DataDirectory.isFormatted(directory)
            ? StoredClusterState.decodeCopy(DataDirectory.readNodeMetadata(directory))
            : null;
    NodeInfo node = copy == null ? null : copy.state().nodes().get(config.nodeId());
    String zone = config.node().zone();
    if (node != null && zone != null && !zone.equals(node.zone())) {
      throw new IOException(
          "Node %s is registered in zone %s, but its configuration states zone %s, so its start would fail."
              .formatted(node.id(), node.zone(), zone));
    }
  }

  /** Returns the ways, each with its fix, in which a node that may start is open to other users. */
  public static List<String> listWarnings(NodeConfig config) throws IOException {
    List<String> warnings = new ArrayList<>();
    Path directory = config.dataDirectory();
    if (DataDirectory.isFormatted(directory) && OwnerOnlyFiles.hasExposedFile(directory)) {
      warnings.add(
          "Other users can access the records in %1$s. A start restricts the files that the node's user owns. To lock them out now, run: chmod go= %1$s"
              .formatted(directory));
    }
    if (config.isPlaintextAllowed()) {
      SecurityRules.findUnprotectedZooKeeper(config).ifPresent(warnings::add);
    }
    return warnings;
  }

  /** Throws ConfigException if this process has too little memory or too few file descriptors. */
  static ProcessBudget computeBudget(NodeConfig config) throws IOException {
    return ProcessBudget.divideResources(
        ProcessResources.readLimits(),
        config.store(),
        DataDirectory.countMaxFiles(config.dataDirectory(), config.store()),
        config.cacheBytes());
  }

  /** Checks the data directory's mount and, if it is formatted, its node and feature level. */
  static void checkDirectory(NodeConfig config) throws IOException {
    Path directory = config.dataDirectory();
    if (!config.isVolatileStorageAllowed()) {
      VolatileStorage.requireDurable(directory);
    }
    if (!DataDirectory.isFormatted(directory)) {
      return;
    }
    String ownerId = DataDirectory.readNodeId(directory);
    if (!ownerId.equals(config.nodeId())) {
      throw new IOException(
          "Data directory %s belongs to node %s, but nodeId is %s. Correct nodeId or storage.directory."
              .formatted(directory, ownerId, config.nodeId()));
    }
    // A replay would take the journal entries of a higher level for damage.
    StoredClusterState copy =
        StoredClusterState.decodeCopy(DataDirectory.readNodeMetadata(directory));
    if (copy != null && copy.state().featureLevel() > Release.CURRENT.maxFeatureLevel()) {
      throw new IOException(
          "Data directory %s is at feature level %d, but version %s supports levels up to %d. Install a later version."
              .formatted(
                  directory,
                  copy.state().featureLevel(),
                  Release.CURRENT.version(),
                  Release.CURRENT.maxFeatureLevel()));
    }
  }
}
