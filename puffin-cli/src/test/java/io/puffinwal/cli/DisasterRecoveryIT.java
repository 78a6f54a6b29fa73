package io.puffinwal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.cli.local.BackgroundProcess;
import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.Polling;
import io.puffinwal.server.lifecycle.ClusterBootstrap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The procedures of docs/operate/backup-and-recovery.md, each on its own cluster. */
class DisasterRecoveryIT extends CommandClusterFixture {
  private static final long MIN_REBUILT_VERSION = 1 << 20;

  private final StringBuilder expectedRecords = new StringBuilder();

  @Test
  void rebuildsLostMetadataOfStoppedClusterWithTls() throws Exception {
    startClusterWithRecord("--tls");
    runner.stopCluster();
    movePath("cluster/zookeeper", "lost-zookeeper");
    Files.delete(directory.resolve("cluster/cluster-id"));

    String rebuildCommand = startClusterForRebuild();

    runner.waitForFailure(
        "cluster health --timeout 5s", "holds no cluster", "puffin cluster rebuild-metadata");
    // "local start" returns at the first node's refusal, while the others may still be starting.
    assertThat(
            runner
                .waitForOutput(rebuildCommand, "a1, b1, c1")
                .assertExitCode(ExitCodes.USAGE)
                .stderr())
        .contains("Version in ZooKeeper: none", "--yes");
    Files.writeString(directory.resolve("secret"), "0123456789abcdef\n");
    String missingChrootCommand =
        rebuildCommand.replaceFirst(
            "--zookeeper \\S+", "$0/missing --zookeeper-secret-file secret");
    assertThat(
            runner
                .waitForOutput(
                    missingChrootCommand + " --yes --timeout 2s",
                    "chroot path .* nothing was changed")
                .assertExitCode(1)
                .stderr())
        .contains("/missing does not exist");
    runner.runSuccessfully(rebuildCommand + " --yes");
    assertClusterRecovers();
    assertThat(runner.runSuccessfully(rebuildCommand).stdout()).contains("nothing was changed");
    assertThat(
            openCluster().getNodes().getFirst().dataDirectory().resolve("audit/a1-changes.0.jsonl"))
        .content()
        .contains("\"event\":\"rebuild_metadata\",\"principal\":\"");
  }

  @Test
  void nodesRebuildRestoredMetadataWhileTheyKeepServing() throws Exception {
    startClusterWithRecord("");
    runner.stopCluster();
    copyDirectory("cluster/zookeeper", "backup");
    startClusterWithRecord("");
    List<Long> expectedPids = listNodePids();
    openCluster().getZooKeepers().forEach(BackgroundProcess::kill);
    movePath("cluster/zookeeper", "lost-zookeeper");
    movePath("backup", "cluster/zookeeper");
    startZooKeepers();

    appendRecord();
    Duration timeout = Duration.ofMinutes(2);
    try (var bootstrap =
        ClusterBootstrap.open(openCluster().getLayout().getZooKeeperSettings(), timeout)) {
      assertThat(
              Polling.waitUntil(
                  () -> bootstrap.findClusterState().orElseThrow().version() > MIN_REBUILT_VERSION,
                  timeout))
          .as("automatic rebuild")
          .isTrue();
    }

    assertClusterRecovers();
    assertThat(listNodePids()).isEqualTo(expectedPids);
  }

  @Test
  void bringsBackIntactDisksAfterStartOnEmptyOnes() throws Exception {
    startClusterWithRecord("");
    stopClusterWithoutBarrier();
    movePath("cluster/data/a1", "intact-a1");
    movePath("cluster/data/b1", "intact-b1");
    runner.startCluster("");
    runner.stopCluster();
    for (String nodeId : List.of("a1", "b1")) {
      movePath("cluster/data/" + nodeId, "empty-" + nodeId);
      movePath("intact-" + nodeId, "cluster/data/" + nodeId);
    }
    runner.startCluster("");
    runner.runCommand("cluster health").assertExitCode(1);
    runner.waitForOutput("cluster health", "trust-disks").assertExitCode(1);

    runner.runSuccessfully("cluster trust-disks a1 b1 --yes");

    removeKeptCopies();
    assertClusterRecovers();
  }

