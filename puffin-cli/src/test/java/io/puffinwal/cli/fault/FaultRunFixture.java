package io.puffinwal.cli.fault;

import io.puffinwal.bench.history.check.CheckReport;
import io.puffinwal.cli.local.LocalClusterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Runs rounds of faults under load. Each run is a class, so that the runs can overlap. */
abstract class FaultRunFixture extends ClusterFixture {
  private static final int RECORDS_PER_SECOND = 9_000;

  /** A blocked append or tailing read records a timeout every 20 s, so this contains one whole. */
  private static final Duration STABLE_DURATION = Duration.ofSeconds(45);

  static final List<FaultKind> STORED_STATE_FAULTS =
      List.copyOf(EnumSet.range(FaultKind.ROLL_BACK_ZONE, FaultKind.WIPE_ZOOKEEPER));

  final List<String> progressMessages = new CopyOnWriteArrayList<>();

  CheckReport runFaults(
      long seed, LocalClusterSpec spec, int roundCount, int logCount, List<FaultKind> kinds)
      throws Exception {
    return FaultRun.runFaults(
        new FaultRun.Settings(
            directory,
            spec,
            ZONE_ROUND_TRIP,
            seed,
            Duration.ofMinutes(10),
            roundCount,
            STABLE_DURATION,
            logCount,
            RECORDS_PER_SECOND,
            kinds),
        this::recordProgress);
  }

  private void recordProgress(String message) {
    System.out.println(Instant.now() + " " + message);
    progressMessages.add(message);
  }
}
