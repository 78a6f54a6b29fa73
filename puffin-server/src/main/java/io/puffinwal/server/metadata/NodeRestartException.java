package io.puffinwal.server.metadata;

/**
 * This incarnation must end, and a new one in the same process can continue without an operator.
 */
public final class NodeRestartException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NodeRestartException(String message) {
    super(message);
  }
}
