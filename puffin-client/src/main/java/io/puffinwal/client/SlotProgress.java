package io.puffinwal.client;

/**
 * Every record and {@link LogChange} in the logs of {@code slot} that was acknowledged before
 * {@code timeMillis} precedes this event, unless the record is below a committed cursor. Only a log
 * that was both created and deleted, without a record for this instance, may be reported later.
 *
 * <p>A later record can still have an earlier timestamp, because its writer sets that before the
 * append commits.
 *
 * @param timeMillis a Unix time, from which the error of the consumer's clock is subtracted
 */
public record SlotProgress(int slot, long timeMillis) implements ConsumerEvent {
  @Override
  public int getSlot() {
    return slot;
  }
}
