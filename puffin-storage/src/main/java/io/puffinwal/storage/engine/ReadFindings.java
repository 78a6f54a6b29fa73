package io.puffinwal.storage.engine;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.ExtentCodec;
import java.util.ArrayList;
import java.util.List;

/** The damage and read errors that a task found in one log, to be applied on the event loop. */
final class ReadFindings {
  private record Damage(long startIndex, long endIndex) {}

  private record Unreadable(Extent extent, Disk.ReadFailure failure) {}

  private final List<Damage> damagedRanges = new ArrayList<>();
  private final List<Unreadable> unreadableExtents = new ArrayList<>();

  void addDamage(long startIndex, long endIndex) {
    damagedRanges.add(new Damage(startIndex, endIndex));
  }

  /** Returns true, and records it, if the load of {@code extent} at {@code offset} failed. */
  boolean addIfUnreadable(Extent extent, LoadedExtents loaded, int offset) {
    Disk.ReadFailure failure = loaded.findFailure(offset, extent);
    if (failure != null) {
      unreadableExtents.add(new Unreadable(extent, failure));
    }
    return failure != null;
  }

  /** Returns the children of {@code node}, or none if it is unreadable or damaged. */
  List<Extent> decodeNode(QuorumLogId id, Extent node, LoadedExtents loaded, int offset) {
    if (addIfUnreadable(node, loaded, offset)) {
      return List.of();
    }
    try {
      return ExtentCodec.decodeNode(
          id, node, Unpooled.wrappedBuffer(loaded.content(), offset, node.length()));
    } catch (MalformedDataException e) {
      addDamage(node.firstIndex(), node.endIndex());
      return List.of();
    }
  }

  boolean isEmpty() {
    return damagedRanges.isEmpty() && unreadableExtents.isEmpty();
  }

  List<Extent> listUnreadableExtents() {
    return unreadableExtents.stream().map(Unreadable::extent).toList();
  }

  /**
   * Reports the findings that concern untrimmed records. Since the task's extents were taken from
   * the index, the rewrite count of {@code log} must be unchanged, and no file of a relocated
   * record may have been released.
   */
  void reportTo(DamageHandler handler, IndexedLog log) {
    for (Unreadable entry : unreadableExtents) {
      if (entry.extent().endIndex() > log.getTrimIndex()) {
        handler.handleUnreadable(
            log, entry.extent().clipTo(log.getTrimIndex(), Long.MAX_VALUE), entry.failure());
      }
    }
    damagedRanges.forEach(range -> handler.handleDamage(log, range.startIndex(), range.endIndex()));
  }
}
