package io.puffinwal.server.controller;

/**
 * Detects one node that keeps starting without rejoining its partitions. Each start ends its
 * silence, so it may never be down for the restart timeout. Not thread-safe.
 */
final class CrashLoopDetector {
  private final long restartTicks;
  private long rejoiningTicks;
  private long ticksSinceStart;
  private int startCount;
  private boolean isCrashLooping;

  CrashLoopDetector(long restartTicks) {
    this.restartTicks = restartTicks;
  }

  /** A crash loop ends once the node has not started for {@code restartTicks}. */
  void advanceTick(boolean hasRestarted, boolean isRejoining) {
    ticksSinceStart = hasRestarted ? 0 : ticksSinceStart + 1;
    rejoiningTicks = isRejoining ? rejoiningTicks + 1 : 0;
    startCount = isRejoining ? startCount + (hasRestarted ? 1 : 0) : 0;
    isCrashLooping =
        ticksSinceStart < restartTicks
            && (isCrashLooping || (startCount > 1 && rejoiningTicks >= restartTicks));
  }

  boolean isCrashLooping() {
    return isCrashLooping;
  }
}