  @Test
  void refusesEmptyDisksWhileTheLastCopyIsDown() throws Exception {
    startClusterWithRecord("");
    runner.runSuccessfully("cluster health --wait 2m");
    stopClusterWithoutBarrier();
    for (String nodeId : List.of("a1", "b1")) {
      movePath("cluster/data/" + nodeId, "destroyed-" + nodeId);
    }
    startZooKeepers();
    startNodes("a1", "b1");
    runner.waitForOutput("cluster health", "trust-disks a1 b1");

    assertThat(runner.runCommand("cluster trust-disks a1 b1 --yes").assertExitCode(1).stderr())
        .contains("nothing was changed");

    startNodes("c1");
    waitUntilServing("c1");
    runner.runSuccessfully("cluster trust-disks a1 b1 --yes");
    removeKeptCopies();
    assertClusterRecovers();
  }

  @Test
  void keepsDiskThatAFalseStatementHasGivenUp() throws Exception {
    startClusterWithRecord("");
    stopClusterWithoutBarrier();
    copyDirectory("cluster/data/a1", "old-a1");
    copyDirectory("cluster/data/b1", "old-b1");
    copyDirectory("cluster/zookeeper", "backup");
    runner.startCluster("");
    runner.runSuccessfully("cluster health --wait 2m");
    runner.runCommand("log append orders", "withdrawn\n").assertExitCode(0);
    runner.runSuccessfully("cluster health --wait 2m");
    runner.stopCluster();
    restoreDirectory("old-a1", "cluster/data/a1");
    restoreDirectory("old-b1", "cluster/data/b1");
    restoreDirectory("backup", "cluster/zookeeper");
    startZooKeepers();
    startNodes("a1", "b1");
    runner.waitForOutput("cluster health", "trust-disks a1 b1");
    runner.runSuccessfully("cluster trust-disks a1 b1 --yes");
    appendRecord();

    startNodes("c1");
    List<Long> expectedPids = listNodePids();
    String rebuildCommand =
        "cluster rebuild-metadata --yes --zookeeper "
            + openCluster().getLayout().getZooKeeperSettings().connectString();
    runner.waitForOutput("cluster health --timeout 5s", "metadata store is older");
    assertThat(runner.runCommand(rebuildCommand).assertExitCode(0).stdout())
        .contains("CONFLICT", "[a1, b1]", "[c1]", "trust-disks");
    runner.waitForOutput("cluster health --timeout 5s", "CONFLICT");

    runner
        .waitForOutput("cluster health --timeout 5s", "Node c1 .* has kept .*kept-")
        .assertExitCode(1);
    assertThat(listNodePids()).isEqualTo(expectedPids);
    // One directory of three cannot prove that the export is complete.
    var export =
        runner.runCommand("node export --directory " + findKeptCopy("c1")).assertExitCode(1);
    assertThat(export.stderr()).contains("may be incomplete", "nodeIds=[a1, b1]");
    assertThat(export.stdout())
        .contains(Base64.getEncoder().encodeToString("withdrawn".getBytes(UTF_8)));
  }

  @Test
  void nodesHealForkWithoutASupervisor() throws Exception {
    startClusterWithRecord("");
    runner.stopCluster();
    copyDirectory("cluster/zookeeper", "backup");
    startZooKeepers();
    startNodes("b1");
    waitUntilServing("b1");
    runner.stopCluster();
    restoreDirectory("backup", "cluster/zookeeper");
    startZooKeepers();
    startNodes("a1", "c1");
    waitUntilServing("a1");
    waitUntilServing("c1");

    startNodes("b1");
    List<Long> expectedPids = listNodePids();

    assertClusterRecovers();
    assertThat(listNodePids()).isEqualTo(expectedPids);
  }

  @Test
  void nodeHealsDeletedFileWithoutASupervisor() throws Exception {
    startClusterWithRecord("");
    List<Long> expectedPids = listNodePids();

    try (Stream<Path> files = Files.list(directory.resolve("cluster/data/a1"))) {
      for (Path file :
          files.filter(path -> path.getFileName().toString().startsWith("journal")).toList()) {
        Files.delete(file);
      }
    }

    assertClusterRecovers();
    assertThat(listNodePids()).isEqualTo(expectedPids);
  }

