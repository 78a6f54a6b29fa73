package io.puffinwal.restore;

/** A restore cannot continue. The message names the cause and the remedy. */
public final class RestoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  RestoreException(String message) {
    super(message);
  }
}
