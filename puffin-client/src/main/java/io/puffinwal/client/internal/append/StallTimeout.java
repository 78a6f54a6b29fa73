package io.puffinwal.client.internal.append;

/**
 * Decides for one event loop when silent append connections count as failed. A connection is also
 * silent while a frame crosses a slow link, and a move would only send that frame again. The short
 * timeout therefore applies only if a frame of a similar size has committed quickly since the last
 * expiry. Not thread-safe.
 */
final class StallTimeout {
  /** The append connections of a voter that was only paused recover within this time. */
  private static final int SHORT_TICKS = 4;

  /** A node that keeps receiving an incomplete frame sends a notice every 2 s. */
  private static final int LONG_TICKS = 60;

  /** A frame of twice the size then commits before the short timeout can expire. */
  private static final long FAST_COMMIT_NANOS = 150_000_000;

  private static final int MIN_FAST_FRAME_BYTES = 2048;

  private int maxFastFrameBytes = MIN_FAST_FRAME_BYTES;

  void recordCommit(int frameBytes, long roundTripNanos) {
    if (frameBytes > maxFastFrameBytes && roundTripNanos < FAST_COMMIT_NANOS) {
      maxFastFrameBytes = frameBytes;
    }
  }

  /**
   * Returns true if {@code silentTickCount} has reached the timeout of a frame of {@code
   * frameBytes}. That discards the recorded commits, because the links may have become slow.
   */
  boolean checkExpiry(int silentTickCount, int frameBytes) {
    if (silentTickCount < (frameBytes <= 2 * maxFastFrameBytes ? SHORT_TICKS : LONG_TICKS)) {
      return false;
    }
    maxFastFrameBytes = MIN_FAST_FRAME_BYTES;
    return true;
  }
}
