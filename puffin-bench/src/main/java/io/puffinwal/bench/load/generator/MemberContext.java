package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.result.ResultWriter;
import io.puffinwal.bench.load.workload.Workload;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** What the states of one member share. They exist before the run's clock does. Thread-safe. */
final class MemberContext {
  final RunPlan plan;
  final Workload workload;
  final RunContext.LogNames logNames;
  final PayloadCodec codec;
  final ResultWriter results;
  final RecordSizes recordSizes;

  /** The ownerships that have started, and that the generator has not seen yet. */
  final Queue<GroupLogState.Ownership> newOwnerships = new ConcurrentLinkedQueue<>();

  MemberContext(RunPlan plan, String runId, ResultWriter results) {
    this.plan = plan;
    this.results = results;
    workload = plan.getWorkload();
    logNames = new RunContext.LogNames(runId);
    codec = new PayloadCodec(runId);
    recordSizes = new RecordSizes(workload);
  }

  void reportViolation(int logIndex, String description) {
    results.reportViolation(0, logNames.getName(logIndex) + ": " + description);
  }
}
