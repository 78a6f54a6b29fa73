package io.puffinwal.backup;

import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One log of a {@link ModelCluster}, with its whole history in true time. */
final class ModelLog {
  /** The records of {@code log} below {@code endSequence}. */
  record Cause(ModelLog log, long endSequence) {}

  /** An accepted record. It commits at {@code commitMillis}, or after its predecessor. */
  record Entry(LogRecord record, @Nullable Cause cause, long commitMillis) {}

  final String name;
  final int slot;
  final List<Entry> entries = new ArrayList<>();
  final Queue<Entry> pendingEntries = new ArrayDeque<>();
  final NavigableMap<Long, Long> truncationsByTime = new TreeMap<>();
  final NavigableMap<Long, Long> applicationCursorsByTime = new TreeMap<>();

  /** The sequences at which the log has continued after a deletion. */
  final Set<Long> creationSequences = new HashSet<>();

  /** Null unless this log has snapshots. */
  @Nullable ModelLog snapshotLog;

  long creationMillis = Long.MAX_VALUE;
  long epoch;
  long clockOffsetMillis;
  long lastTimestampMillis;
  long backupCursor;
  long storedSequence;
  long truncationAtBackupStart;

  // The last deletion, or an epoch of 0.
  long deletedEpoch;
  long deletedSequence;

  ModelLog(String name) {
    this.name = name;
    slot = EventConsumer.computeSlot(name);
  }

  boolean isOpen() {
    return epoch > deletedEpoch;
  }

  long getEndSequence() {
    return entries.size();
  }

  Entry getEntry(long sequence) {
    return entries.get((int) sequence);
  }

  long getTruncationPoint(long timeMillis) {
    return getValue(truncationsByTime, timeMillis);
  }

  long getApplicationCursor(long timeMillis) {
    return getValue(applicationCursorsByTime, timeMillis);
  }

  /** Returns the first sequence from {@code sequence} on that is not inside a batch. */
  long findBoundary(long sequence) {
    return sequence < getEndSequence() && getEntry(sequence).record.batchIndex() > 0
        ? findBoundary(sequence + 1)
        : Math.min(sequence, getEndSequence());
  }

  private static long getValue(NavigableMap<Long, Long> history, long timeMillis) {
    var entry = history.floorEntry(timeMillis);
    return entry == null ? 0 : entry.getValue();
  }
}
