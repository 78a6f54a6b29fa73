package io.puffinwal.client.internal.append;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.message.BindSlots;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frames that one voter has yet to be sent, oldest first. Not thread-safe. */
final class DeferredFrames {
  /**
   * A frame as one voter needs it.
   *
   * @param bindings must precede the frame; their segments may have closed by then
   * @param sequence -1 for a message that is not an append frame
   * @param committedEnd the end of the watermark in {@code encoded}
   * @param tick when the entry was added
   * @param onWritten null for a message that has no response
   */
  record Entry(
      List<BindSlots.Binding> bindings,
      ByteBuf encoded,
      long sequence,
      long committedEnd,
      long tick,
      @Nullable Runnable onWritten) {}

  private final SendBudget budget;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>(0);

  DeferredFrames(SendBudget budget) {
    this.budget = budget;
  }

  int getEntryCount() {
    return entries.size();
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Retains the entry's buffer until the entry is removed. */
  void addEntry(Entry entry) {
    entries.add(entry);
    budget.addDeferredBytes(entry.encoded.retain().capacity());
  }

  Entry getFirstEntry() {
    return entries.getFirst();
  }

  void removeFirstEntry() {
    ByteBuf encoded = entries.removeFirst().encoded;
    budget.addDeferredBytes(-encoded.capacity());
    encoded.release();
  }

  void clearEntries() {
    while (!isEmpty()) {
      removeFirstEntry();
    }
  }
}
