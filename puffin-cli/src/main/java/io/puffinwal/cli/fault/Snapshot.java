package io.puffinwal.cli.fault;

import io.puffinwal.cli.local.BackgroundProcess;
import io.puffinwal.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A crash-consistent copy of data directories, taken while their processes are paused. */
record Snapshot(Path directory, List<Path> dataDirectories) {
  static Snapshot saveNode(FaultCluster cluster, LocalNode node)
      throws IOException, InterruptedException {
    return saveDirectories(cluster, List.of(node.process()), List.of(node.dataDirectory()));
  }

  /** Saves a zone's nodes and its ZooKeeper server. */
  static Snapshot saveZone(FaultCluster cluster, int zoneIndex)
      throws IOException, InterruptedException {
    return saveDirectories(
        cluster,
        cluster.getZoneProcesses(zoneIndex),
        Stream.concat(
                cluster.getZoneNodes(zoneIndex).stream().map(LocalNode::dataDirectory),
                Stream.of(cluster.getZooKeeperDirectory(zoneIndex)))
            .toList());
  }

  static Snapshot saveZooKeepers(FaultCluster cluster) throws IOException, InterruptedException {
    return saveDirectories(
        cluster,
        cluster.getCluster().getZooKeepers(),
        IntStream.range(0, cluster.getZoneCount())
            .mapToObj(cluster::getZooKeeperDirectory)
            .toList());
  }

  /** Returns the copy of the data directory at {@code index}. */
  Path getCopy(int index) {
    return directory.resolve(Integer.toString(index));
  }

  /** Restores the data directories, whose processes must be stopped, and deletes the snapshot. */
  void restoreFiles() throws IOException {
    for (int index = 0; index < dataDirectories.size(); index++) {
      DataDirectories.replaceContents(getCopy(index), dataDirectories.get(index));
    }
    deleteFiles();
  }

  void deleteFiles() throws IOException {
    DataDirectories.deleteContents(directory);
    Files.delete(directory);
  }

  private static Snapshot saveDirectories(
      FaultCluster cluster, List<BackgroundProcess> processes, List<Path> dataDirectories)
      throws IOException, InterruptedException {
    var snapshot =
        new Snapshot(
            Files.createTempDirectory(cluster.getDirectory(), "snapshot-"), dataDirectories);
    FaultCluster.pauseProcesses(processes);
    for (int index = 0; index < dataDirectories.size(); index++) {
      DataDirectories.replaceContents(dataDirectories.get(index), snapshot.getCopy(index));
    }
    FaultCluster.resumeProcesses(processes);
    return snapshot;
  }
}
