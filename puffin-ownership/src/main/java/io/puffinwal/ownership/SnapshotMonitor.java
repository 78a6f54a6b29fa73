package io.puffinwal.ownership;

import io.puffinwal.client.QuotaExceededException;
import io.puffinwal.client.StorageFullException;
import io.puffinwal.ownership.SnapshotTrigger.Shortage;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evaluates the triggers of one member's logs periodically, because a log that is idle or refused
 * applies no record. The snapshots that free the most are saved first. Confined to the loop.
 */
final class SnapshotMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotMonitor.class);

  private record DueSnapshot(SnapshotScheduler<?> scheduler, long gainBytes) {}

  private final TaskScope scope;
  private final List<SnapshotScheduler<?>> schedulers = new ArrayList<>();
  private Shortage shortage = Shortage.NONE;

  SnapshotMonitor(TaskScope scope) {
    this.scope = scope;
    scope.schedulePeriodically(SnapshotTrigger.CHECK_INTERVAL.toNanos(), this::checkLogs);
  }

  /** Monitors {@code scheduler} until its ownership ends. Thread-safe. */
  void addScheduler(SnapshotScheduler<?> scheduler) {
    scope.execute(() -> schedulers.add(scheduler));
  }

  private void checkLogs() {
    schedulers.removeIf(SnapshotScheduler::stopIfClosed);
    updateShortage();
    List<DueSnapshot> dueSnapshots = new ArrayList<>();
    for (SnapshotScheduler<?> scheduler : schedulers) {
      if (scheduler.isIdle() && scheduler.getTrigger().isSnapshotDue(shortage)) {
        dueSnapshots.add(new DueSnapshot(scheduler, scheduler.getTrigger().estimateGainBytes()));
      }
    }
    dueSnapshots.sort(Comparator.comparingLong(DueSnapshot::gainBytes).reversed());
    dueSnapshots.forEach(due -> due.scheduler().requestSnapshot());
  }

  private void updateShortage() {
    StorageFullException cause = null;
    int refusedLogCount = 0;
    boolean isQuota = false;
    for (SnapshotScheduler<?> scheduler : schedulers) {
      if (scheduler.getTrigger().checkRefusal()) {
        refusedLogCount++;
        StorageFullException logCause = scheduler.getTrigger().getRefusalCause();
        cause = cause == null ? logCause : cause;
        isQuota |= logCause instanceof QuotaExceededException;
      }
    }
    shortage =
        refusedLogCount == 0 ? Shortage.NONE : new Shortage(shortage.checkCount() + 1, isQuota);
    if (cause != null && shortage.checkCount() % 60 == 1) {
      LOG.warn(
          "Appends are refused, so this member takes snapshots and truncates: refusedLogCount={} cause={}",
          refusedLogCount,
          cause.getMessage());
    }
  }
}
