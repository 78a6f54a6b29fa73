package io.puffinwal.client;

import io.puffinwal.protocol.ConsumerSlots;
import io.puffinwal.protocol.LogName;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A consumer that reads only the logs of its assigned slots, and can report their changes. It has
 * the guarantees of a {@link LogConsumer}, and starts without a slot. The {@code ConsumerGroup} of
 * {@code puffin-ownership} assigns the slots of several instances. Thread-safe.
 *
 * <p>No assignment makes a consumer skip a record. If two instances have one slot, both deliver its
 * records.
 */
public interface EventConsumer extends AutoCloseable {
  /** The number of slots, in every cluster. */
  int SLOT_COUNT = ConsumerSlots.SLOT_COUNT;

  /**
   * Returns the slot of a log, which depends only on its name.
   *
   * @throws IllegalArgumentException if {@code logName} is not a valid log name
   */
  static int computeSlot(String logName) {
    return ConsumerSlots.computeSlot(LogName.of(logName));
  }

  /** Returns the consumer's name and log prefix. */
  ConsumerInfo getInfo();

  /**
   * Adds a {@link SlotAssigned} to the stream, and starts to read the slot's logs at their
   * committed cursors. It first revokes a current assignment of the slot.
   *
   * @param token is only passed on in the events
   * @throws IllegalArgumentException unless {@code slot} is from 0 to {@code SLOT_COUNT - 1}
   */
  void assignSlot(int slot, long token);

  /**
   * Stops reading the slot's logs, discards their buffered events, and adds a {@link SlotRevoked}
   * to the stream. Their polled pages can still be committed. Does nothing if the slot is not
   * assigned.
   *
   * @throws IllegalArgumentException unless {@code slot} is from 0 to {@code SLOT_COUNT - 1}
   */
  void revokeSlot(int slot);

  /**
   * Like {@link LogConsumer#pollPages(Duration)}, for all events. Those of one slot are in order.
   * Assignments and revocations precede the other buffered events, and a poll that revokes a slot
   * has no later event of that slot.
   */
  default CompletableFuture<List<ConsumerEvent>> pollEvents(Duration maxWait) {
    return pollEvents(maxWait, Long.MAX_VALUE);
  }

  /**
   * Like {@link #pollEvents(Duration)}, with the limit of {@link LogConsumer#pollPages(Duration,
   * long)}. Assignments and revocations do not count toward it.
   */
  CompletableFuture<List<ConsumerEvent>> pollEvents(Duration maxWait, long maxBytes);

  /** Like {@link LogConsumer#commitPages}, for the pages among {@code events}. */
  CompletableFuture<Void> commitEvents(List<? extends ConsumerEvent> events);

  /** Like {@link LogConsumer#close}. */
  @Override
  void close();
}
