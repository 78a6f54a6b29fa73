package io.puffinwal.cli.fault;

import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.console.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Creates the faults that damage the stored state of nodes or of ZooKeeper. Not thread-safe. */
final class DiskFaults {
  private static final int FLIPPED_BIT_COUNT = 3;
  private static final int MAX_DELAY_MS = 10_000;
  private static final Duration CLONE_START_TIMEOUT = Duration.ofSeconds(10);

  private final FaultCluster cluster;
  private final Consumer<String> progress;

  /** Not the schedule's generator, because the number of draws depends on the disks' contents. */
  private final SplittableRandom random;

  /** Snapshots from earlier rounds, by zone index, for rollbacks across restarts and rebuilds. */
  private final Map<Integer, Snapshot> oldZoneSnapshots = new HashMap<>();

  private final List<NodeClone> clones = new ArrayList<>();

  DiskFaults(FaultCluster cluster, Consumer<String> progress, SplittableRandom random) {
    this.cluster = cluster;
    this.progress = progress;
    this.random = random;
  }

  Fault createWipe(String description, List<LocalNode> nodes) {
    return new Fault(description, () -> cluster.wipeNodes(nodes), () -> cluster.startNodes(nodes));
  }

  Fault createNodeRollback(String description, LocalNode node) {
    return new Fault(
        description,
        () -> {
          Snapshot snapshot = Snapshot.saveNode(cluster, node);
          sleepRandomDelay();
          cluster.killNodes(List.of(node));
          snapshot.restoreFiles();
        },
        () -> cluster.startNodes(List.of(node)));
  }

  Fault createCorruption(String description, LocalNode node) {
    return createOfflineDamage(
        description,
        node,
        () -> {
          for (int flip = 0; flip < FLIPPED_BIT_COUNT; flip++) {
            progress.accept(
                "flipped " + DataDirectories.flipRandomBit(node.dataDirectory(), random));
          }
        });
  }

  Fault createDeletion(String description, LocalNode node) {
    return createOfflineDamage(description, node, () -> deleteFiles(node));
  }

  Fault createUnlink(String description, LocalNode node) {
    return new Fault(
        description,
        () -> {
          cluster.superviseNode(node);
          deleteFiles(node);
          // A node needs a few seconds to find that a file is missing, and exits if its directory
          // is no longer formatted.
          Polling.waitUntil(() -> !node.process().isRunning(), Duration.ofSeconds(5));
        },
        Fault.Action.NONE);
  }

  /**
   * Makes reads of some files fail, in the running process or, if {@code atStart}, in a new one.
   */
  Fault createReadErrors(String description, LocalNode node, boolean atStart) {
    return new Fault(
        description,
        () -> {
          cluster.superviseNode(node);
          if (atStart) {
            cluster.killNodes(List.of(node));
          }
          for (Path file : chooseFiles(node)) {
            cluster.getReadErrorAgent().injectReadErrors(file);
          }
          cluster.startNodes(List.of(node));
        },
        cluster.getReadErrorAgent()::clearReadErrors);
  }

  /**
   * Corrupts the last batch of each node of {@code zone}, of which {@code laggingZone} has no copy.
   */
  Fault createLastBatchCorruption(String description, int zone, int laggingZone) {
    return createRestartWithoutLastCopy(
        description,
        zone,
        laggingZone,
        () -> {
          cluster.killZone(laggingZone);
          sleepRandomDelay();
          cluster.killNodes(cluster.getZoneNodes(zone));
          for (LocalNode node : cluster.getZoneNodes(zone)) {
            progress.accept("flipped " + DataDirectories.flipBitInLastBatch(node.dataDirectory()));
          }
        });
  }

