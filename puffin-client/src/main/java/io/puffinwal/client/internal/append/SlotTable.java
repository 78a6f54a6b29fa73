package io.puffinwal.client.internal.append;

import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.BindSlots;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The segments that send on one stream. A slot is never reused. Not thread-safe. */
final class SlotTable {
  /** The events that concern one segment, instead of whole frames. */
  interface Handler {
    BindSlots.Binding createBinding();

    /** Reports that records of the segment have moved from frames to its queue. */
    void handleDetachedRecords();

    /** Records that the member has the records below {@code endIndex}, without any other effect. */
    void recordAcknowledgement(int zoneIndex, long memberId, long generation, long endIndex);

    /** Commits the detached records that a quorum has acknowledged. */
    void advanceCommit();

    void handleRefusal(int zoneIndex, AppendResponse response);

    /** Stops sending if the confirmed tombstone generation has expired. */
    void checkLease();
  }

  /** Bounds the memory that clients and nodes index by slot. */
  private static final int MAX_SLOT_COUNT = 1 << 20;

  private final Int2ObjectOpenHashMap<Handler> handlers = new Int2ObjectOpenHashMap<>();
  private int nextSlot;

  boolean isExhausted() {
    return nextSlot == MAX_SLOT_COUNT;
  }

  boolean isEmpty() {
    return handlers.isEmpty();
  }

  int addHandler(Handler handler) {
    handlers.put(nextSlot, handler);
    return nextSlot++;
  }

  void removeHandler(int slot) {
    handlers.remove(slot);
  }

  @Nullable Handler findHandler(int slot) {
    return handlers.get(slot);
  }

  void checkLeases() {
    handlers.values().forEach(Handler::checkLease);
  }
}
