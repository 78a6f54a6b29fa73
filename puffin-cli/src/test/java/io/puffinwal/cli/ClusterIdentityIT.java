package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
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
      String endpoints = runner.startCluster("").get("endpoints").asText();
      String otherEndpoints = otherRunner.startCluster("").get("endpoints").asText();
      String clusterId = readClusterId(runner, "");
      String mixedFlag = " --endpoints " + otherEndpoints + "," + endpoints;
      String pinFlag = " --cluster-id " + clusterId;

      for (String command : List.of("log list", "cluster status")) {
        assertThat(runner.runCommand(command + mixedFlag).assertExitCode(1).stderr())
            .contains("different clusters", clusterId);
        assertThat(otherRunner.runCommand(command + pinFlag).assertExitCode(1).stderr())
            .contains(clusterId);
      }
      assertThat(readClusterId(runner, mixedFlag + pinFlag)).isEqualTo(clusterId);
      runner.runCommand("log append pinned" + mixedFlag + pinFlag, "record\n").assertExitCode(0);
      assertThat(runner.runSuccessfully("log read pinned").stdout()).isEqualTo("record\n");
    }
  }

  /** Ignores the exit code, which is 1 until a new cluster is healthy. */
  private static String readClusterId(CommandRunner runner, String flags) throws Exception {
    CommandRunner.Result result = runner.runCommand("cluster status -o json" + flags);
    assertThat(result.stdout()).as("stdout of %s", result).isNotEmpty();
    return result.parseJson().get("clusterId").asText();
  }
}
