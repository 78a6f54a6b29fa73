package io.puffinwal.server.session;

import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoreStatistics;
import java.time.Duration;

/**
 * Tells a saturated disk from a faulty one. Both take long for each group commit, and both have
 * large ones. So after a series of slow commits it holds the appends back until the journal is
 * drained, and times an empty commit, which only a saturated disk finishes quickly. See
 * journal/even-overload.md. Not thread-safe.
 */
final class SaturationProbe {
  /** Half of the default latency below which no disk counts as slow. */
  private static final long SLOW_COMMIT_NANOS = Duration.ofMillis(5).toNanos();

  /** The first result must precede the controller's stall timeout. */
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** A disk with a high fixed latency is probed this often, because each probe delays appends. */
  private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long RESULT_LIFETIME_NANOS = Duration.ofSeconds(3).toNanos();

  /** On a saturated disk, the slow commits take at least this multiple of the empty one. */
  private static final int SATURATION_FACTOR = 4;

  private enum Phase {
    IDLE,
    DRAINING,
    WRITING
  }

  private final LogStore store;
  private Phase phase = Phase.IDLE;
  private long intervalNanos = MIN_INTERVAL_NANOS;
  private long saturationEndNanos;

  // The consecutive slow commits since the last probe.
  private long slowCommitCount;
  private long slowCommitNanos;

  // At the start of the empty commit.
  private long startSyncCount;
  private long startSyncNanos;

  SaturationProbe(LogStore store, long nowNanos) {
    this.store = store;
    saturationEndNanos = nowNanos;
  }

  boolean isSaturated(long nowNanos) {
    return nowNanos - saturationEndNanos < 0;
  }

  /** Returns true while no append may be read, and {@link #advanceProbe} must be polled. */
  boolean isRunning() {
    return phase != Phase.IDLE;
  }

  void recordCommit(long sizeBytes, long durationNanos) {
    if (isRunning()) {
      return;
    }
    if (durationNanos < SLOW_COMMIT_NANOS || sizeBytes < WriteWindowEstimator.SMALL_COMMIT_BYTES) {
      slowCommitCount = 0;
      slowCommitNanos = 0;
      intervalNanos = durationNanos < SLOW_COMMIT_NANOS ? MIN_INTERVAL_NANOS : intervalNanos;
      return;
    }
    slowCommitNanos += durationNanos;
    // A single stall is no series.
    if (++slowCommitCount > 1 && slowCommitNanos >= intervalNanos) {
      phase = Phase.DRAINING;
    }
  }

  /** {@code appendEndOffset} is the write offset after the last append. */
  void advanceProbe(long appendEndOffset, long nowNanos) {
    if (phase == Phase.DRAINING && store.getDurableOffset() >= appendEndOffset) {
      StoreStatistics statistics = store.getStatistics();
      startSyncCount = statistics.syncCount();
      startSyncNanos = statistics.syncNanos();
      phase = Phase.WRITING;
      store.probeDisk();
    } else if (phase == Phase.WRITING) {
      StoreStatistics statistics = store.getStatistics();
      long syncCount = statistics.syncCount() - startSyncCount;
      if (syncCount > 0) {
        finishProbe((statistics.syncNanos() - startSyncNanos) / syncCount, nowNanos);
      }
    }
  }

  private void finishProbe(long probeNanos, long nowNanos) {
    if (SATURATION_FACTOR * probeNanos <= slowCommitNanos / slowCommitCount) {
      saturationEndNanos = nowNanos + RESULT_LIFETIME_NANOS;
      intervalNanos = RESULT_LIFETIME_NANOS / 8;
    } else {
      intervalNanos = Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS);
    }
    phase = Phase.IDLE;
    slowCommitCount = 0;
    slowCommitNanos = 0;
  }
}
