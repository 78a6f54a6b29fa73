package io.puffinwal.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.statement.FalseStatementRun;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class FalseStatementSeedTest {
  private static final int SEED_COUNT = 60;

  /** Replay a failure with {@code bin/simulate --false-statements --trace SEED}. */
  @Test
  @ExpectedToFail(
      value = "Readers infer a loss from epochs and sequences, which the loss repeats",
      withExceptions = AssertionError.class)
  void readersSkipNoRecordAndReportLosses() {
    long seedCountWithLoss =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .filter(
                seed -> {
                  var run = new FalseStatementRun(new Scheduler(seed, null));
                  assertThatCode(run::runOutages).as("seed=%d", seed).doesNotThrowAnyException();
                  return run.getReportedLossCount() > 0;
                })
            .count();

    assertThat(seedCountWithLoss).isGreaterThan(SEED_COUNT / 4);
  }

  @Test
  void seedHasTheSameDigestInASecondRun() {
    assertThat(Simulation.runFalseStatements(1, null).digest())
        .isEqualTo(Simulation.runFalseStatements(1, null).digest());
  }
}
