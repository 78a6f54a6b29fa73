package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.storage.LogStore;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R22: copies a starting node's data directory if an operator has given up state that it may hold.
 * See journal/kept-histories.md. Not thread-safe.
 */
final class HistoryKeeper {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryKeeper.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final LogStore store;
  private final KeptCopies copies;
  private @Nullable String waitCause;
  private boolean isCopied;

  HistoryKeeper(EventLoop loop, LogStore store, KeptCopies copies) {
    this.loop = loop;
    this.store = store;
    this.copies = copies;
  }

  boolean needsCopy(ClusterState state) {
    long incarnation = store.getDurableMark().incarnation();
    return !isCopied
        && incarnation > 0
        && incarnation < state.getNode(store.getNodeId()).minDiskIncarnation();
  }

  /** Makes one attempt, and runs {@code onComplete} after it or, if it fails, after a delay. */
  void createCopy(Runnable onComplete) {
    if (waitCause == null) {
      reportWait("It copies the directory first");
    }
    copies.createCopy(
        store.getDurableMark().incarnation(),
        failure -> {
          if (failure == null) {
            isCopied = true;
            waitCause = null;
            onComplete.run();
          } else {
            reportWait(String.valueOf(failure.getMessage()));
            loop.schedule(RETRY_DELAY.toNanos(), onComplete);
          }
        });
  }

  @Nullable String findWaitCause() {
    return waitCause;
  }

  private void reportWait(String detail) {
    waitCause =
        "The data directory of node %s may hold the only copy of records that an operator has given up. %s"
            .formatted(store.getNodeId(), detail);
    LOGGER.warn("{}", waitCause);
  }
}
