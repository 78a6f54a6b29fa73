package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.client.internal.placement.Placement;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;

/**
 * Slowly moves the logs that no append has moved to the preferred partition. Each partition with an
 * open segment keeps two connections per zone open. Not thread-safe.
 */
final class IdleLogMover implements Watcher {
  private static final int SCAN_INTERVAL_TICKS = 100;
  private static final int MAX_CHECKS_PER_TICK = 256;

  /** A thousand logs take 13 s. */
  private static final int MAX_MOVES_PER_TICK = 4;

  private final Placement placement;
  private final Collection<OwnedLog> logs;
  private final Queue<OwnedLog> uncheckedLogs = new ArrayDeque<>();
  private long tick;

  /** {@code logs} is a view of the event loop's open writers. */
  IdleLogMover(Placement placement, Collection<OwnedLog> logs) {
    this.placement = placement;
    this.logs = logs;
  }

  @Override
  public void handleTick() {
    if (!placement.movesIdleLogs()) {
      uncheckedLogs.clear();
      return;
    }
    if (++tick % SCAN_INTERVAL_TICKS == 0 && uncheckedLogs.isEmpty()) {
      uncheckedLogs.addAll(logs);
    }
    int moveCount = 0;
    for (int count = 0; count < MAX_CHECKS_PER_TICK && moveCount < MAX_MOVES_PER_TICK; count++) {
      OwnedLog log = uncheckedLogs.poll();
      if (log == null) {
        return;
      }
      moveCount += log.moveIfMisplaced() ? 1 : 0;
    }
  }
}
