package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.SlotAssigned;
import io.puffinwal.client.SlotRevoked;
import io.puffinwal.protocol.ConsumerSlots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/**
 * The events that no poll has returned, in the order of their delivery. Not thread-safe.
 *
 * <p>Invariant: a revocation discards the pages, changes and progress of its slot, so those that
 * remain belong to the slot's latest assignment. All assignments and revocations can therefore
 * precede them.
 */
final class EventQueue {
  /** The approximate heap size of an event or a record, without payloads. */
  private static final int OBJECT_OVERHEAD_BYTES = 64;

  /** An event, and its approximate heap size. */
  record Entry(int slot, ConsumerEvent event, long sizeBytes) {
    static Entry of(int slot, ConsumerEvent event) {
      if (!(event instanceof LogPage page)) {
        return new Entry(slot, event, 2 * OBJECT_OVERHEAD_BYTES);
      }
      long sizeBytes = OBJECT_OVERHEAD_BYTES;
      for (LogRecord record : page.records()) {
        sizeBytes += computeSizeBytes(record);
      }
      return new Entry(slot, page, sizeBytes);
    }

    boolean changesAssignment() {
      return event instanceof SlotAssigned || event instanceof SlotRevoked;
    }
  }

  private final Deque<Entry> assignmentChanges = new ArrayDeque<>();
  private final Deque<Entry> entries = new ArrayDeque<>();

  /** The slots that were revoked since the last call of {@link #takeEntries}. */
  private final BitSet discardedSlots = new BitSet(ConsumerSlots.SLOT_COUNT);

  private long sizeBytes;

  boolean isEmpty() {
    return assignmentChanges.isEmpty() && entries.isEmpty();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void addEntry(Entry entry) {
    if (entry.event instanceof SlotRevoked) {
      discardSlot(entry.slot);
    }
    selectQueue(entry).addLast(entry);
    sizeBytes += entry.sizeBytes;
  }

  /**
   * Removes the entries of one poll. A slot's next assignment waits for the poll after its
   * revocation, so the pages that an application commits before that poll are all of the old one.
   */
  List<Entry> takeEntries(long maxBytes) {
    discardedSlots.clear();
    List<Entry> taken = new ArrayList<>();
    BitSet revokedSlots = new BitSet(ConsumerSlots.SLOT_COUNT);
    for (Iterator<Entry> changes = assignmentChanges.iterator(); changes.hasNext(); ) {
      Entry change = changes.next();
      if (!revokedSlots.get(change.slot)) {
        revokedSlots.set(change.slot, change.event instanceof SlotRevoked);
        changes.remove();
        sizeBytes -= change.sizeBytes;
        taken.add(change);
      }
    }
    long remainingBytes = maxBytes;
    while (assignmentChanges.isEmpty() && !entries.isEmpty()) {
      boolean isFirst = remainingBytes == maxBytes;
      if (entries.getFirst().sizeBytes > remainingBytes) {
        splitFirstPage(remainingBytes, isFirst);
        if (!isFirst && entries.getFirst().sizeBytes > remainingBytes) {
          break;
        }
      }
      Entry entry = entries.removeFirst();
      remainingBytes -= entry.sizeBytes;
      sizeBytes -= entry.sizeBytes;
      taken.add(entry);
    }
    return taken;
  }

  /** Undoes the last call of {@link #takeEntries}, except for what a revocation has discarded. */
  void restoreEntries(List<Entry> taken) {
    for (int index = taken.size() - 1; index >= 0; index--) {
      Entry entry = taken.get(index);
      if (entry.changesAssignment() || !discardedSlots.get(entry.slot)) {
        prependEntry(entry);
      }
    }
  }

  private static long computeSizeBytes(LogRecord record) {
    return (long) OBJECT_OVERHEAD_BYTES + record.payload().length;
  }

  /**
   * R30: splits after the last batch within {@code maxBytes}. With {@code requiresBatch}, the first
   * batch may exceed that.
   */
  private void splitFirstPage(long maxBytes, boolean requiresBatch) {
    Entry first = entries.getFirst();
    if (!(first.event instanceof LogPage page)) {
      return;
    }
    List<LogRecord> records = page.records();
    int splitIndex = 0;
    long prefixBytes = OBJECT_OVERHEAD_BYTES;
    for (int index = 0; index < records.size(); index++) {
      prefixBytes += computeSizeBytes(records.get(index));
      if (prefixBytes > maxBytes && (splitIndex > 0 || !requiresBatch)) {
        break;
      }
      splitIndex = records.get(index).endsBatch() ? index + 1 : splitIndex;
    }
    if (splitIndex > 0 && splitIndex < records.size()) {
      sizeBytes -= entries.removeFirst().sizeBytes;
      for (List<LogRecord> part :
          List.of(records.subList(splitIndex, records.size()), records.subList(0, splitIndex))) {
        prependEntry(Entry.of(first.slot, new LogPage(page.logName(), part)));
      }
    }
  }

  private void discardSlot(int slot) {
    discardedSlots.set(slot);
    sizeBytes -=
        entries.stream().filter(entry -> entry.slot == slot).mapToLong(Entry::sizeBytes).sum();
    entries.removeIf(entry -> entry.slot == slot);
  }

  private void prependEntry(Entry entry) {
    selectQueue(entry).addFirst(entry);
    sizeBytes += entry.sizeBytes;
  }

  private Deque<Entry> selectQueue(Entry entry) {
    return entry.changesAssignment() ? assignmentChanges : entries;
  }
}
