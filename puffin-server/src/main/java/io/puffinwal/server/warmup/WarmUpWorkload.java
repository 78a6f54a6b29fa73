package io.puffinwal.server.warmup;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Client traffic against a {@link ScratchCluster}. The program that starts a node supplies it. */
public interface WarmUpWorkload {
  /**
   * Blocks for about {@code duration}, or until {@code cancellation} completes, and returns the
   * number of records committed.
   */
  long exerciseRequestPaths(Duration duration, CompletableFuture<?> cancellation)
      throws IOException;
}
