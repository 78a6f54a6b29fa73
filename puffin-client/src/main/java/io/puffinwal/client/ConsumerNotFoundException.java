package io.puffinwal.client;

import org.jspecify.annotations.Nullable;

/**
 * The consumer was never registered, has been dropped or has expired, or its cursors were reset
 * after a fork or a loss of records.
 */
public class ConsumerNotFoundException extends PuffinException {
  private static final long serialVersionUID = 1;

  /** Creates the failure for {@code consumerName}. */
  public ConsumerNotFoundException(String consumerName) {
    super(
        "Consumer was never registered, was reset after a fork or a loss of records, or has been dropped: consumer="
            + consumerName,
        null);
  }

  ConsumerNotFoundException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
