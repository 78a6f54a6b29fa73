package io.puffinwal.storage.engine;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.VarIntBuffer;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.ExtentList;
import io.puffinwal.storage.journal.JournalEntries;
import java.util.List;
import java.util.function.Consumer;

/**
 * Encodes the snapshots of logs in a task while the event loop keeps modifying them. See
 * journal/storage-costs.md. The methods are called in their order here, never concurrently.
 *
 * <p>The task's reads are optimistic. The loop compares {@link IndexedLog#getVersion} before the
 * task with that after it. If they are equal, no write was concurrent with the reads, and the
 * snapshot is still current. Otherwise it may be inconsistent, and nothing of it is used.
 */
final class SnapshotBuffer {

  private final ByteBuf entries = new VarIntBuffer();
  private final ExtentList extents = new ExtentList();

  private List<IndexedLog> logs = List.of();

  // By index in logs. A log's entry and extents end where those of the next start.
  private final long[] versions;
  private final boolean[] isUsable;
  private final int[] entryOffsets;
  private final int[] extentPositions;

  private int versionCount;
  private int copiedCount;

  SnapshotBuffer(int maxLogCount) {
    versions = new long[maxLogCount];
    isUsable = new boolean[maxLogCount];
    entryOffsets = new int[maxLogCount + 1];
    extentPositions = new int[maxLogCount + 1];
  }

  /** Discards the content. {@code newLogs} must not be empty. */
  void selectLogs(List<IndexedLog> newLogs) {
    logs = newLogs;
    entries.clear();
    extents.clearExtents();
    versionCount = 0;
    copiedCount = 0;
  }

  /** Runs on the event loop. Returns true while logs remain. */
  boolean recordNextVersion() {
    versions[versionCount] = logs.get(versionCount).getVersion();
    return ++versionCount < logs.size();
  }

  /** Runs on any thread. Leaves out the logs that {@link IndexedLog#tryCopyExtents} refuses. */
  void encodeSnapshots(long idleWriteOffset) {
    for (int index = 0; index < logs.size(); index++) {
      try {

        isUsable[index] = tryEncodeSnapshot(logs.get(index), idleWriteOffset);
      } catch (RuntimeException e) {
        // An inconsistent read. With any other cause, the event loop's own attempt throws too.
        isUsable[index] = false;
      }
      entryOffsets[index + 1] = entries.writerIndex();
      extentPositions[index + 1] = extents.getExtentCount();
    }
  }

  private boolean tryEncodeSnapshot(IndexedLog log, long idleWriteOffset) {
    int startPosition = extents.getExtentCount();
    if (!log.isJournaled() || !log.tryCopyExtents(extents, idleWriteOffset)) {
      return false;
    }
    JournalEntries.encodeSnapshot(
        entries, log.number, log.getId(), log.getState(), extents, startPosition);
    return true;
  }

  /**
   * Runs on the event loop. Copies the next log's snapshot to {@code out}, or passes the log to
   * {@code snapshotWriter} if it was left out, has changed or has unreadable records. Returns true
   * while logs remain.
   */
  boolean copyNextSnapshot(ByteBuf out, Consumer<IndexedLog> snapshotWriter) {
    int index = copiedCount++;
    IndexedLog log = logs.get(index);
    isUsable[index] &=
        log.getVersion() == versions[index] && !log.isRemoved() && log.findUnreadable(0) == null;
    if (isUsable[index]) {
      int length = entryOffsets[index + 1] - entryOffsets[index];
      out.writeBytes(entries.array(), entryOffsets[index], length);
    } else {
      snapshotWriter.accept(log);
    }
    return copiedCount < logs.size();
  }

  /** Runs on any thread. Visits the extents of the snapshots that were copied to the journal. */
  void visitCopiedExtents(Consumer<Extent> visitor) {
    for (int index = 0; index < logs.size(); index++) {
      int endPosition = isUsable[index] ? extentPositions[index + 1] : 0;
      for (int position = extentPositions[index]; position < endPosition; position++) {
        visitor.accept(extents.getExtent(position));
      }
    }
  }
}
