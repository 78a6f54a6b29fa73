package io.puffinwal.client;

/**
 * The consumer starts to read the logs of {@code slot}, each at its committed cursor.
 *
 * @param token in a consumer group, a fencing token that rises with every assignment of the slot
 */
public record SlotAssigned(int slot, long token) implements ConsumerEvent {
  @Override
  public int getSlot() {
    return slot;
  }
}
