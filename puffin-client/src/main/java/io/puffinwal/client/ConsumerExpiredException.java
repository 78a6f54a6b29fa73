package io.puffinwal.client;

/**
 * The consumer held more than a node's {@code consumers.maxHeldShare}, so the cluster has released
 * records that it had not committed. Every open fails until the consumer is dropped.
 */
public final class ConsumerExpiredException extends ConsumerNotFoundException {
  private static final long serialVersionUID = 1;

  /** Creates the failure for {@code consumerName}. */
  public ConsumerExpiredException(String consumerName) {
    super(
        "Consumer has expired and lost records, because it held more than consumers.maxHeldShare of a node: consumer=%s. Rebuild its data from another source, and drop it."
            .formatted(consumerName),
        null);
  }
}
