package io.puffinwal.server.session;

/** A request that no correct client sends. It is answered with a failure and changes nothing. */
public final class InvalidRequestException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InvalidRequestException(String message) {
    super(message);
  }
}
