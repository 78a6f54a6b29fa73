package io.puffinwal.storage.engine;

import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.FilePool;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies damage and read errors to the log table, and reports them in batches. */
final class DamageTracker implements DamageHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageTracker.class);

  private final LogTable table;
  private final FilePool pool;
  private final SequencedSet<IndexedLog> changedLogs = new LinkedHashSet<>();
  private Runnable onFirstChange = () -> {};
  private String lastCause = "";
  private long damagedRecordCount;
  private long loggedRecordCount;

  DamageTracker(LogTable table, FilePool pool) {
    this.pool = pool;
    this.table = table;
  }

  /** {@code task} runs during a read, when {@link #takeChangedLogs} stops being empty. */
  void setChangeListener(Runnable task) {
    onFirstChange = task;
  }

  long getDamagedRecordCount() {
    return damagedRecordCount;
  }

  /** Returns the logs whose stored records have changed since the last call, and logs the cause. */
  List<IndexedLog> takeChangedLogs() {
    if (damagedRecordCount > loggedRecordCount) {
      LOGGER.warn(
          "Records are damaged or unreadable and need repair: recordCount={} logCount={} {}",
          damagedRecordCount - loggedRecordCount,
          changedLogs.size(),
          lastCause);
      loggedRecordCount = damagedRecordCount;
    }
    List<IndexedLog> logs = changedLogs.stream().filter(log -> !log.isRemoved()).toList();
    changedLogs.clear();
    return logs;
  }

  @Override
  public void handleDamage(IndexedLog log, long startIndex, long endIndex) {
    recordLoss(log, startIndex, endIndex, "cause=checksum mismatch or missing file");
    table.discardRecords(log, startIndex, endIndex);
  }

  @Override
  public void handleUnreadable(IndexedLog log, Extent extent, Disk.ReadFailure failure) {
    String cause = "file=%s cause=%s".formatted(failure.read().fileName(), failure.cause());
    recordLoss(log, extent.firstIndex(), extent.endIndex(), cause);
    log.markUnreadable(extent);
    pool.markDefective(failure.read().fileName());
  }

  @Override
  public void handleReadable(IndexedLog log) {
    // The read error may have prevented a measurement.
    table.clippedExtents.addFirstExtent(log);
    recordChange(log);
  }

  /** Counts the records of the range that are not already missing. */
  private void recordLoss(IndexedLog log, long startIndex, long endIndex, String cause) {
    for (long index = log.findStoredIndex(startIndex); index < endIndex; ) {
      long missingIndex = Math.min(endIndex, log.findMissingIndex(index));
      damagedRecordCount += missingIndex - index;
      lastCause = "id=" + log.getId() + " index=" + index + " " + cause;
      recordChange(log);
      index = log.findStoredIndex(missingIndex);
    }
  }

  private void recordChange(IndexedLog log) {
    if (changedLogs.add(log) && changedLogs.size() == 1) {
      onFirstChange.run();
    }
  }
}