  /**
   * Rolls {@code zone} and its ZooKeeper server back past writes that {@code laggingZone} lacks.
   */
  Fault createZoneRollback(String description, int zone, int laggingZone) {
    Fault fault =
        createRestartWithoutLastCopy(
            description,
            zone,
            laggingZone,
            () -> {
              cluster.killZone(laggingZone);
              Snapshot snapshot = oldZoneSnapshots.remove(zone);
              if (snapshot == null) {
                oldZoneSnapshots.put(zone, Snapshot.saveZone(cluster, zone));
                snapshot = Snapshot.saveZone(cluster, zone);
              }
              sleepRandomDelay();
              cluster.killZone(zone);
              progress.accept(
                  "restoring the snapshot of " + Files.getLastModifiedTime(snapshot.directory()));
              snapshot.restoreFiles();
            });
    return new Fault(description, fault.injection(), fault.removal(), cluster::rebuildMetadata);
  }

  /** Runs a second process on a copy of a running node's disk, and finally discards that copy. */
  Fault createClone(String description, LocalNode node) {
    return new Fault(
        description,
        () -> {
          cluster.superviseNode(node);
          clones.add(NodeClone.startClone(cluster, node));
          Polling.waitUntil(
              () -> !node.process().isRunning() || !clones.getFirst().process().isAlive(),
              CLONE_START_TIMEOUT);
        },
        () -> clones.removeFirst().destroyClone());
  }

  boolean hasClone() {
    return !clones.isEmpty();
  }

  /** Rolls every ZooKeeper server back past the membership changes of a restart of {@code node}. */
  Fault createZooKeeperRestore(String description, LocalNode node) {
    return new Fault(
        description,
        () -> {
          Snapshot backup = Snapshot.saveZooKeepers(cluster);
          cluster.killNodes(List.of(node));
          sleepRandomDelay();
          cluster.startNodes(List.of(node));
          sleepRandomDelay();
          cluster.killZooKeepers();

          backup.restoreFiles();
          cluster.startZooKeepers();
        },
        Fault.Action.NONE,
        cluster::rebuildMetadata);
  }

  Fault createZooKeeperWipe(String description) {
    return new Fault(
        description, cluster::wipeZooKeepers, Fault.Action.NONE, cluster::rebuildMetadata);
  }

  private Fault createOfflineDamage(String description, LocalNode node, Fault.Action damage) {
    return new Fault(
        description,
        () -> {
          cluster.killNodes(List.of(node));
          damage.runAction();
        },
        () -> cluster.startNodes(List.of(node)));
  }

  /** Restarts the two zones that {@code damage} has killed while all other zones are paused. */
  private Fault createRestartWithoutLastCopy(
      String description, int zone, int laggingZone, Fault.Action damage) {
    var otherProcesses =
        IntStream.range(0, cluster.getZoneCount())
            .filter(otherZone -> otherZone != zone && otherZone != laggingZone)
            .mapToObj(cluster::getZoneProcesses)
            .flatMap(List::stream)
            .toList();
    return new Fault(
        description,
        () -> {
          damage.runAction();
          FaultCluster.pauseProcesses(otherProcesses);
          cluster.startZone(zone);
          cluster.startZone(laggingZone);
          Thread.sleep(MAX_DELAY_MS);
        },
        () -> FaultCluster.resumeProcesses(otherProcesses));
  }

  private void deleteFiles(LocalNode node) throws IOException {
    for (Path file : chooseFiles(node)) {
      Files.deleteIfExists(file);
    }
  }

  /** Returns one file, all journal files or all files. */
  private List<Path> chooseFiles(LocalNode node) throws IOException {
    List<Path> allFiles = DataDirectories.listFiles(node.dataDirectory(), "");
    List<Path> files =
        switch (random.nextInt(4)) {
          case 0 -> allFiles;
          case 1 -> DataDirectories.listFiles(node.dataDirectory(), DataDirectories.JOURNAL_PREFIX);
          default -> List.of(allFiles.get(random.nextInt(allFiles.size())));
        };
    progress.accept("selected files " + files.stream().map(Path::getFileName).toList());
    return files;
  }

  /** Sleeps for a log-uniform time, so that faults land before and after each failure detector. */
  private void sleepRandomDelay() throws InterruptedException {
    Thread.sleep((long) Math.exp(random.nextDouble(Math.log(50), Math.log(MAX_DELAY_MS))));
  }
}
