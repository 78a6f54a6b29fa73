package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterIdentityIT {
  @Test
  void refusesEndpointsOfTwoClustersUnlessOneIsPinned(
      @TempDir Path directory, @TempDir Path otherDirectory) throws Exception {
    var runner = new CommandRunner(directory);
    var otherRunner = new CommandRunner(otherDirectory);
    try (AutoCloseable _ = runner::stopCluster;
        AutoCloseable _ = otherRunner::stopCluster) {
      JsonNode manifest = runner.startCluster("");
      String endpoints = manifest.get("endpoints").asText();
      runner.setVariable("PUFFIN_CLUSTER_ID", "");
      String otherEndpoints = otherRunner.startCluster("").get("endpoints").asText();
      String clusterId = readClusterId(runner, "");
      String mixedFlag = " --endpoints " + otherEndpoints + "," + endpoints;
      String pinFlag = " --cluster-id " + clusterId;

      assertThat(manifest.get("clusterId").asText()).isEqualTo(clusterId);
      assertThat(manifest.get("environment").get("PUFFIN_CLUSTER_ID").asText())
          .isEqualTo(clusterId);

      for (String command : List.of("log list", "cluster status")) {
        assertThat(runner.runCommand(command + mixedFlag).assertExitCode(1).stderr())
            .contains("different clusters", clusterId);
        assertThat(otherRunner.runCommand(command + pinFlag).assertExitCode(1).stderr())
            .contains(clusterId);
      }
      assertThat(readClusterId(runner, mixedFlag + pinFlag)).isEqualTo(clusterId);
      runner.runCommand("log append pinned" + mixedFlag + pinFlag, "record\n").assertExitCode(0);
      assertThat(runner.runSuccessfully("log read pinned").stdout()).isEqualTo("record\n");

      // With an empty hosts file, the added endpoint resolves to no address.
      Files.createFile(directory.resolve("hosts"));
      runner.setVariable("JDK_JAVA_OPTIONS", "-Djdk.net.hosts.file=hosts");
      runner.setVariable("PUFFIN_ENDPOINTS", endpoints + ",unknown.test:7400");
      for (String command : List.of("log read pinned", "cluster health", "node drain a1")) {
        assertThat(runner.runCommand(command).assertExitCode(2).stderr())
            .contains("A cluster id is required", "--cluster-id");
      }
      runner.runCommand("cluster health --cluster-id " + new UUID(0, 0)).assertExitCode(2);
      assertThat(readClusterId(runner, "")).isEqualTo(clusterId);
      runner.setVariable("PUFFIN_CLUSTER_ID", clusterId);
      assertThat(runner.runSuccessfully("log read pinned").stdout()).isEqualTo("record\n");

      String followCommand = "log read pinned --follow --to 1";
      assertThat(runner.runSuccessfully(followCommand).stderr()).containsOnlyOnce("no zone");
      assertThat(runner.runSuccessfully("log read pinned").stderr()).doesNotContain("no zone");
      runner.setVariable("PUFFIN_ZONE", "b");
      assertThat(runner.runSuccessfully(followCommand).stderr()).doesNotContain("no zone");
    }
  }

  /** Ignores the exit code, which is 1 until a new cluster is healthy. */
  private static String readClusterId(CommandRunner runner, String flags) throws Exception {
    CommandRunner.Result result = runner.runCommand("cluster status -o json" + flags);
    assertThat(result.stdout()).as("stdout of %s", result).isNotEmpty();
    return result.parseJson().get("clusterId").asText();
  }
}
