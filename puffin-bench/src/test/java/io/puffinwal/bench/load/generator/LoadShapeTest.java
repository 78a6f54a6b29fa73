package io.puffinwal.bench.load.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.puffinwal.bench.load.workload.Workload;
import io.puffinwal.bench.load.workload.WorkloadFile;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadShapeTest {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private Workload workload = new Workload();

  @Test
  void defaultRecordSizesAverageOneKibibyte() {
    double meanBytes =
        workload.recordSizes.stream()
            .mapToDouble(range -> (range.min() + range.max()) / 2.0 * range.weight() / 100)
            .sum();

    assertThat(meanBytes).isCloseTo(1024, withinPercentage(0.01));
  }

  @Test
  void ratesFollowZipfBelowTheCap() {
    double[] rates = LogRates.calculateRates(workload);

    assertThat(rates[0] / rates[999]).isCloseTo(Math.pow(1000, 0.8), withinPercentage(0.01));
    assertThat(Arrays.stream(rates).sum()).isCloseTo(200_000, withinPercentage(0.01));
  }

  @Test
  void capAndDormantLogsPreserveTheTotalRate() {
    workload.rate = 1_200_000;
    workload.popularity.dormantFraction = 0.5;

    double[] rates = LogRates.calculateRates(workload);

    assertThat(rates[0]).isEqualTo(6_000);
    assertThat(Arrays.stream(rates).filter(rate -> rate == 0).count()).isEqualTo(20_000);
    assertThat(Arrays.stream(rates).sum()).isCloseTo(1_200_000, withinPercentage(0.01));
  }

  @Test
  void singleLogGetsTheWholeRateDespiteTheCap() {
    workload.logs = 1;

    assertThat(LogRates.calculateRates(workload)).containsExactly(200_000);
  }

  @Test
  void arrivalsFollowTheCurveTheBurstsAndTheLogRates() {
    workload =
        WorkloadFile.overrideKey(
            workload, "rateCurve", "[{at: 0s, factor: 0}, {at: 2s, factor: 1}]");
    workload =
        WorkloadFile.overrideKey(workload, "bursts", "{factor: 2, period: 4s, duration: 1s}");
    var arrivals =
        new ArrivalSchedule(
            new double[] {75_000, 0, 25_000},
            new RateProfile(workload),
            new SplittableRandom(1),
            0,
            4 * NANOS_PER_SECOND);
    int[] countsBySecond = new int[4];
    int[] countsByLog = new int[3];

    while (arrivals.getNextNanos() != ArrivalSchedule.NEVER) {
      countsBySecond[(int) (arrivals.getNextNanos() / NANOS_PER_SECOND)]++;
      countsByLog[arrivals.takeArrival()]++;
    }

    int[] expectedCounts = {25_000, 75_000, 100_000, 200_000};
    for (int second = 0; second < 4; second++) {
      assertThat(countsBySecond[second]).isCloseTo(expectedCounts[second], withinPercentage(3));
    }
    assertThat(countsByLog[0]).isCloseTo(300_000, withinPercentage(3));
    assertThat(countsByLog[1]).isZero();
  }

  @Test
  void planMovesEachLogFromItsCurrentOwnerToLiveProcess() {
    workload.takeovers.rate = 500;
    workload = WorkloadFile.overrideKey(workload, "massTakeovers", "[{at: 10s, lostZoneIndex: 2}]");

    var plan = new RunPlan(workload, 12);

    assertThat(plan.getMoves()).isEqualTo(new RunPlan(workload, 12).getMoves());
    Map<Integer, Integer> owners = new HashMap<>();
    IntStream.range(0, workload.logs)
        .forEach(logIndex -> owners.put(logIndex, plan.getInitialOwner(logIndex)));
    for (Move move : plan.getMoves()) {
      assertThat(owners.put(move.logIndex(), move.toProcess()))
          .isEqualTo(move.fromProcess())
          .isNotEqualTo(move.toProcess());
      assertThat(plan.getLossNanos(move.toProcess())).isGreaterThan(move.openNanos());
    }
    assertThat(owners.values()).allMatch(process -> process < 8);
    assertThat(plan.getMoves().stream().filter(move -> move.kind() == Move.Kind.MASS).count())
        .isCloseTo(13_333, withinPercentage(3));
  }

  @Test
  void zoneLossNeedsProcessInEachZone() {
    workload = WorkloadFile.overrideKey(workload, "massTakeovers", "[{lostZoneIndex: 0}]");

    assertThatThrownBy(() -> new RunPlan(workload, 1)).hasMessageContaining("--processes");
  }
}
