package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.bench.load.generator.GroupProcess;
import io.puffinwal.bench.load.generator.LoadProcess;
import io.puffinwal.bench.load.generator.RunPlan;
import io.puffinwal.bench.load.result.ResultLine;
import io.puffinwal.bench.load.result.ResultWriter;
import io.puffinwal.bench.load.workload.Workload;
import io.puffinwal.bench.load.workload.WorkloadFile;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.Polling;
import io.puffinwal.ownership.GroupMember;
import io.puffinwal.ownership.GroupRouter;
import io.puffinwal.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class BenchGroupStartTest {
  private static final String RUN_ID = "test";
  private static final int PROCESS_COUNT = 2;
  private static final int LOG_COUNT = 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path resultDirectory;

  private final Workload workload = new Workload();

  @Test
  void waitsUntilALateMemberOwnsLogs() throws Exception {
    workload.logs = LOG_COUNT;
    workload.group.enabled = true;
    try (var cluster = TestCluster.start();
        var client = cluster.createClientBuilder().build();
        var earlyResults = createResultWriter(0);
        var lateResults = createResultWriter(1);
        var earlyProcess = createProcess(cluster, 0, earlyResults);
        var lateProcess = createProcess(cluster, 1, lateResults)) {
      var earlyJoin =
          new FutureTask<>(
              () -> {
                earlyProcess.joinInitialGroup();
                return true;
              });
      Thread.ofPlatform().daemon().start(earlyJoin);
      assertThat(Polling.waitUntil(() -> listOwnerNames(client).size() == LOG_COUNT, TIMEOUT))
          .isTrue();

      lateProcess.joinInitialGroup();
      earlyJoin.get();

      assertThat(listOwnerNames(client))
          .filteredOn("process-1"::equals)
          .hasSizeGreaterThanOrEqualTo(LOG_COUNT / PROCESS_COUNT / 2);
    }
  }

  /** Returns one name for each log that has an owner in the group's current assignments. */
  private static List<String> listOwnerNames(PuffinClient client) {
    try (var router = GroupRouter.open(client, "bench-" + RUN_ID).join()) {
      return IntStream.range(0, LOG_COUNT)
          .mapToObj(logIndex -> router.findOwner("bench-" + RUN_ID + "-" + logIndex))
          .flatMap(Optional::stream)
          .map(GroupMember::name)
          .toList();
    }
  }

  private ResultWriter createResultWriter(int processIndex) throws IOException {
    var run =
        new ResultLine.RunDescription(
            RUN_ID, "puffin", PROCESS_COUNT, 0, 1, WorkloadFile.describeWorkload(workload));
    return new ResultWriter(resultDirectory, new ResultLine.Header(run, processIndex));
  }

  private GroupProcess createProcess(TestCluster cluster, int processIndex, ResultWriter results) {
    return new GroupProcess(
        new RunPlan(workload, PROCESS_COUNT),
        new LoadProcess.Settings(RUN_ID, processIndex, 1, null, false),
        zone -> cluster.createClientBuilder().setZone(zone).build(),
        results);
  }
}
