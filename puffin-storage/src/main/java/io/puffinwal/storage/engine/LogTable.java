package io.puffinwal.storage.engine;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.StreamId;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All logs of a store and their total size. Writing and recovery change them by the same calls. */
final class LogTable {
  private final List<IndexedLog> logs = new ArrayList<>();

  final LiveRowTable liveRows = new LiveRowTable();
  final ClippedExtentQueue clippedExtents = new ClippedExtentQueue();

  /** The lowest journal offset from which records have moved since the last checkpoint began. */
  long minRelocatedOffset = Long.MAX_VALUE;

  // By slot, so that a scan of all logs reads no log's object.
  private final LongArrayList shortLivedUntilNanosBySlot = new LongArrayList();

  /** The log depends on no journal byte below this offset, now or later. */
  private final LongArrayList lowOffsetBySlot = new LongArrayList();

  private final List<LongArrayList> columns = List.of(shortLivedUntilNanosBySlot, lowOffsetBySlot);

  /** Null during recovery. */
  private @Nullable RetentionEstimator retention;

  private long nextLogNumber;
  private long liveBytes;
  private long discardedBytes;

  /** Reports all logs, and from now on their trims, to {@code estimator}. */
  void setRetentionEstimator(RetentionEstimator estimator) {
    retention = estimator;
    logs.forEach(estimator::addLog);
  }

  long getLiveBytes() {
    return liveBytes;
  }

  /** Returns the total size of the records discarded so far. */
  long getDiscardedBytes() {
    return discardedBytes;
  }

  int getLogCount() {
    return logs.size();
  }

  /** Returns a snapshot. */
  List<IndexedLog> listLogs() {
    // A typed array would load every log to check its class.
    return new ArrayList<>(logs);
  }

  /** See {@link RetentionEstimator#isShortLived}. */
  boolean isShortLived(IndexedLog log, long nowNanos) {
    return retention != null && retention.isShortLived(log, nowNanos);
  }

  /** Like {@link #listLogs}, but omits metadata logs and most logs with short-lived records. */
  List<IndexedLog> listPossiblyLongLivedLogs(long nowNanos) {
    List<IndexedLog> selectedLogs = new ArrayList<>();
    for (int slot = 0; slot < logs.size(); slot++) {
      if (shortLivedUntilNanosBySlot.getLong(slot) <= nowNanos) {
        selectedLogs.add(logs.get(slot));
      }
    }
    return selectedLogs;
  }

  /**
   * Returns an offset, at most {@code maxOffset}, below which the logs in [startSlot, endSlot)
   * depend on no journal byte.
   */
  long findLowOffset(int startSlot, int endSlot, long maxOffset, long journalEndOffset) {
    long lowOffset = maxOffset;
    for (int slot = startSlot; slot < Math.min(endSlot, logs.size()); slot++) {
      if (lowOffsetBySlot.getLong(slot) < lowOffset) {
        lowOffset = Math.min(lowOffset, updateLowOffset(logs.get(slot), journalEndOffset));
      }
    }
    return lowOffset;
  }

  /** Spares {@link #findLowOffset} a visit of {@code log} while another log has older records. */
  long updateLowOffset(IndexedLog log, long journalEndOffset) {
    long lowOffset = Math.min(journalEndOffset, log.findLowOffset(StreamId.JOURNAL));
    lowOffsetBySlot.set(log.slot, lowOffset);
    return lowOffset;
  }

  /** Returns a number above that of every log. */
  long getNextLogNumber() {
    return nextLogNumber;
  }

  /** Ensures that {@link #assignLogNumber} never assigns {@code logNumber}. */
  void reserveLogNumber(long logNumber) {
    nextLogNumber = Math.max(nextLogNumber, logNumber + 1);
  }

  /**
   * Must be followed by the log's first snapshot. Each number thus takes journal space and is below
   * the offset after its snapshot, so numbers above the journal's end are unused, even in a gap.
   */
  void assignLogNumber(IndexedLog log) {
    log.number = nextLogNumber++;
  }

