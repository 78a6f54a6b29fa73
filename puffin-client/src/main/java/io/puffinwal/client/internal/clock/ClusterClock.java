package io.puffinwal.client.internal.clock;

import io.puffinwal.runtime.EventLoop;
import java.util.Collection;

/**
 * R28: a client's estimate of the cluster's time, which is its wall clock plus an offset. The
 * offset starts at 0, and changes only as much as the nodes' responses require. Thread-safe.
 *
 * <p>The estimate is <em>unconfirmed</em> until the first responses, and after any sign that the
 * wall clock may have jumped or stopped. A pause is such a sign, because it resembles a jump.
 */
public final class ClusterClock {
  /** The result of {@link #findConfirmedMillis} while the estimate is unconfirmed. */
  public static final long UNCONFIRMED = Long.MIN_VALUE;

  /** The greatest jump of the wall clock that goes undetected. It far exceeds a tick. */
  private static final long MAX_JUMP_MILLIS = 500;

  /** A drift of 500 ppm, the most that NTP corrects, adds 1 ms of error in this time. */
  private static final long DRIFT_PERIOD_MILLIS = 2000;

  /** At {@code time}, the wall clock plus {@code offsetMillis} had at most that error. */
  private record Estimate(long offsetMillis, long errorMillis, ClockReading time) {
    long computeErrorMillis(ClockReading now) {
      return errorMillis + now.computeMaxElapsedMillis(time) / DRIFT_PERIOD_MILLIS;
    }
  }

  /** What an append reads, in one object. */
  private record Snapshot(long checkedWallMillis, long offsetMillis, boolean isConfirmed) {
    boolean isConfirmedAt(long wallMillis) {
      return isConfirmed && Math.abs(wallMillis - checkedWallMillis) <= MAX_JUMP_MILLIS;
    }
  }

  private final EventLoop timeSource;
  private volatile Snapshot snapshot = new Snapshot(0, 0, false);

  /** Guarded by this. */
  private Estimate estimate;

  /** Only reads the clocks of {@code timeSource}, from any thread. */
  public ClusterClock(EventLoop timeSource) {
    this.timeSource = timeSource;
    estimate = new Estimate(0, 0, readLocalClocks());
  }

  public ClockReading readLocalClocks() {
    return new ClockReading(timeSource.getNanoTime(), timeSource.getWallClockMillis());
  }

  /** Returns the Unix time, or {@link #UNCONFIRMED}. Every append calls this, so it has no lock. */
  public long findConfirmedMillis() {
    Snapshot current = snapshot;
    long wallMillis = timeSource.getWallClockMillis();
    return current.isConfirmedAt(wallMillis)
        ? Math.max(1, wallMillis + current.offsetMillis)
        : UNCONFIRMED;
  }

  /**
   * Returns the Unix time by the local clock that has advanced more. It may be unconfirmed, so it
   * can refuse a timestamp, but must never admit or date anything.
   */
  public synchronized long computeLatestMillis() {
    ClockReading start = estimate.time;
    return start.wallMillis()
        + estimate.offsetMillis
        + readLocalClocks().computeMaxElapsedMillis(start);
  }

  /** Returns the Unix time by the monotonic clock, which a step of the wall clock does not move. */
  public synchronized long computeMonotonicMillis() {
    ClockReading start = estimate.time;
    return start.wallMillis()
        + estimate.offsetMillis
        + readLocalClocks().computeMonotonicMillis(start);
  }

  /**
   * Returns a bound of the difference between a confirmed time and the true time. It holds if a
   * majority of zones have correct clocks, and the local clocks have not stopped together
   * unnoticed.
   */
  public synchronized long computeMaxErrorMillis() {
    return estimate.computeErrorMillis(readLocalClocks()) + MAX_JUMP_MILLIS;
  }

  /** Returns true if the estimate is still confirmed. Must run at every tick of any event loop. */
  synchronized boolean checkLocalClocks() {
    return checkLocalClocks(readLocalClocks());
  }

  private boolean checkLocalClocks(ClockReading now) {
    boolean isConfirmed =
        snapshot.isConfirmedAt(now.wallMillis())
            && Math.abs(now.computeDivergenceMillis(estimate.time)) <= MAX_JUMP_MILLIS;
    snapshot = new Snapshot(now.wallMillis(), estimate.offsetMillis, isConfirmed);
    return isConfirmed;
  }

  synchronized void markUnconfirmed() {
    snapshot = new Snapshot(snapshot.checkedWallMillis, estimate.offsetMillis, false);
  }

  /**
   * Uses the samples of a quorum of zones that another request has yielded. Slow or disagreeing
   * samples can correct a confirmed estimate, but confirm none.
   */
  synchronized void offerSamples(Collection<TimeSample> samples, int quorumSize) {
    ClockReading now = readLocalClocks();
    TimeInterval interval = TimeInterval.computeInterval(samples, quorumSize, now);
    if (checkLocalClocks(now) || !(interval.isSlow() || interval.hasDisagreement())) {
      applyInterval(interval, now);
    }
  }

  /** Confirms the estimate with the samples of a quorum of zones, whatever their precision. */
  synchronized void confirmTime(Collection<TimeSample> samples, int quorumSize) {
    ClockReading now = readLocalClocks();
    checkLocalClocks(now);
    applyInterval(TimeInterval.computeInterval(samples, quorumSize, now), now);
  }

  private void applyInterval(TimeInterval interval, ClockReading now) {
    long previousMillis = now.wallMillis() + estimate.offsetMillis;
    long timeMillis = interval.clampTime(previousMillis);
    long errorMillis = interval.computeErrorMillis(timeMillis);
    if (!snapshot.isConfirmed
        || timeMillis != previousMillis
        || errorMillis <= estimate.computeErrorMillis(now)) {
      estimate = new Estimate(timeMillis - now.wallMillis(), errorMillis, now);
    }
    snapshot = new Snapshot(now.wallMillis(), estimate.offsetMillis, true);
  }
}
