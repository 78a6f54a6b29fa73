package io.puffinwal.server.metadata;

/** This process no longer represents its node, which was removed or started again elsewhere. */
public final class NodeSupersededException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NodeSupersededException(String cause, String nodeId, long incarnation) {
    super(
        "%s, so this process stops: nodeId=%s incarnation=%d"
            .formatted(cause, nodeId, incarnation));
  }
}
