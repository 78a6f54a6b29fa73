package io.puffinwal.client.internal.append;

import static java.util.Objects.requireNonNull;

import io.puffinwal.protocol.message.FrameAck;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Translates the acknowledgements of frames with detached records into those of single segments. It
 * may forget a frame at any time, because a segment that stalls probes its voters. Not thread-safe.
 */
final class DetachedFrames {
  private static final int RETENTION_TICKS = 40;

  private record Entries(long tick, IntList slots, LongList endIndexes) {}

  private final SlotTable slots;
  private final TreeMap<Long, Entries> entriesBySequence = new TreeMap<>();

  DetachedFrames(SlotTable slots) {
    this.slots = slots;
  }

  /**
   * Detaches the frame's records whose slots match {@code isDetachedSlot}, and passes their
   * acknowledgements so far to their segments. Commits nothing.
   */
  void detachRecords(
      Frame frame, IntPredicate isDetachedSlot, List<VoterProgress> voters, long tick) {
    Entries entries = new Entries(tick, new IntArrayList(), new LongArrayList());
    for (int index = 0; index < frame.getRecordCount(); index++) {
      int slot = frame.getSlot(index);
      if (isDetachedSlot.test(slot) && frame.isPending(index)) {
        frame.detachRecord(index, /* keepsPayload= */ true);
        entries.slots.add(slot);
        entries.endIndexes.add(frame.getEndIndex(index));
        requireNonNull(slots.findHandler(slot)).handleDetachedRecords();
      }
    }
    if (entries.slots.isEmpty()) {
      return;
    }
    for (int zones = frame.acknowledgedZones; zones != 0; zones &= zones - 1) {
      int zoneIndex = Integer.numberOfTrailingZeros(zones);
      VoterProgress voter = voters.get(zoneIndex);
      recordAcknowledgements(entries, IntSet.of(), zoneIndex, voter.memberId, voter.generation);
    }
    Entries earlier = entriesBySequence.put(frame.sequence, entries);
    if (earlier != null) {
      entries.slots.addAll(earlier.slots);
      entries.endIndexes.addAll(earlier.endIndexes);
    }
  }

  /** Applies {@code ack} to its frames from {@code startSequence} on. */
  void handleAck(int zoneIndex, long startSequence, FrameAck ack, IntSet refusedSlots) {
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

  boolean hasFramesFrom(long sequence) {
    return !isEmpty() && entriesBySequence.lastKey() >= sequence;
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
    for (int index = 0; index < entries.slots.size(); index++) {
      SlotTable.Handler handler = slots.findHandler(entries.slots.getInt(index));
      if (handler != null && !refusedSlots.contains(entries.slots.getInt(index))) {
        handler.recordAcknowledgement(
            zoneIndex, memberId, generation, entries.endIndexes.getLong(index));
      }
    }
  }
}