  IndexedLog createLog(QuorumLogId id) {
    IndexedLog log = new IndexedLog(id);
    log.slot = logs.size();
    logs.add(log);
    lowOffsetBySlot.add(id.isMetadataLog() ? Long.MAX_VALUE : 0);
    shortLivedUntilNanosBySlot.add(id.isMetadataLog() ? Long.MAX_VALUE : Long.MIN_VALUE);
    if (retention != null) {
      retention.addLog(log);
    }
    return log;
  }

  void removeLog(IndexedLog log) {
    discardRecords(log, 0, Long.MAX_VALUE);
    IndexedLog last = logs.removeLast();

    if (last.slot != log.slot) {
      last.slot = log.slot;
      logs.set(last.slot, last);
      columns.forEach(column -> column.set(last.slot, column.topLong()));
    }
    columns.forEach(column -> column.size(logs.size()));
    liveRows.releaseRow(log);
    log.slot = IndexedLog.REMOVED;
    clippedExtents.handleRemoval(logs.size());
  }

  /** Sets the state and discards the records outside it. */
  void setState(IndexedLog log, ReplicaState state) {
    if (state.trimIndex() < log.getTrimIndex()) {
      log.rewriteCount++;
    }
    log.setState(state);
    if (state.trimIndex() > log.getStoredStartIndex()) {
      trimRecords(log, state.trimIndex());
    }
    discardRecords(log, state.isDeleted() ? 0 : state.position().end(), Long.MAX_VALUE);
  }

  private void trimRecords(IndexedLog log, long trimIndex) {
    long storedCount = log.getStoredEndIndex() - log.getStoredStartIndex();
    long trimmedCount = Math.min(storedCount, trimIndex - log.getStoredStartIndex());
    boolean isClipped = log.isInsideExtent(trimIndex);
    long trimmedBytes = removeRecords(log, 0, trimIndex);
    if (isClipped) {
      clippedExtents.addFirstExtent(log);
    }
    if (retention != null) {
      retention.recordTrim(log, storedCount, trimmedCount, trimmedBytes);
      shortLivedUntilNanosBySlot.set(
          log.slot,
          log.retention == RetentionEstimator.Retention.SHORT
              ? log.lastTrimNanos + RetentionEstimator.MAX_LIFETIME_NANOS
              : Long.MIN_VALUE);
    }
  }

  /** The records of {@code extent} must equal those that it replaces. */
  void putExtent(IndexedLog log, Extent extent) {
    clippedExtents.addSplitExtent(log, extent.firstIndex());
    clippedExtents.addSplitExtent(log, extent.endIndex());
    putRelocatedExtent(log, extent);
  }

  /** Like {@link #putExtent}, for one of several extents that together replace whole extents. */
  void putRelocatedExtent(IndexedLog log, Extent extent) {
    liveBytes += extent.getRecordBytes();
    log.unfoldedCount++;
    long replacedBytes = log.putExtent(extent);
    if (replacedBytes > 0) {
      liveBytes -= replacedBytes;
      log.overwriteCount++;
    }
    log.clearUnreadable(extent.firstIndex(), extent.endIndex());
  }

  /** Discards records whose indexes may be written again. */
  void discardRecords(IndexedLog log, long startIndex, long endIndex) {
    clippedExtents.addSplitExtent(log, startIndex);
    clippedExtents.addSplitExtent(log, endIndex);
    if (removeRecords(log, startIndex, endIndex) > 0) {
      log.rewriteCount++;
    }
  }

  private long removeRecords(IndexedLog log, long startIndex, long endIndex) {
    long removedBytes = log.removeRange(startIndex, endIndex);
    if (removedBytes > 0) {
      liveBytes -= removedBytes;
      discardedBytes += removedBytes;
      log.discardedBytes += removedBytes;
      log.clearUnreadable(startIndex, endIndex);
    }
    return removedBytes;
  }

  /** Replaces the extent at {@code position} with one of the same records and a measured size. */
  void correctExtent(IndexedLog log, int position, Extent extent) {
    long removedBytes = log.getExtent(position).getRecordBytes() - extent.getRecordBytes();
    log.replaceExtents(position, position + 1, extent);
    liveBytes -= removedBytes;
    discardedBytes += Math.max(0, removedBytes);
    log.discardedBytes = Math.max(0, log.discardedBytes + removedBytes);
  }

  /** Accounts for a change of the size estimate. */
  void adjustLiveBytes(long addedBytes) {
    liveBytes += addedBytes;
  }
}
