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

    /** Handles a voter's refusal of an entry, which the other voters may still commit. */
    void handleRefusal(int zoneIndex, AppendResponse response);

    /** Takes the records in flight back, because refusals leave one of them without a quorum. */
    void retryRecords();

    /** Offers the log a move to the preferred partition, in a later task. */
    void requestMove();

    /** Stops the writer, because no retry can succeed. */
    void failWriter(String problem);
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
}
