package io.puffinwal.client;

/** The writer or the client is closed. */
public final class ClosedException extends PuffinException {
  private static final long serialVersionUID = 1;

  /** Creates a failure with {@code message}. */
  public ClosedException(String message) {
    super(message, null);
  }
}