  @Test
  void staleCloneSupersedesItsOriginalAndIsSupersededAgain() throws Exception {
    startClusterWithRecord("");
    runner.stopCluster();
    copyDirectory("cluster/data/a1", "cluster/data/clone");
    startClusterWithRecord("");
    LocalNode original = openCluster().getNodes().getFirst();
    // Another loopback address lets the clone use the original's ports.
    Files.writeString(
        directory.resolve("cluster/clone.yaml"),
        Files.readString(original.configFile())
            .replace("data/a1", "data/clone")
            .replace("ddress: 127.0.0.1", "ddress: 127.0.0.2"));

    Process clone = runner.startCommand("node start --config cluster/clone.yaml");
    try {
      assertThat(Polling.waitUntil(() -> !original.process().isRunning(), Duration.ofMinutes(2)))
          .as("exit of the original")
          .isTrue();
      runner.runSuccessfully("cluster health --wait 2m");
      appendRecord();
      runner.startCluster("");

      assertThat(clone.waitFor()).isEqualTo(ExitCodes.SUPERSEDED);
    } finally {
      clone.destroy();
    }
    assertClusterRecovers();
  }

  /** If one node stops 700 ms before the others, they exclude it, and its disk no longer counts. */
  private void stopClusterWithoutBarrier() throws Exception {
    runner.stopCluster();
    while (!areAllNodesInCommitSets()) {
      runner.startCluster("");
      runner.runSuccessfully("cluster health --wait 2m");
      runner.stopCluster();
    }
  }

  private boolean areAllNodesInCommitSets() throws Exception {
    startZooKeepers();
    try (var bootstrap =
        ClusterBootstrap.open(
            openCluster().getLayout().getZooKeeperSettings(), Duration.ofMinutes(2))) {
      return bootstrap.findClusterState().orElseThrow().partitions().stream()
          .allMatch(membership -> membership.commitSet().listNodeIds().size() == 3);
    } finally {
      runner.stopCluster();
    }
  }

  private void startZooKeepers() throws IOException {
    for (int zoneIndex = 0; zoneIndex < 3; zoneIndex++) {
      openCluster().startZooKeeper(zoneIndex);
    }
  }

  private void startNodes(String... nodeIds) throws IOException {
    for (LocalNode node : openCluster().getNodes()) {
      if (List.of(nodeIds).contains(node.id())) {
        openCluster().startNode(node);
      }
    }
  }

  private void waitUntilServing(String nodeId) throws Exception {
    runner.waitForOutput(
        "cluster health --timeout 5s",
        "(?s)^(?=.*STATE_LOST|.*ZONE_VACANT)(?!.*Node " + nodeId + " [^\n]*unreachable)");
  }

  /** Every node makes a copy once a disk that was found empty is trusted. */
  private void removeKeptCopies() throws Exception {
    for (String nodeId : List.of("a1", "b1", "c1")) {
      runner
          .waitForOutput(
              "cluster health --timeout 5s", "Node %s .* has kept .*kept-".formatted(nodeId))
          .assertExitCode(1);
      Files.move(findKeptCopy(nodeId), directory.resolve("reconciled-" + nodeId));
    }
  }

  private Path findKeptCopy(String nodeId) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("cluster/data/" + nodeId))) {
      return files
          .filter(path -> path.getFileName().toString().startsWith("kept-"))
          .findFirst()
          .orElseThrow();
    }
  }

  private void restoreDirectory(String backup, String destination) throws IOException {
    movePath(destination, "replaced-" + backup);
    movePath(backup, destination);
  }

  private void copyDirectory(String source, String destination) throws Exception {
    var builder = new ProcessBuilder("cp", "-a", source, destination).directory(directory.toFile());
    assertThat(builder.start().waitFor()).isZero();
  }

  private void startClusterWithRecord(String flags) throws Exception {
    runner.startCluster("--partitions 64 " + flags);
    appendRecord();
  }

  /** Returns the arguments of the rebuild command that {@code local start} prints. */
  private String startClusterForRebuild() throws Exception {
    String stderr = runner.runCommand("local start --directory cluster").assertExitCode(1).stderr();
    assertThat(stderr).contains("cluster rebuild-metadata --zookeeper");
    return stderr.substring(stderr.lastIndexOf("cluster rebuild-metadata")).strip();
  }

  private void appendRecord() throws Exception {
    String line = "record-" + expectedRecords.length() + "\n";
    runner.runCommand("log append orders", line).assertExitCode(0);
    expectedRecords.append(line);
  }

  private void assertClusterRecovers() throws Exception {
    runner.runSuccessfully("cluster health --wait 2m");
    appendRecord();
    assertThat(runner.runSuccessfully("log read orders").stdout())
        .isEqualTo(expectedRecords.toString());
  }

  private List<Long> listNodePids() throws IOException {
    return openCluster().getNodes().stream().map(node -> node.process().getPid()).toList();
  }

  private void movePath(String source, String destination) throws IOException {
    Files.move(directory.resolve(source), directory.resolve(destination));
  }
}
