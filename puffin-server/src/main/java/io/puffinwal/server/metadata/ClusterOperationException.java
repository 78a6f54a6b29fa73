package io.puffinwal.server.metadata;

/** An operator's request or a node's start was refused or failed. The message names the fix. */
public sealed class ClusterOperationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isOutcomeUnknown;

  /** A node has answered, but has refused the caller or the request. */
  public static final class Refused extends ClusterOperationException {
    private static final long serialVersionUID = 1;

    public Refused(String message) {
      super(message);
    }
  }

  public ClusterOperationException(String message) {
    this(message, false);
  }

  public ClusterOperationException(String message, boolean isOutcomeUnknown) {
    super(message);
    this.isOutcomeUnknown = isOutcomeUnknown;
  }

  /** Returns true if the change may have been applied, or may still be. */
  public boolean isOutcomeUnknown() {
    return isOutcomeUnknown;
  }
}
