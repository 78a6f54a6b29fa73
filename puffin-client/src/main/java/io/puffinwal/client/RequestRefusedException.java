package io.puffinwal.client;

/**
 * A failure that no retry can fix: permission denied, an unknown zone or an unsupported protocol
 * version. Until a client has first reached its cluster, it also reports that all endpoints belong
 * to another cluster or refuse the TLS handshake. Later, such a server counts as unreachable,
 * because its address may be outdated.
 */
public final class RequestRefusedException extends PuffinException {
  private static final long serialVersionUID = 1;

  /** Creates a failure with {@code message}. */
  public RequestRefusedException(String message) {
    super(message, null);
  }
}
