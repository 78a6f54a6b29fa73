package io.puffinwal.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.Violation;
import io.puffinwal.simulation.statement.FalseStatementRun;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class FalseStatementSeedTest {
  private static final int SEED_COUNT = 60;

  /** Replay a failure with {@code bin/simulate --false-statements --trace SEED}. */
  @Test
  void readersSkipNoRecordAndReportLosses() {
    Map<Violation.Invariant, Map<Long, String>> failuresByInvariant = new ConcurrentHashMap<>();
    long seedCountWithLoss =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .filter(
                seed -> {
                  var run = new FalseStatementRun(new Scheduler(seed, null));
                  try {
                    run.runOutages();
                  } catch (Violation e) {
                    failuresByInvariant
                        .computeIfAbsent(e.getInvariant(), _ -> new ConcurrentHashMap<>())
                        .put(seed, String.valueOf(e.getMessage()));
                  }
                  return run.getReportedLossCount() > 0;
                })
            .count();

    assertThat(failuresByInvariant).as("failures by invariant and seed").isEmpty();
    assertThat(seedCountWithLoss).isGreaterThan(SEED_COUNT / 4);
  }

  @Test
  void seedHasTheSameDigestInASecondRun() {
    assertThat(Simulation.runFalseStatements(1, null).digest())
        .isEqualTo(Simulation.runFalseStatements(1, null).digest());
  }
}
