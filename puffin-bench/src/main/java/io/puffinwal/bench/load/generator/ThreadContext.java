package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.result.Latency;
import io.puffinwal.bench.load.result.MeasurementBuffer;
import io.puffinwal.bench.load.workload.Workload;
import io.puffinwal.bench.load.workload.Workload.SizeRange;
import java.util.SplittableRandom;

/** What the logs of one generator thread share. Confined to that thread. */
final class ThreadContext {
  final RunContext run;
  final Workload workload;
  final GeneratorLoop loop = new GeneratorLoop();
  final SplittableRandom random;
  final MeasurementBuffer buffer;
  final RecordAccounting unmovedRecords;
  final RecordAccounting movedRecords;
  final RecordAccounting bulkRecords;
  final PendingAppends pendingAppends;
  final byte[] payload;
  final long endNanos;
  final long shedTimeoutNanos;

  private final RecordSizes recordSizes;

  ThreadContext(RunContext run, int threadIndex) {
    this.run = run;
    workload = run.getWorkload();
    random =
        new SplittableRandom(
            workload.seed ^ ((long) run.processIndex() << 40) ^ ((long) threadIndex << 24));
    buffer = run.results().createBuffer();
    unmovedRecords = new RecordAccounting(Latency.UNMOVED_APPEND, buffer);
    movedRecords = new RecordAccounting(Latency.MOVED_APPEND, buffer);
    bulkRecords = new RecordAccounting(Latency.BULK_APPEND, buffer);
    pendingAppends = new PendingAppends(run.clock(), loop);
    endNanos = workload.duration.toNanos();
    shedTimeoutNanos = workload.shedTimeout.toNanos();
    recordSizes = new RecordSizes(workload);
    long maxBytes = workload.recordSizes.stream().mapToLong(SizeRange::max).max().orElseThrow();
    payload =
        new byte
            [(int) Math.max(maxBytes, workload.bulk.logs > 0 ? workload.bulk.recordSize : 0)
                + PayloadCodec.PADDING_BYTES];
  }

  long getNanos() {
    return run.clock().getNanos();
  }

  int drawRecordSize() {
    return recordSizes.drawSize(random);
  }
}
