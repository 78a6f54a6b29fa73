package io.puffinwal.storage.engine;

import io.puffinwal.storage.index.Extent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy of one log's index root. The event loop takes it, one task works on it, and the loop then
 * reads the outcome.
 */
final class IndexSnapshot {
  /** An extent of the root, or of a node that the task has loaded. */
  static final class Entry {
    final IndexSnapshot snapshot;
    final Extent extent;
    private final @Nullable Entry parent;
    List<Entry> children = List.of();

    /** True if this chunk moves, or this node is replaced by its children. */
    boolean isReplaced;

    /** The offset of a chunk in the task's loaded content. */
    int contentOffset;

    Entry(IndexSnapshot snapshot, @Nullable Entry parent, Extent extent) {
      this.snapshot = snapshot;
      this.parent = parent;
      this.extent = extent;
    }

    /** A clipped child has the mean of its whole chunk, but a root's size is measured. */
    long estimateRecordBytes() {
      return Math.min(
          extent.getRecordBytes(), parent == null ? Long.MAX_VALUE : parent.estimateRecordBytes());
    }

    /** Nodes are immutable, so all ancestors are replaced too. */
    void markReplaced() {
      for (Entry entry = this; entry != null && !entry.isReplaced; entry = entry.parent) {
        entry.isReplaced = true;
      }
    }
  }

  static final long COMPLETE = Long.MAX_VALUE;

  /** The task may use only its id. */
  final IndexedLog log;

  /** Earlier tasks have processed the records below this index. */
  final long startIndex;

  final List<Entry> roots;
  final ReadFindings findings = new ReadFindings();

  /** The extents that the task's changes add to the root. */
  final List<Extent> replacements = new ArrayList<>();

  /** The first index that the task left to the next one, or {@link #COMPLETE}. */
  long nextIndex = COMPLETE;

  private final int rewriteCount;
  private final int overwriteCount;

  IndexSnapshot(IndexedLog log, long startIndex) {
    this.log = log;
    this.startIndex = startIndex;
    rewriteCount = log.rewriteCount;
    overwriteCount = log.overwriteCount;
    roots = new ArrayList<>(log.getExtentCount());
    for (int position = 0; position < log.getExtentCount(); position++) {
      roots.add(new Entry(this, null, log.getExtent(position)));
    }
  }

  /**
   * Returns true if each record of this snapshot is still at the same location or has been trimmed.
   */
  boolean isCurrent() {
    return rewriteCount == log.rewriteCount
        && overwriteCount == log.overwriteCount
        && !log.isRemoved();
  }
}
