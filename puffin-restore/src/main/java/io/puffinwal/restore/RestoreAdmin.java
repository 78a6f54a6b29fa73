package io.puffinwal.restore;

import java.util.List;

/** The administrative requests of a restore, which the client does not offer. Idempotent. */
public interface RestoreAdmin {
  /**
   * Marks the cluster as restored, so that a log which the source lacks expires the source's epochs
   * too. Registers each of {@code expiredConsumers} as expired, unless its name is in use.
   */
  void startRestore(List<SourceConsumer> expiredConsumers);

  /** Gives the registered {@code consumer} to the principal of the restoring client. */
  void acquireConsumer(SourceConsumer consumer);

  /**
   * Gives {@code consumer} to its {@link SourceConsumer#principal}, which may be empty. Until then
   * it belongs to the principal of the restoring client.
   */
  void assignConsumer(SourceConsumer consumer);
}
