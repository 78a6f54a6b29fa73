package io.puffinwal.client.internal.append;

import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.BindSlots;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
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

    /** Offers the log a move in a later task, unless it has appended nothing to this segment. */
    void requestMove();

    /** Offers the log a move in a later task, if it has an uncommitted append or truncation. */
    void requestMoveIfPending();

    /** Sends one further append, and the later ones only after its commit. */
    void limitToProbe();

    /** Stops the writer, because no retry can succeed. */
    void failWriter(String problem);
  }

  /** Bounds the memory that clients and nodes index by slot. */
  private static final int MAX_SLOT_COUNT = 1 << 20;

  /** Spreads the moves of a thousand logs over half a second. */
  private static final int MOVES_PER_TICK = 100;

  private final Int2ObjectOpenHashMap<Handler> handlers = new Int2ObjectOpenHashMap<>();
  private @Nullable Iterator<Handler> unmovedHandlers;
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

  /**
   * Offers the next logs a move, so that those with rare appends need not send one more on the old
   * path. Returns true once all have had an offer since {@link #restartMoves}.
   */
  boolean requestNextMoves() {
    if (unmovedHandlers == null) {
      unmovedHandlers = List.copyOf(handlers.values()).iterator();
    }
    for (int count = 0; count < MOVES_PER_TICK && unmovedHandlers.hasNext(); count++) {
      unmovedHandlers.next().requestMove();
    }
    if (!unmovedHandlers.hasNext()) {
      unmovedHandlers = Collections.emptyIterator();
    }
    return !unmovedHandlers.hasNext();
  }

  /** Offers a move to every log that waits for a commit. */
  void requestPendingMoves() {
    handlers.values().forEach(Handler::requestMoveIfPending);
  }

  void limitToProbes() {
    handlers.values().forEach(Handler::limitToProbe);
  }

  void restartMoves() {
    unmovedHandlers = null;
  }

  @Nullable Handler findHandler(int slot) {
    return handlers.get(slot);
  }
}
