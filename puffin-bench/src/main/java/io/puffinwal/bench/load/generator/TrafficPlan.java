package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.workload.Workload;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The mean payload traffic of one process at each time of a run, without replays. Immutable. */
public final class TrafficPlan {
  /** Rates per second. */
  public record Traffic(double appendedRecords, double appendedBytes, double tailedBytes) {
    private static final Traffic NONE = new Traffic(0, 0, 0);

    private Traffic addMultiple(Traffic other, double factor) {
      return new Traffic(
          appendedRecords + factor * other.appendedRecords,
          appendedBytes + factor * other.appendedBytes,
          tailedBytes + factor * other.tailedBytes);
    }
  }

  private final RateProfile profile;
  private final NavigableMap<Long, Traffic> trafficByStartNanos = new TreeMap<>();

  public TrafficPlan(RunPlan plan, int process) {
    profile = new RateProfile(plan.getWorkload());
    double[] byteRates = computeByteRates(plan);
    addChange(Long.MIN_VALUE, Traffic.NONE, 1);
    for (int log = 0; log < byteRates.length; log++) {
      if (plan.getInitialOwner(log) == process) {
        addChange(Long.MIN_VALUE, new Traffic(plan.getRate(log), byteRates[log], 0), 1);
      }
      if (plan.isTailedBy(log, process)) {
        addChange(plan.getActivationNanos(process), new Traffic(0, 0, byteRates[log]), 1);
        addChange(plan.getLossNanos(process), new Traffic(0, 0, byteRates[log]), -1);
      }
    }
    for (Move move : plan.getMoves()) {
      int sign = (move.toProcess() == process ? 1 : 0) - (move.fromProcess() == process ? 1 : 0);
      addChange(
          move.releaseNanos(),
          new Traffic(plan.getRate(move.logIndex()), byteRates[move.logIndex()], 0),
          sign);
    }
    Traffic sum = Traffic.NONE;
    for (Map.Entry<Long, Traffic> entry : trafficByStartNanos.entrySet()) {
      sum = sum.addMultiple(entry.getValue(), 1);
      entry.setValue(sum);
    }
  }

  public Traffic getTraffic(long timeNanos) {
    Traffic traffic = Objects.requireNonNull(trafficByStartNanos.floorEntry(timeNanos)).getValue();
    return Traffic.NONE.addMultiple(traffic, profile.getFactor(timeNanos));
  }

  private void addChange(long timeNanos, Traffic traffic, int sign) {
    trafficByStartNanos.put(
        timeNanos,
        trafficByStartNanos.getOrDefault(timeNanos, Traffic.NONE).addMultiple(traffic, sign));
  }

  private static double[] computeByteRates(RunPlan plan) {
    Workload workload = plan.getWorkload();
    double meanRecordBytes =
        workload.recordSizes.stream()
                .mapToDouble(range -> (range.min() + range.max()) / 2.0 * range.weight())
                .sum()
            / workload.recordSizes.stream().mapToDouble(Workload.SizeRange::weight).sum();
    double[] rates = new double[workload.logs];
    Arrays.setAll(
        rates,
        log ->
            plan.getRate(log)
                * (plan.isBulk(log) ? (double) workload.bulk.recordSize : meanRecordBytes));
    return rates;
  }
}
