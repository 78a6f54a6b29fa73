package io.puffinwal.client.internal.append;

import static java.util.Objects.requireNonNull;

import io.puffinwal.protocol.message.FrameAck;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.TreeMap;

/**
 * Translates the acknowledgements of a stream's detached frames into those of single segments. It
 * may forget a frame at any time, because a segment that stalls probes its voters. Not thread-safe.
 */
final class DetachedFrames {
  private static final int RETENTION_TICKS = 40;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Entries(long tick, int[] slots, long[] endIndexes) {}

  private final SlotTable slots;
  private final TreeMap<Long, Entries> entriesBySequence = new TreeMap<>();

  DetachedFrames(SlotTable slots) {
    this.slots = slots;
  }

  /** Passes the frame's acknowledgements so far to its segments, and commits nothing. */
  void addFrame(Frame frame, List<VoterProgress> voters, long tick) {
    int count = frame.getRecordCount();
    Entries entries = new Entries(tick, new int[count], new long[count]);
    for (int index = 0; index < count; index++) {
      entries.slots[index] = frame.getSlot(index);
      entries.endIndexes[index] = frame.getEndIndex(index);
      requireNonNull(slots.findHandler(frame.getSlot(index))).handleDetachedRecords();
    }
    entriesBySequence.put(frame.sequence, entries);
    for (int zones = frame.acknowledgedZones; zones != 0; zones &= zones - 1) {
      int zoneIndex = Integer.numberOfTrailingZeros(zones);
      VoterProgress voter = voters.get(zoneIndex);
      recordAcknowledgements(entries, IntSet.of(), zoneIndex, voter.memberId, voter.generation);
    }
  }

  /** Applies {@code ack} to its frames from {@code startSequence} on. */
  void handleAck(int zoneIndex, long startSequence, FrameAck ack) {
    IntSet refusedSlots = new IntOpenHashSet();
    ack.refusals().forEach(refusal -> refusedSlots.add(refusal.slot()));
    entriesBySequence
        .subMap(startSequence, ack.endSequence())
        .forEach(
            (sequence, entries) ->
                recordAcknowledgements(
                    entries,
                    sequence == ack.endSequence() - 1 ? refusedSlots : IntSet.of(),
                    zoneIndex,
                    ack.memberId(),
                    ack.generation()));
    advanceCommits(startSequence, ack.endSequence());
  }

  /** Lets the segments of the frames [startSequence, endSequence) commit what they can. */
  void advanceCommits(long startSequence, long endSequence) {
    for (Entries entries :
        List.copyOf(entriesBySequence.subMap(startSequence, endSequence).values())) {
      for (int slot : entries.slots) {
        SlotTable.Handler handler = slots.findHandler(slot);
        if (handler != null) {
          handler.advanceCommit();
        }
      }
    }
  }

  boolean isEmpty() {
    return entriesBySequence.isEmpty();
  }

  void removeExpiredFrames(long tick) {
    while (!isEmpty() && tick - entriesBySequence.firstEntry().getValue().tick > RETENTION_TICKS) {
      entriesBySequence.pollFirstEntry();
    }
  }

  private void recordAcknowledgements(
      Entries entries, IntSet refusedSlots, int zoneIndex, long memberId, long generation) {
    for (int index = 0; index < entries.slots.length; index++) {
      SlotTable.Handler handler = slots.findHandler(entries.slots[index]);
      if (handler != null && !refusedSlots.contains(entries.slots[index])) {
        handler.recordAcknowledgement(zoneIndex, memberId, generation, entries.endIndexes[index]);
      }
    }
  }
}
