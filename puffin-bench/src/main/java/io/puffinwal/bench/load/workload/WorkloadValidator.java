package io.puffinwal.bench.load.workload;

import io.puffinwal.protocol.text.Units;
import java.math.BigDecimal;
import java.time.Duration;

/** Checks the ranges of a workload's values and the relations between them. */
public final class WorkloadValidator {
  private static final int MAX_LOG_COUNT = 10_000_000;
  private static final int MAX_RATE = 100_000_000;
  private static final int MAX_RECORD_BYTES = 64 << 20;
  private static final int MAX_CONCURRENCY = 65_536;
  private static final int MAX_FACTOR = 100;
  private static final Duration MAX_DURATION = Duration.ofDays(1);
  private static final Duration ONE_MILLISECOND = Duration.ofMillis(1);

  private WorkloadValidator() {}

  /** Throws a {@link WorkloadException} for the first invalid value. */
  public static void validateWorkload(Workload workload) {
    checkRange("logs", workload.logs, 1, MAX_LOG_COUNT);
    checkRange("rate", workload.rate, 0, MAX_RATE);
    checkWholeSeconds("duration", workload.duration, Duration.ofSeconds(1));
    checkWholeSeconds("warmUp", workload.warmUp, Duration.ZERO);
    checkRange("maxInFlightPerLog", workload.maxInFlightPerLog, 1, MAX_CONCURRENCY);
    checkRange(
        "schedulerInterval",
        workload.schedulerInterval,
        Duration.ZERO,
        ONE_MILLISECOND.multipliedBy(100));
    checkRange("shedTimeout", workload.shedTimeout, ONE_MILLISECOND, MAX_DURATION);
    checkRange("drainTimeout", workload.drainTimeout, ONE_MILLISECOND, MAX_DURATION);
    checkRange("popularity.zipfExponent", workload.popularity.zipfExponent, 0, 10);
    checkRange("popularity.maxRatePerLog", workload.popularity.maxRatePerLog, 1, MAX_RATE);
    checkRange("popularity.dormantFraction", workload.popularity.dormantFraction, 0, 1);
    checkRange("truncation.logFraction", workload.truncation.logFraction, 0, 1);
    checkRange("truncation.interval", workload.truncation.interval, ONE_MILLISECOND, MAX_DURATION);
    checkRange("truncation.retention", workload.truncation.retention, Duration.ZERO, MAX_DURATION);
    checkRange("tailing.logFraction", workload.tailing.logFraction, 0, 1);
    checkRange("finalCheck.logFraction", workload.finalCheck.logFraction, 0, 1);
    checkRange("finalCheck.concurrency", workload.finalCheck.concurrency, 1, MAX_CONCURRENCY);
    checkRange("finalCheck.timeout", workload.finalCheck.timeout, ONE_MILLISECOND, MAX_DURATION);
    validateRecordSizes(workload);
    validateRateChanges(workload);
    validateTakeovers(workload);
    validateDeploy(workload);
    validateGroup(workload);
    checkRange("bulk.logs", workload.bulk.logs, 0, workload.logs - 1);
    checkRange("bulk.rate", workload.bulk.rate, 0, MAX_RATE);
    checkRange(
        "bulk.recordSize",
        (double) workload.bulk.recordSize,
        Workload.MIN_RECORD_BYTES,
        MAX_RECORD_BYTES);
  }

  private static void validateGroup(Workload workload) {
    Workload.Group group = workload.group;
    checkRange("group.snapshotInterval", (double) group.snapshotInterval, 1, 1L << 40);
    checkRange("group.stateSize", (double) group.stateSize, Long.BYTES, 1 << 30);
    checkRange("group.joinLead", group.joinLead, Duration.ZERO, MAX_DURATION);
    Duration earliest = Duration.ZERO;
    for (int index = 0; index < group.failures.size(); index++) {
      Workload.MemberFailure failure = group.failures.get(index);
      String key = "group.failures[%d]".formatted(index);
      checkWholeSeconds(key + ".at", failure.at, earliest);
      checkRange(key + ".at", failure.at, earliest, workload.duration);
      checkRange(key + ".pause", failure.pause, Duration.ZERO, workload.duration.minus(failure.at));
      checkRange(key + ".zoneIndex", failure.zoneIndex, -1, 2);
      if ((failure.processIndex >= 0) == (failure.zoneIndex >= 0)) {
        throw new WorkloadException(key + " needs exactly one of processIndex and zoneIndex");
      }
      earliest = failure.at.plus(failure.pause).plusSeconds(1);
    }
    if (!group.enabled && !group.failures.isEmpty()) {
      throw new WorkloadException("group.failures needs group.enabled");
    }
    if (group.enabled
        && (workload.closedLoop
            || !workload.rateCurve.isEmpty()
            || !workload.massTakeovers.isEmpty()
            || workload.bursts.factor != 1
            || workload.takeovers.rate > 0
            || workload.tailing.logFraction > 0
            || workload.deploy.killedFraction > 0
            || workload.bulk.logs > 0)) {
      throw new WorkloadException(
          "group.enabled cannot be combined with closedLoop, rateCurve, massTakeovers, bursts, takeovers, tailing, deploy.killedFraction or bulk");
    }
  }

