package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.driver.LogDriver;
import io.puffinwal.bench.load.result.Counter;
import io.puffinwal.bench.load.result.ResultWriter;
import io.puffinwal.bench.load.workload.Workload;

/** What all threads of one process share during a run. Thread-safe. */
record RunContext(
    RunPlan plan,
    int processIndex,
    LogNames logNames,
    LogDriver driver,
    ResultWriter results,
    PayloadCodec codec,
    RunClock clock) {
  /** The names of a run's logs. */
  record LogNames(String runId) {
    String getName(int logIndex) {
      return "bench-" + runId + "-" + logIndex;
    }

    int parseIndex(String logName) {
      return Integer.parseInt(logName.substring(logName.lastIndexOf('-') + 1));
    }
  }

  Workload getWorkload() {
    return plan.getWorkload();
  }

  String getLogName(int logIndex) {
    return logNames.getName(logIndex);
  }

  void addCount(Counter counter, long amount) {
    results.getThreadBuffer().addCount(counter, clock.getNanos(), amount);
  }

  void reportViolation(int logIndex, String description) {
    results.reportViolation(clock.getNanos(), getLogName(logIndex) + ": " + description);
  }

  void reportFailure(Counter counter, String operation, int logIndex, Throwable cause) {
    results.reportFailure(counter, clock.getNanos(), operation, getLogName(logIndex), cause);
  }
}
