package io.puffinwal.ownership;

import io.puffinwal.ownership.internal.io.GroupLoop;
import io.puffinwal.ownership.internal.io.TaskLimiter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the rate at which one member reads for its new standbys. After a zone loss two thirds of
 * all logs need one, and their reads would delay the appends (journal/standby-pacing.md).
 * Thread-safe.
 */
final class StandbyPacer {
  private static final int PERMIT_COUNT = 4;
  private static final double BYTES_PER_SECOND = 16 << 20;
  private static final Duration BUILD_TIMEOUT = Duration.ofSeconds(10);

  /** Large states exceed the rate, because they would otherwise lack a standby for hours. */
  private static final long MAX_HOLD_NANOS = Duration.ofSeconds(1).toNanos();

  private final GroupLoop loop;
  private final TaskLimiter limiter;

  StandbyPacer(GroupLoop loop) {
    this.loop = loop;
    limiter = new TaskLimiter(loop, PERMIT_COUNT, BUILD_TIMEOUT);
  }

  /** Runs {@code start} in its turn. Completing the returned future withdraws the build. */
  CompletableFuture<Boolean> submitBuild(Runnable start) {
    return limiter.submitTask(start);
  }

  /** Completes {@code build} when its permit's share of the rate has covered {@code readBytes}. */
  void finishBuild(CompletableFuture<Boolean> build, long readBytes) {
    loop.schedule(computeHoldNanos(readBytes), () -> build.complete(true));
  }

  /** Returns the time in which one of four concurrent reads may transfer {@code readBytes}. */
  static long computeHoldNanos(long readBytes) {
    return Math.min((long) (1e9 * readBytes * PERMIT_COUNT / BYTES_PER_SECOND), MAX_HOLD_NANOS);
  }
}
