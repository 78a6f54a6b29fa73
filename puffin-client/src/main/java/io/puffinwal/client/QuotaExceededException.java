package io.puffinwal.client;

/**
 * The logs under a prefix together use all the space or the rate that the nodes' configuration
 * grants them. It is ordinary backpressure: accepted appends stay pending, and appends resume once
 * the usage is below the quota.
 */
public final class QuotaExceededException extends StorageFullException {
  private static final long serialVersionUID = 1;

  private final String logPrefix;

  /** Creates the failure for an append to {@code logName}. {@code limit} describes the limit. */
  public QuotaExceededException(String logName, String logPrefix, String limit) {
    super(logName, logPrefix, limit);
    this.logPrefix = logPrefix;
  }

  /** Returns the prefix that identifies the quota. */
  public String getLogPrefix() {
    return logPrefix;
  }
}
