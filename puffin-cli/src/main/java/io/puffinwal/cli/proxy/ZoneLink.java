package io.puffinwal.cli.proxy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The state of the traffic from one zone to another, in one direction. Thread-safe. */
public final class ZoneLink {
  private final long baseDelayNanos;
  private volatile long extraDelayNanos;
  private volatile CompletableFuture<Void> unblocked = CompletableFuture.completedFuture(null);

  ZoneLink(Duration baseDelay) {
    this.baseDelayNanos = baseDelay.toNanos();
  }

  /**
   * Blocks or unblocks the link. A blocked link is silent: connections stay open, and their bytes
   * are delivered late, when the link is unblocked, as TCP does after a partition.
   */
  public synchronized void setBlocked(boolean blocked) {
    if (!blocked) {
      unblocked.complete(null);
    } else if (unblocked.isDone()) {
      unblocked = new CompletableFuture<>();
    }
  }

  /** Sets a delay that is added to the link's base delay. */
  public void setExtraDelay(Duration extraDelay) {
    extraDelayNanos = extraDelay.toNanos();
  }

  long getDelayNanos() {
    return baseDelayNanos + extraDelayNanos;
  }

  boolean isBlocked() {
    return !unblocked.isDone();
  }

  CompletableFuture<Void> awaitUnblocked() {
    return unblocked;
  }
}
