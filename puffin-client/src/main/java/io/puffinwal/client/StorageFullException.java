package io.puffinwal.client;

import io.puffinwal.protocol.text.Units;

/**
 * The log's replicas have no disk space or memory for new records, or the log has reached the
 * nodes' limit on its retained bytes or a {@linkplain QuotaExceededException quota}. Truncation
 * still works, accepted appends stay pending, and appends resume when space is available.
 */
public sealed class StorageFullException extends BackpressureException
    permits QuotaExceededException {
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

  StorageFullException(String logName, String logPrefix, String limit) {
    super("Quota is exceeded: log=%s logPrefix=\"%s\" %s".formatted(logName, logPrefix, limit));
  }
}
