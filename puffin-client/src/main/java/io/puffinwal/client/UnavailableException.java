package io.puffinwal.client;

/** The operation timeout passed. The operation can be retried, and may have taken effect. */
public final class UnavailableException extends PuffinException {
  private static final long serialVersionUID = 1;

  /** Creates a failure with {@code message}. */
  public UnavailableException(String message) {
    super(message, null);
  }
}
