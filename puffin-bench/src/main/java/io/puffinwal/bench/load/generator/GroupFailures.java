package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.result.ResultLine;
import io.puffinwal.bench.load.workload.Workload;
import java.io.IOException;
import java.util.List;

/** The failures that the members of a group inflict on their own processes. */
final class GroupFailures {
  private static final int ZONE_COUNT = 3;

  private GroupFailures() {}

  /** Processes are divided into the zones a, b and c in contiguous blocks. */
  static String getZone(RunPlan plan, int processIndex) {
    return Character.toString('a' + getZoneIndex(plan, processIndex));
  }

  static List<Workload.MemberFailure> listFailures(RunPlan plan, int processIndex) {
    return plan.getWorkload().group.failures.stream()
        .filter(
            failure ->
                failure.processIndex == processIndex
                    || failure.zoneIndex == getZoneIndex(plan, processIndex))
        .toList();
  }

  /** Stops this process at the time of {@code failure}, and returns only after a pause. */
  static void injectFailure(RunContext run, Workload.MemberFailure failure)
      throws IOException, InterruptedException {
    run.results().addLine(new ResultLine.MemberLoss(run.processIndex(), failure.at.toNanos()));
    if (failure.pause.isZero()) {
      run.results().finishResults();
      run.clock().sleepUntil(failure.at.toNanos());
      Runtime.getRuntime().halt(0);
    }
    run.results().flushResults();
    String script =
        "read line && kill -STOP $PPID && sleep %s; kill -CONT $PPID"
            .formatted(failure.pause.toMillis() / 1000.0);
    Process shell = new ProcessBuilder("sh", "-c", script).start();
    run.clock().sleepUntil(failure.at.toNanos());
    try (var input = shell.getOutputStream()) {
      input.write('\n');
    }
    shell.waitFor();
  }

  private static int getZoneIndex(RunPlan plan, int processIndex) {
    return processIndex * ZONE_COUNT / plan.getProcessCount();
  }
}
