package io.puffinwal.client.internal.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeIntervalTest {
  private static final long TRUE_MILLIS = 1_800_000_000_000L;
  private static final ClockReading NOW = new ClockReading(0, 0);

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void containsTheTrueTimeIfAMajorityOfZonesHaveCorrectClocks(int zoneCount) {
    Random random = new Random(zoneCount);
    int quorumSize = zoneCount / 2 + 1;
    for (int trial = 0; trial < 10_000; trial++) {
      int wrongCount = random.nextInt(quorumSize);
      int sampleCount = random.nextInt(quorumSize, zoneCount + 1);
      int resolutionMillis = random.nextBoolean() ? 1 : 1000;
      int maxRoundTripMillis = 1 << random.nextInt(14);
      List<TimeSample> samples = new ArrayList<>();
      while (samples.size() < sampleCount) {
        long errorMillis = samples.size() < wrongCount ? random.nextInt() >> random.nextInt(32) : 0;
        int roundTripMillis = random.nextInt(maxRoundTripMillis + 1);
        long nodeMillis = TRUE_MILLIS - random.nextInt(roundTripMillis + 1) + errorMillis;
        long minMillis = nodeMillis - nodeMillis % resolutionMillis;
        samples.add(
            new TimeSample(
                createReading(roundTripMillis), minMillis, minMillis + resolutionMillis));
      }

      TimeInterval interval = TimeInterval.computeInterval(samples, quorumSize, NOW);

      assertThat(interval.clampTime(TRUE_MILLIS)).as("%s", samples).isEqualTo(TRUE_MILLIS);
      if (wrongCount == 0 || sampleCount == zoneCount) {
        assertThat(interval.hasDisagreement()).as("%s", samples).isFalse();
        assertThat(List.of(interval.minMillis(), interval.maxMillis()))
            .as("%s", samples)
            .allMatch(
                millis -> Math.abs(millis - TRUE_MILLIS) <= resolutionMillis + maxRoundTripMillis);
      }
    }
  }

  @Test
  void roundTripCountsByTheLocalClockThatHasAdvancedMore() {
    for (ClockReading sendTime :
        List.of(new ClockReading(0, -3000), new ClockReading(-3_000_000_000L, 60_000))) {
      TimeSample sample = new TimeSample(sendTime, TRUE_MILLIS, TRUE_MILLIS + 1);

      assertThat(TimeInterval.computeInterval(List.of(sample, sample), 2, NOW))
          .isEqualTo(new TimeInterval(TRUE_MILLIS, TRUE_MILLIS + 3001, true, false));
    }
  }

  private static ClockReading createReading(long ageMillis) {
    return new ClockReading(-ageMillis * 1_000_000, -ageMillis);
  }
}
