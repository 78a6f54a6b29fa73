package io.puffinwal.client;

/**
 * The log's replicas have no space for new records. Truncation still works, accepted appends stay
 * pending, and appends resume when space is available.
 */
public final class StorageFullException extends BackpressureException {
  private static final long serialVersionUID = 1;

  /** Creates the failure for an append to {@code logName}. */
  public StorageFullException(String logName) {
    super("Storage nodes are full: log=" + logName + ". Truncate logs or add nodes.");
  }
}
