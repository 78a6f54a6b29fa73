package io.puffinwal.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedSetTest {
  private static final int SEED_COUNT = 8000;

  @Test
  @Tag("slow")
  void fixedSeedsHoldAllInvariantsAndReachEveryRarePath() {
    SeedSummary summary =
        SeedRunner.runSeeds(
            0,
            SEED_COUNT,
            seed -> Simulation.runSeed(seed, null),
            Runtime.getRuntime().availableProcessors(),
            10,
            report -> {});

    assertThat(summary.listFailures())
        .extracting(report -> "bin/simulate --trace " + report.seed() + ": " + report.violation())
        .isEmpty();
    assertThat(summary.listUnreached()).isEmpty();
  }

  @Test
  @Tag("slow")
  void everySeedHasTheSameDigestInASecondRun() {
    LongStream.range(0, 200)
        .parallel()
        .forEach(
            seed ->
                assertThat(Simulation.runSeed(seed, null).digest())
                    .as("seed=%d", seed)
                    .isEqualTo(Simulation.runSeed(seed, null).digest()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void traceIsReproducibleAndDoesNotChangeTheRun(long seed) {
    List<String> firstTrace = new ArrayList<>();
    List<String> secondTrace = new ArrayList<>();

    long tracedDigest = Simulation.runSeed(seed, firstTrace::add).digest();
    Simulation.runSeed(seed, secondTrace::add);

    assertThat(firstTrace).isNotEmpty().isEqualTo(secondTrace);
    assertThat(tracedDigest)
        .isEqualTo(Simulation.runSeed(seed, null).digest())
        .isNotEqualTo(Simulation.runSeed(seed + 1, null).digest());
  }
}
