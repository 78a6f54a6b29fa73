package io.puffinwal.client;

import io.puffinwal.protocol.text.Units;

/**
 * The log's replicas have no disk space or memory for new records, or the log has reached the
 * nodes' limit on its retained bytes. Truncation still works, accepted appends stay pending, and
 * appends resume when space is available.
 */
public final class StorageFullException extends BackpressureException {
  private static final long serialVersionUID = 1;

  /** Creates the failure for an append to {@code logName}. */
  public StorageFullException(String logName) {
    super(
        "Storage nodes are full: log="
            + logName
            + ". Truncate logs, drop abandoned consumers or add nodes.");
  }

  /** Creates the failure for an append to {@code logName}, which retains its {@code limitBytes}. */
  public StorageFullException(String logName, long limitBytes) {
    super(
        "Log has reached its limit: log=%s maxRetainedBytes=%s. Truncate it, advance or drop a consumer that holds its records, or raise the limit."
            .formatted(logName, Units.formatByteSize(limitBytes)));
  }
}
