package io.puffinwal.storage.engine;

import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.engine.IndexSnapshot.Entry;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.StreamRanges;
import io.puffinwal.storage.stream.StreamId;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the chunks of several logs in some stream ranges. It loads one level of all their nodes at
 * a time, so the reads run in parallel. It covers a prefix of the logs' records whose cost fits in
 * a budget, and records in each snapshot where it stopped. Used by one thread at a time.
 */
final class IndexWalk {
  /** In a measurement, a node costs as much as the chunks that it may list. */
  private static final int NODE_COST_BYTES = 4096;

  private static final int CHUNK_COST_BYTES = 128;

  /** The heap of an entry outside the ranges, which is kept until the walk's outcome is applied. */
  private static final int ENTRY_COST_BYTES = 96;

  private static final int SNAPSHOT_COST_BYTES = 256;

  enum Purpose {
    /** No chunk is loaded. */
    MEASURE,
    /** The chunks move, and only their ancestors are replaced. */
    MOVE_RECORDS,
    /** The nodes in the ranges are replaced too. */
    EMPTY_RANGES
  }

  private final StreamRanges ranges;
  private final long budgetBytes;
  private final Purpose purpose;
  private final List<IndexSnapshot> snapshots = new ArrayList<>();
  private List<Entry> frontier = new ArrayList<>();
  private List<Extent> frontierNodes = new ArrayList<>();
  private long costBytes;

  IndexWalk(StreamRanges ranges, long budgetBytes, Purpose purpose) {
    this.ranges = ranges;
    this.budgetBytes = budgetBytes;
    this.purpose = purpose;
  }

  /** Returns {@code maxBytes}, or less if the heap is small. */
  static long limitBudget(long maxBytes, StoreSettings settings) {
    return Math.min(maxBytes, settings.heapBytes() / 192);
  }

  boolean isFull() {
    return costBytes >= budgetBytes;
  }

  List<IndexSnapshot> getSnapshots() {
    return snapshots;
  }

  /**
   * Adds the records of {@code log} from {@code startIndex} on. Returns false, and adds nothing, if
   * none of them can be in the ranges. Call it on the event loop.
   */
  boolean addLog(IndexedLog log, long startIndex) {
    for (int position = log.findPosition(startIndex); position < log.getExtentCount(); position++) {
      if (ranges.overlaps(log.getExtent(position))) {
        snapshots.add(new IndexSnapshot(log, startIndex));
        addEntries(snapshots.getLast().roots);
        costBytes += SNAPSHOT_COST_BYTES;
        return true;
      }
    }
    return false;
  }

  /** Returns the chunks, ordered by snapshot and index. Blocks. */
  List<Entry> findChunks(ExtentReader reader) {
    while (!frontierNodes.isEmpty()) {
      LoadedExtents nodes = reader.loadExtents(frontierNodes);
      List<Entry> entries = frontier;
      frontier = new ArrayList<>();
      frontierNodes = new ArrayList<>();
      costBytes = 0;
      int offset = 0;
      for (Entry entry : entries) {
        if (entry.extent.isNode() && !isFull()) {
          expandNode(entry, nodes, offset);
          offset += entry.extent.length();
        } else {
          addEntry(entry);
        }
      }
      reader.releaseContent(nodes.content());
    }
    return frontier;
  }

  private void expandNode(Entry entry, LoadedExtents nodes, int offset) {
    IndexSnapshot snapshot = entry.snapshot;
    Extent node = entry.extent;
    List<Extent> children = snapshot.findings.decodeNode(snapshot.log.getId(), node, nodes, offset);
    entry.children = new ArrayList<>(children.size());
    for (Extent child : children) {
      entry.children.add(new Entry(snapshot, entry, child));
    }
    addEntries(entry.children);
    // Journal files are released by the roots' spans, so no journal node may keep spanning them.
    if (purpose == Purpose.EMPTY_RANGES
        && !children.isEmpty()
        && (node.stream() == StreamId.JOURNAL
            || ranges.countBytes(node.offset(), node.getEndOffset()) > 0)) {
      entry.markReplaced();
    }
  }

  private long estimateMoveCost(Extent node) {
    long recordBytes = ranges.estimateRecordBytes(node);
    double share = (double) recordBytes / node.getRecordBytes();
    return recordBytes + (long) (share * node.estimateChunkCount() * CHUNK_COST_BYTES);
  }

  /** The others are charged last, so that they never keep a walk from its first entry. */
  private void addEntries(List<Entry> entries) {
    int initialCount = frontier.size();
    entries.forEach(this::addEntry);
    costBytes += (long) ENTRY_COST_BYTES * (entries.size() - (frontier.size() - initialCount));
  }

  private void addEntry(Entry entry) {
    IndexSnapshot snapshot = entry.snapshot;
    Extent extent = entry.extent;
    if (extent.endIndex() <= snapshot.startIndex || !ranges.overlaps(extent)) {
      return;
    }
    if (isFull()) {
      snapshot.nextIndex = Math.clamp(extent.firstIndex(), snapshot.startIndex, snapshot.nextIndex);
      return;
    }
    frontier.add(entry);

    if (extent.isNode()) {
      frontierNodes.add(extent);
      costBytes +=
          purpose == Purpose.MEASURE
              ? NODE_COST_BYTES
              : CHUNK_COST_BYTES + estimateMoveCost(extent);
    } else {
      costBytes += CHUNK_COST_BYTES + (purpose == Purpose.MEASURE ? 0 : extent.length());
    }
  }
}
