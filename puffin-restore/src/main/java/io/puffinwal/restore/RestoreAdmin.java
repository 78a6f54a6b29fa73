package io.puffinwal.restore;

/** The administrative requests of a restore, which the client does not offer. Idempotent. */
public interface RestoreAdmin {
  /**
   * Gives {@code consumer} to its {@link SourceConsumer#principal}, which may be empty. Until then
   * it belongs to the principal of the restoring client.
   */
  void assignConsumer(SourceConsumer consumer);
}
