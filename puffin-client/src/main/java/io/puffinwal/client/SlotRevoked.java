package io.puffinwal.client;

/**
 * The consumer has stopped reading the logs of {@code slot}. The next assignment delivers their
 * uncommitted records again.
 *
 * @param token that of the {@link SlotAssigned} that has ended
 */
public record SlotRevoked(int slot, long token) implements ConsumerEvent {
  @Override
  public int getSlot() {
    return slot;
  }
}
