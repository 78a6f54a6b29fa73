package io.puffinwal.server.session;

import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoreStatistics;
import java.time.Duration;

/**
 * Tells a saturated disk from a faulty one. Both take long for each group commit, and both have
 * large ones. So after a series of slow commits it pauses appends, compaction and repair until the
 * disk is idle, and times an empty commit, which only a saturated disk finishes quickly. Large
 * commits are no evidence of a fault, so the disk counts as saturated until empty commits have been
 * slow too. See journal/even-overload.md and journal/evidence-for-verdicts.md. Not thread-safe.
 */
final class SaturationProbe {
  /** Half of the default latency below which no disk counts as slow. */
  private static final long SLOW_COMMIT_NANOS = Duration.ofMillis(5).toNanos();

  private static final long SATURATED_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** The first result must precede the controller's stall timeout. */
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * Each probe leaves the disk idle for a moment, so they are this many of their durations apart.
   */
  private static final int INTERVAL_FACTOR = 50;

  /** Exceeds the 5.6 s for which a slow commit can affect the reported latency. */
  private static final long SATURATION_LIFETIME_NANOS = Duration.ofSeconds(6).toNanos();

  /**
   * A fault needs two slow probes, or eight slow small commits, which run beside background writes.
   * A single probe may have waited behind a checkpoint or a metadata write.
   */
  private static final int MIN_FAULT_SCORE = 8;

  private static final int PROBE_SCORE = 4;

  /** On a saturated disk, the slow commits take at least this multiple of the empty one. */
  private static final int SATURATION_FACTOR = 4;

  /** A commit does not end a series whose mean size is at least this multiple of its own. */
  private static final int SIZE_FACTOR = 4;

  /** Compaction and repair resume after this time, even if the probe has not finished. */
  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** A commit that waits behind a background write counts as a series of this mean size. */
  private static final long BACKGROUND_WRITE_BYTES = 1 << 20;

  private enum Phase {
    IDLE,
    DRAINING,
    /** A commit without appends may be in progress, and has waited behind the large writes. */
    DRAINED,
    WRITING,
    /** The empty commit is still being written, and appends fill the next one. */
    WAITING
  }

  private final LogStore store;
  private Phase phase = Phase.IDLE;
  private long intervalNanos = MIN_INTERVAL_NANOS;
  private long saturationEndNanos;
  private long lastProbeNanos;

  /** Rises with each slow probe or slow small commit. A fast one resets it. */
  private long faultScore;

  // The series of slow commits since the last probe.
  private long slowCommitCount;
  private long slowCommitNanos;
  private long slowCommitBytes;

  /** The total duration of the other commits within the series. */
  private long otherCommitNanos;

  // The last series that was long enough for a probe.
  private long lastMeanNanos;
  private long lastMeanBytes;

  // At the start of the probe.
  private long startWriteOffset;
  private long startNanos;

  // At the start of the empty commit.
  private long startSyncCount;
  private long startSyncNanos;
  private long startDurableOffset;

  /** The bytes that repair or a checkpoint has added to the commit that was to be empty. */
  private long probeBytes;

  SaturationProbe(LogStore store, long nowNanos) {
    this.store = store;
    saturationEndNanos = nowNanos;
  }

  /** Returns true if load may explain the recent slow commits. */
  boolean isSaturated(long nowNanos) {
    return faultScore < MIN_FAULT_SCORE
        && (nowNanos - saturationEndNanos < 0 || slowCommitNanos >= MIN_INTERVAL_NANOS);
  }

  /**
   * Extends the saturation if the pending commit waits behind a background write. Such commits are
   * latency samples too, but form no series if they are rare, and {@link #recordCommit} never
   * receives the empty ones.
   */
  void sampleBackgroundWrites(long nowNanos) {
    if (isRunning() || !store.isWritingArchive()) {
      return;
    }
    long pendingNanos = store.getStatistics().pendingSyncNanos();
    if (pendingNanos < SLOW_COMMIT_NANOS) {
      return;
    }
    if (slowCommitCount == 0) {
      // Without a reference, slow small commits would not raise faultScore.
      lastMeanNanos = pendingNanos;
      lastMeanBytes = BACKGROUND_WRITE_BYTES;
    }
    extendSaturation(nowNanos);
  }

  boolean holdsAppends() {
    return isRunning() && phase != Phase.WAITING;
  }

  /** Returns true while {@link #advanceProbe} must be polled. */
  boolean isRunning() {
    return phase != Phase.IDLE;
  }

