package io.puffinwal.client;

/** The consumer was never registered or has been dropped. */
public final class ConsumerNotFoundException extends PuffinException {
  private static final long serialVersionUID = 1;

  /** Creates the failure for {@code consumerName}. */
  public ConsumerNotFoundException(String consumerName) {
    super("Consumer was never registered or has been dropped: consumer=" + consumerName, null);
  }
}
