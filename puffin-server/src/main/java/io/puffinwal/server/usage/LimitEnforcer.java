package io.puffinwal.server.usage;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaTable;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this node's newest segment of a log refuse live records while the log retains at least its
 * limit. To the protocol that is a full node, so no outcome depends on these estimates.
 *
 * <p>Appends do no accounting. A log grows no faster than the journal, so it is next checked when
 * the journal has grown by the log's headroom. Its last size plus the bytes written since is an
 * upper bound, so it is measured again only if the bound reaches the limit. See
 * journal/retention-limits.md. Not thread-safe.
 */
public final class LimitEnforcer implements ReplicaTable.SegmentListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(LimitEnforcer.class);
  private static final Duration TICK = Duration.ofMillis(20);

  /** Limits the backoff after a measurement that is incomplete or leaves the log refused. */
  private static final int MAX_RETRY_TICKS = 25;

  private static final int MAX_CHECKS_PER_TICK = 256;
  private static final int MAX_MEASUREMENTS_PER_TICK = 64;

  /** Bounds the interrupted saves in a snapshot log, as a multiple of the log's limit. */
  private static final int MAX_SNAPSHOT_LOG_FACTOR = 8;

  /**
   * A tracked log is in {@code checkQueue} or {@code measurementQueue}, is being measured, or has a
   * retry timer.
   */
  private static final class LimitedLog {
    final LogName name;
    Replica segment;
    long limitBytes;

    /** The last result of a {@link LogMeasurement}. */
    long otherBytes;

    /** The journal's write offset below which the log cannot reach its limit. */
    long checkOffset;

    /** The zone to ask. It advances after an incomplete measurement. */
    int zoneIndex;

    /** The consecutive partial measurements, each of another zone, that were below the limit. */
    int belowLimitZoneCount;

    EventLoop.@Nullable Timer retryTimer;
    int retryTicks;
    boolean isMeasuring;
    boolean isRefused;

    LimitedLog(Replica segment, int zoneIndex) {
      name = segment.getId().name();
      this.segment = segment;
      this.zoneIndex = zoneIndex;
    }

    long estimateBytes() {
      return Math.max(0, otherBytes + LogMeasurement.getWrittenBytes(segment));
    }

    long countLimitedBytes() {
      return countLimitedBytes(otherBytes);
    }

    /**
     * Returns the size to which the limit applies. For a snapshot log that is the current save,
     * which has a segment of its own, because only a complete save frees the earlier ones.
     */
    long countLimitedBytes(long otherSegmentBytes) {
      long segmentBytes = LogMeasurement.getWrittenBytes(segment);
      long totalBytes = Math.max(0, otherSegmentBytes + segmentBytes);
      return name.isSnapshotLog()
          ? Math.max(Math.min(segmentBytes, totalBytes), totalBytes / MAX_SNAPSHOT_LOG_FACTOR)
          : totalBytes;
    }
  }

  private final NodeContext context;
  private final Map<LogName, LimitedLog> logsByName = new HashMap<>();
  private final TreeSet<LimitedLog> checkQueue =
      new TreeSet<>(
          Comparator.<LimitedLog>comparingLong(log -> log.checkOffset)
              .thenComparing(log -> log.name));
  private final SequencedSet<LimitedLog> measurementQueue = new LinkedHashSet<>();
  private RetentionLimits limits = RetentionLimits.NONE;
  private boolean isTickScheduled;
  private int refusedLogCount;

  public LimitEnforcer(NodeContext context) {
    this.context = context;
  }

  /** Applies {@code newLimits} to new segments at once, and to the others in the background. */
  public void setLimits(RetentionLimits newLimits) {
    if (!newLimits.equals(limits)) {
      limits = newLimits;
      context.table().getQuotas().setQuotas(limits.quotas());
      for (Partition partition : context.table().getPartitions()) {
        context.loop().executeInGroup(SchedulingGroup.MAINTENANCE, () -> applyLimits(partition));
      }
    }
  }

  RetentionLimits getLimits() {
    return limits;
  }

  public int getRefusedLogCount() {
    return refusedLogCount;
  }

  @Override
  public void handleCreation(Replica segment) {
    applyLimit(segment);
  }

  @Override
  public void handleRemoval(Replica segment) {
    LimitedLog log = logsByName.get(segment.getId().name());
    if (log != null && log.segment.getId().equals(segment.getId())) {
      removeLog(log);
    }
  }

  private void applyLimits(Partition partition) {
    for (Replica replica : partition.getReplicasAfter(null)) {
      if (!replica.getId().isMetadataLog()) {
        applyLimit(replica);
      }
    }
  }

  private void applyLimit(Replica segment) {
    LogName name = segment.getId().name();
    if (segment.getId().isArchive()) {
      return;
    }
    long limitBytes = limits.findLimitBytes(name);
    LimitedLog log = logsByName.get(name);
    if (limitBytes == 0) {
      if (log != null) {
        removeLog(log);
      }
      return;
    }
    if (log == null) {
      log = new LimitedLog(segment, context.table().getZoneIndex());
      logsByName.put(name, log);
      scheduleTick();
    } else if (segment.getId().compareTo(log.segment.getId()) > 0) {
      log.otherBytes = log.estimateBytes();
      context.table().setExceededLimitBytes(log.segment, 0);
      log.segment = segment;
    } else if (limitBytes == log.limitBytes) {
      return;
    }
    log.limitBytes = limitBytes;
    setRefused(log, log.isRefused && log.countLimitedBytes() >= limitBytes);
    log.retryTicks = 0;
    if (!log.isMeasuring) {
      queueMeasurement(log);
    }
  }

  private void removeLog(LimitedLog log) {
    setRefused(log, false);
    logsByName.remove(log.name);
    cancelWait(log);
    measurementQueue.remove(log);
  }

  private void queueMeasurement(LimitedLog log) {
    cancelWait(log);
    measurementQueue.add(log);
  }

  private void cancelWait(LimitedLog log) {
    checkQueue.remove(log);
    if (log.retryTimer != null) {
      log.retryTimer.cancel();
      log.retryTimer = null;
    }
  }

  private void scheduleTick() {
    if (!isTickScheduled && !logsByName.isEmpty()) {
      isTickScheduled = true;
      context.loop().schedule(TICK.toNanos(), this::handleTick);
    }
  }

  private void handleTick() {
    long writeOffset = context.store().getWriteOffset();
    for (int count = 0;
        count < MAX_CHECKS_PER_TICK
            && !checkQueue.isEmpty()
            && checkQueue.getFirst().checkOffset <= writeOffset;
        count++) {
      checkLog(checkQueue.removeFirst());
    }
    for (int count = 0; count < MAX_MEASUREMENTS_PER_TICK && !measurementQueue.isEmpty(); count++) {
      startMeasurement(measurementQueue.removeFirst());
    }
    isTickScheduled = false;
    scheduleTick();
  }

  private void checkLog(LimitedLog log) {
    long headroomBytes = log.limitBytes - log.countLimitedBytes();
    if (headroomBytes <= 0) {
      measurementQueue.addFirst(log);
    } else {
      log.checkOffset =
          context.store().getWriteOffset() + Math.min(headroomBytes, Long.MAX_VALUE / 2);
      checkQueue.add(log);
    }
  }

  private void startMeasurement(LimitedLog log) {
    if (log.segment.getState().isDeleted() && !log.isRefused) {
      removeLog(log);
      return;
    }
    log.isMeasuring = true;
    QuorumLogId measuredId = log.segment.getId();
    LogMeasurement.Callback callback =
        (otherBytes, coverage) -> {
          log.isMeasuring = false;
          if (!log.equals(logsByName.get(log.name))) {
            return;
          }
          if (log.segment.getId().equals(measuredId)) {
            applyMeasurement(log, otherBytes, coverage);
          } else {
            queueMeasurement(log);
          }
        };
    new LogMeasurement(context, limits, log.segment, log.zoneIndex, callback).start();
  }

  /**
   * A lower bound can start a refusal. Lower bounds end one only once that of every zone is below
   * the limit, so that it neither waits for repair nor alternates with the zone that is asked.
   */
  private void applyMeasurement(LimitedLog log, long otherBytes, LogMeasurement.Coverage coverage) {
    int zoneCount = context.cluster().getState().zones().size();
    boolean isComplete = coverage == LogMeasurement.Coverage.COMPLETE;
    boolean isPartialAndBelowLimit =
        coverage == LogMeasurement.Coverage.PARTIAL
            && log.countLimitedBytes(otherBytes) < log.limitBytes;
    log.belowLimitZoneCount =
        log.isRefused && isPartialAndBelowLimit ? log.belowLimitZoneCount + 1 : 0;
    if (isComplete || !log.isRefused || log.belowLimitZoneCount >= zoneCount) {
      log.otherBytes = otherBytes;
      setRefused(log, log.countLimitedBytes() >= log.limitBytes);
    }
    if (isComplete && !log.isRefused) {
      log.retryTicks = 0;
      checkLog(log);
      return;
    }
    if (!isComplete) {
      log.zoneIndex = (log.zoneIndex + 1) % zoneCount;
    }
    log.retryTicks = Math.clamp(2L * log.retryTicks, 1, MAX_RETRY_TICKS);
    log.retryTimer =
        context.loop().schedule(log.retryTicks * TICK.toNanos(), () -> queueMeasurement(log));
  }

  private void setRefused(LimitedLog log, boolean isRefused) {
    context.table().setExceededLimitBytes(log.segment, isRefused ? log.limitBytes : 0);
    if (isRefused == log.isRefused) {
      return;
    }
    log.isRefused = isRefused;
    refusedLogCount += isRefused ? 1 : -1;
    if (isRefused) {
      LOGGER.warn(
          "Refusing appends: log={} retainedBytes={} maxRetainedBytes={}",
          log.name,
          log.estimateBytes(),
          log.limitBytes);
    } else {
      LOGGER.info("No longer refusing appends: log={}", log.name);
    }
  }
}
