package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.workload.Workload;
import io.puffinwal.bench.load.workload.Workload.RatePoint;

/** The multiple of the workload's rate that is offered at each time. */
final class RateProfile {
  private final long[] pointNanos;
  private final double[] pointFactors;
  private final long warmUpNanos;
  private final long burstPeriodNanos;
  private final long burstOffsetNanos;
  private final double burstFactor;
  private final double peakFactor;

  RateProfile(Workload workload) {
    pointNanos = workload.rateCurve.stream().mapToLong(point -> point.at().toNanos()).toArray();
    pointFactors = workload.rateCurve.stream().mapToDouble(RatePoint::factor).toArray();
    warmUpNanos = Math.max(1, workload.warmUp.toNanos());
    burstPeriodNanos = workload.bursts.period.toNanos();
    burstOffsetNanos = burstPeriodNanos - workload.bursts.duration.toNanos();
    burstFactor = workload.bursts.factor;
    peakFactor =
        workload.rateCurve.stream().mapToDouble(RatePoint::factor).max().orElse(1)
            * Math.max(1, burstFactor);
  }

  double getPeakFactor() {
    return peakFactor;
  }

  /** The warm-up rises from zero to the initial rate in its first half. */
  double getFactor(long timeNanos) {
    // No branch on the sign of timeNanos: its first use would deoptimize the generator at second 0.
    double rampFactor = Math.min(1, 2.0 * (timeNanos + warmUpNanos) / warmUpNanos);
    boolean inBurst = burstFactor != 1 && timeNanos % burstPeriodNanos >= burstOffsetNanos;
    return interpolateCurve(Math.max(0, timeNanos)) * rampFactor * (inBurst ? burstFactor : 1);
  }

  private double interpolateCurve(long timeNanos) {
    if (pointNanos.length == 0) {
      return 1;
    }
    int next = 0;
    while (next < pointNanos.length && pointNanos[next] <= timeNanos) {
      next++;
    }
    if (next == 0 || next == pointNanos.length) {
      return pointFactors[Math.max(0, next - 1)];
    }
    double progress =
        (double) (timeNanos - pointNanos[next - 1]) / (pointNanos[next] - pointNanos[next - 1]);
    return pointFactors[next - 1] + progress * (pointFactors[next] - pointFactors[next - 1]);
  }
}
