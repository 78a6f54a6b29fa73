package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchIT {
  @Test
  void verifiesTailingTruncationAndTakeoversAcrossProcesses(@TempDir Path directory)
      throws Exception {
    Files.writeString(
        directory.resolve("workload.yaml"),
        """
        logs: 40
        rate: 400
        duration: 3s
        warmUp: 0s
        shedTimeout: 2m
        drainTimeout: 2m
        truncation: {interval: 500ms, retention: 0s, logFraction: 0}
        tailing: {logFraction: 0.5}
        massTakeovers: [{at: 2s, logFraction: 0.5, ambiguousRecords: 8}]
        """);
    var runner = new CommandRunner(directory);
    runner.startCluster("");
    try {
      String command = "bench run --workload workload.yaml --cluster-directory cluster -o json";
      JsonNode tailed = runner.runSuccessfully(command + " --processes 2 --keep-logs").parseJson();
      JsonNode truncated =
          runner
              .runSuccessfully(
                  command
                      + " --set truncation.logFraction=1 --set tailing.logFraction=0"
                      + " --set massTakeovers=[]")
              .parseJson();

      assertThat(tailed.at("/totals/delivered_records").asLong()).isPositive();
      assertThat(tailed.at("/massTakeovers/0/writableMs/count").asLong()).isEqualTo(20);
      assertThat(tailed.at("/totals/checked_records").asLong())
          .isGreaterThanOrEqualTo(tailed.at("/totals/acked_records").asLong());
      assertThat(truncated.at("/totals/acked_records").asLong())
          .isPositive()
          .isEqualTo(truncated.at("/latencyMs/count").asLong());
      assertThat(truncated.at("/totals/node_cpu_nanos").asLong()).isPositive();
    } finally {
      runner.stopCluster();
    }
  }

  @Test
  void verifiesEveryStateOfAGroupWhoseMemberIsKilled(@TempDir Path directory) throws Exception {
    Files.writeString(
        directory.resolve("workload.yaml"),
        """
        logs: 12
        rate: 200
        duration: 3s
        warmUp: 2s
        drainTimeout: 2m
        group:
          enabled: true
          snapshotInterval: 16KiB
          stateSize: 1KiB
          failures: [{at: 1s, processIndex: 0}]
        """);
    var runner = new CommandRunner(directory);
    runner.startCluster("");
    try {
      String command = "bench run --workload workload.yaml --processes 2 --keep-logs -o json";
      JsonNode summary = runner.runSuccessfully(command).parseJson();

      assertThat(summary.at("/unverifiedLogCount").asLong()).isZero();
      assertThat(summary.at("/totals/snapshots").asLong()).isPositive();
      assertThat(summary.at("/group/movePauseMs").isObject()).isTrue();
    } finally {
      runner.stopCluster();
    }
  }
}
