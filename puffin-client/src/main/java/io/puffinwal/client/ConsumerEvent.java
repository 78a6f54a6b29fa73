package io.puffinwal.client;

/**
 * One element of the stream of an {@link EventConsumer}. The events of each assignment of a slot
 * start with {@link SlotAssigned} and end with {@link SlotRevoked}.
 */
public sealed interface ConsumerEvent
    permits LogPage, LogChange, SlotAssigned, SlotRevoked, SlotProgress {
  /** Returns the slot to which this event belongs. */
  int getSlot();
}
