package io.puffinwal.client;

/** The log's pending appends or the client's pending bytes have reached their limit. */
public final class QueueFullException extends BackpressureException {
  private static final long serialVersionUID = 1;

  /** Creates the failure for the builder setting {@code limitName}. */
  public QueueFullException(String logName, String limitName, long limit) {
    super(
        "Append queue is full: log="
            + logName
            + " "
            + limitName
            + "="
            + limit
            + ". Call waitForCapacity, then append the record again.");
  }
}