  /**
   * {@code sizeBytes} is all that the disk has written since the previous commit, because a commit
   * also waits behind compaction.
   */
  void recordCommit(long sizeBytes, long durationNanos, long nowNanos) {
    if (isRunning()) {
      return;
    }
    if (durationNanos < SLOW_COMMIT_NANOS || sizeBytes < WriteWindowEstimator.SMALL_COMMIT_BYTES) {
      otherCommitNanos += durationNanos;
      // Small commits fit between two background writes.
      if (otherCommitNanos >= slowCommitNanos
          || SIZE_FACTOR * sizeBytes * slowCommitCount > slowCommitBytes) {
        resetSeries();
      }
      if (durationNanos < SLOW_COMMIT_NANOS) {
        intervalNanos = MIN_INTERVAL_NANOS;
        faultScore = 0;
      } else if (isMuchSmallerThanSeries(sizeBytes)) {
        updateFaultScore(durationNanos, /* score= */ 1, nowNanos);
      }
      return;
    }
    slowCommitNanos += durationNanos;
    slowCommitBytes += sizeBytes;
    // A single stall is no series.
    if (++slowCommitCount == 1 || slowCommitNanos < MIN_INTERVAL_NANOS) {
      return;
    }
    lastMeanNanos = slowCommitNanos / slowCommitCount;
    lastMeanBytes = slowCommitBytes / slowCommitCount;
    extendSaturation(nowNanos);
    if (slowCommitNanos >= intervalNanos) {
      phase = Phase.DRAINING;
      startWriteOffset = store.getWriteOffset();
      startNanos = nowNanos;
      store.setBackgroundWritesPaused(true);
    }
  }

  /** {@code appendEndOffset} is the write offset after the last append. */
  void advanceProbe(long appendEndOffset, long nowNanos) {
    if (nowNanos - startNanos >= MAX_PAUSE_NANOS) {
      store.setBackgroundWritesPaused(false);
    }
    if (phase == Phase.DRAINING && isDrained(appendEndOffset)) {
      StoreStatistics statistics = store.getStatistics();
      startSyncCount = statistics.syncCount() + (statistics.pendingSyncNanos() > 0 ? 1 : 0);
      phase = Phase.DRAINED;
    }
    if (phase == Phase.DRAINED && store.getStatistics().syncCount() >= startSyncCount) {
      StoreStatistics statistics = store.getStatistics();
      startSyncCount = statistics.syncCount();
      startSyncNanos = statistics.syncNanos();
      startDurableOffset = store.getDurableOffset();
      phase = Phase.WRITING;
      store.probeDisk();
    } else if (phase == Phase.WRITING || phase == Phase.WAITING) {
      StoreStatistics statistics = store.getStatistics();
      long syncCount = statistics.syncCount() - startSyncCount;
      if (phase == Phase.WRITING) {
        probeBytes = store.getWriteOffset() - startDurableOffset;
      }
      if (syncCount > 0) {
        finishProbe((statistics.syncNanos() - startSyncNanos) / syncCount, nowNanos);
      } else if (statistics.pendingSyncNanos() >= SLOW_COMMIT_NANOS) {
        phase = Phase.WAITING;
        store.setBackgroundWritesPaused(false);
      }
    }
  }

  private boolean isDrained(long appendEndOffset) {
    return store.getDurableOffset() >= Math.max(appendEndOffset, startWriteOffset)
        && !(store.areBackgroundWritesPaused() && store.isWritingArchive());
  }

  private void finishProbe(long probeNanos, long nowNanos) {
    boolean isEmptyEnough =
        probeBytes < WriteWindowEstimator.SMALL_COMMIT_BYTES || isMuchSmallerThanSeries(probeBytes);
    updateFaultScore(probeNanos, isEmptyEnough ? PROBE_SCORE : 0, nowNanos);
    boolean isSaturated = faultScore == 0;
    long latencyNanos = isSaturated ? probeNanos : Math.min(probeNanos, lastProbeNanos);
    lastProbeNanos = probeNanos;
    intervalNanos =
        Math.max(
            isSaturated ? SATURATED_INTERVAL_NANOS : MIN_INTERVAL_NANOS,
            INTERVAL_FACTOR * latencyNanos);
    extendSaturation(nowNanos);
    phase = Phase.IDLE;
    store.setBackgroundWritesPaused(false);
    resetSeries();
  }

  private boolean isMuchSmallerThanSeries(long sizeBytes) {
    return 2 * SATURATION_FACTOR * sizeBytes <= lastMeanBytes;
  }

  /** Takes the duration of an empty commit, or of one that is much smaller than the series'. */
  private void updateFaultScore(long durationNanos, int score, long nowNanos) {
    faultScore = SATURATION_FACTOR * durationNanos <= lastMeanNanos ? 0 : faultScore + score;
    if (faultScore >= MIN_FAULT_SCORE) {
      saturationEndNanos = nowNanos;
    }
  }

  private void extendSaturation(long nowNanos) {
    if (faultScore < MIN_FAULT_SCORE) {
      saturationEndNanos = nowNanos + SATURATION_LIFETIME_NANOS;
    }
  }

  private void resetSeries() {
    slowCommitCount = 0;
    slowCommitNanos = 0;
    slowCommitBytes = 0;
    otherCommitNanos = 0;
  }
}
