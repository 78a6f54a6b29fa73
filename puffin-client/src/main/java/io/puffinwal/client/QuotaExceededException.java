package io.puffinwal.client;

/**
 * The logs under a prefix together use all the space or the rate that the nodes' configuration
 * grants them. It is ordinary backpressure: accepted appends stay pending, and appends resume once
 * the usage is below the quota.
 */
public final class QuotaExceededException extends StorageFullException {
  private static final long serialVersionUID = 1;

  private final String logPrefix;
  private final boolean isRateLimit;

  /** Creates the failure for an append to {@code logName}. {@code limit} describes the limit. */
  public QuotaExceededException(String logName, String logPrefix, String limit) {
    this(logName, logPrefix, limit, false);
  }

  /** The same, for a quota that may be a rate. */
  public QuotaExceededException(
      String logName, String logPrefix, String limit, boolean isRateLimit) {
    super(logName, logPrefix, limit);
    this.logPrefix = logPrefix;
    this.isRateLimit = isRateLimit;
  }

  /** Returns true if the quota is a rate, so that the refusal ends without any truncation. */
  public boolean isRateLimit() {
    return isRateLimit;
  }

  /** Returns the prefix that identifies the quota. */
  public String getLogPrefix() {
    return logPrefix;
  }
}