  private static void validateDeploy(Workload workload) {
    Workload.Deploy deploy = workload.deploy;
    checkRange("deploy.killedFraction", deploy.killedFraction, 0, 1);
    if (deploy.duration.isZero()) {
      return;
    }
    checkRange("deploy.at", deploy.at, Duration.ZERO, workload.duration);
    checkRange(
        "deploy.duration", deploy.duration, Duration.ZERO, workload.duration.minus(deploy.at));
    checkRange("deploy.spread", deploy.spread, Duration.ZERO, deploy.duration);
    if (!deploy.standbyLead.isZero()) {
      checkRange(
          "deploy.standbyLead", deploy.standbyLead, deploy.spread, deploy.at.plus(workload.warmUp));
    }
    if (!workload.massTakeovers.isEmpty() || workload.takeovers.rate > 0) {
      throw new WorkloadException("deploy cannot be combined with massTakeovers or takeovers.rate");
    }
  }

  private static void validateRecordSizes(Workload workload) {
    if (workload.recordSizes.isEmpty()) {
      throw new WorkloadException("recordSizes is empty; list at least one {min, max, weight}");
    }
    for (int index = 0; index < workload.recordSizes.size(); index++) {
      Workload.SizeRange range = workload.recordSizes.get(index);
      String prefix = "recordSizes[" + index + "].";
      checkRange(prefix + "min", (double) range.min(), Workload.MIN_RECORD_BYTES, MAX_RECORD_BYTES);
      checkRange(prefix + "max", (double) range.max(), (double) range.min(), MAX_RECORD_BYTES);
      checkRange(prefix + "weight", range.weight(), 1e-6, 1e9);
    }
  }

  private static void validateRateChanges(Workload workload) {
    checkRange("bursts.factor", workload.bursts.factor, 0, MAX_FACTOR);
    checkRange("bursts.period", workload.bursts.period, ONE_MILLISECOND, MAX_DURATION);
    checkRange("bursts.duration", workload.bursts.duration, Duration.ZERO, workload.bursts.period);
    Duration earliest = Duration.ZERO;
    for (int index = 0; index < workload.rateCurve.size(); index++) {
      Workload.RatePoint point = workload.rateCurve.get(index);
      checkRange("rateCurve[" + index + "].at", point.at(), earliest, MAX_DURATION);
      checkRange("rateCurve[" + index + "].factor", point.factor(), 0, MAX_FACTOR);
      earliest = point.at();
    }
  }

  private static void validateTakeovers(Workload workload) {
    Duration spacing = Workload.MIN_TAKEOVER_SPACING;
    checkRange(
        "takeovers.rate", workload.takeovers.rate, 0, workload.logs / (double) spacing.toSeconds());
    checkRange("takeovers.gracefulFraction", workload.takeovers.gracefulFraction, 0, 1);
    checkRange(
        "takeovers.handoverDelay",
        workload.takeovers.handoverDelay,
        Duration.ZERO,
        spacing.dividedBy(2));
    Duration earliest = Duration.ZERO;
    for (int index = 0; index < workload.massTakeovers.size(); index++) {
      Workload.MassTakeover takeover = workload.massTakeovers.get(index);
      String key = "massTakeovers[" + index + "]";
      checkRange(key + ".at", takeover.at, earliest, workload.duration.minus(ONE_MILLISECOND));
      checkRange(key + ".replayDelay", takeover.replayDelay, Duration.ZERO, workload.duration);
      checkRange(key + ".logFraction", takeover.logFraction, 0, 1);
      checkRange(key + ".zoneCount", takeover.zoneCount, 2, 9);
      checkRange(key + ".lostZoneIndex", takeover.lostZoneIndex, -1, takeover.zoneCount - 1);
      checkRange(
          key + ".ambiguousRecords", takeover.ambiguousRecords, 0, workload.maxInFlightPerLog);
      checkRange(
          key + ".writerStopLead",
          takeover.writerStopLead,
          Duration.ZERO,
          takeover.at.minus(earliest));
      if ((takeover.logFraction > 0) == (takeover.lostZoneIndex >= 0)) {
        throw new WorkloadException(key + " needs exactly one of logFraction and lostZoneIndex");
      }
      earliest = takeover.at.plus(spacing);
    }
  }

  private static void checkWholeSeconds(String key, Duration value, Duration min) {
    checkRange(key, value, min, MAX_DURATION);
    if (value.toNanosPart() != 0) {
      throw new WorkloadException(
          "%s is %s; expected a whole number of seconds"
              .formatted(key, Units.formatDuration(value)));
    }
  }

  private static void checkRange(String key, double value, double min, double max) {
    if (!(value >= min && value <= max)) {
      throw createRangeError(key, formatNumber(value), formatNumber(min), formatNumber(max));
    }
  }

  private static void checkRange(String key, Duration value, Duration min, Duration max) {
    if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
      throw createRangeError(
          key, Units.formatDuration(value), Units.formatDuration(min), Units.formatDuration(max));
    }
  }

  private static WorkloadException createRangeError(
      String key, String value, String min, String max) {
    return new WorkloadException("%s is %s; expected %s to %s".formatted(key, value, min, max));
  }

  private static String formatNumber(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : Double.toString(value);
  }
}
