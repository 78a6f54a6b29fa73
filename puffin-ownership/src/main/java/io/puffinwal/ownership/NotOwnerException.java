package io.puffinwal.ownership;

/**
 * This process does not serve the log now, and no append of the request is in the log. Send the
 * request to {@link OwnerGroup#findOwner}. During a move that may still be this process, so wait a
 * few milliseconds between attempts.
 */
public final class NotOwnerException extends RuntimeException {
  /** Creates the failure of a request to {@code logName}. */
  public NotOwnerException(String logName) {
    super(
        "This process does not serve the log: log=" + logName + ". Send the request to its owner.",
        null,
        true,
        false);
  }
}
