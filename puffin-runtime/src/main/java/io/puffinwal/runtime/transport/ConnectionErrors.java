package io.puffinwal.runtime.transport;

import io.netty.handler.ssl.NotSslRecordException;
import io.puffinwal.protocol.message.Failure;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Turns the exceptions of sockets and TLS into descriptions that name the correction. */
final class ConnectionErrors {
  /** Starts the description of a refusal of the client, which a retry would repeat. */
  static final String REFUSAL_PREFIX = "TLS handshake failed: ";

  /**
   * Starts the description of a failure to authenticate the other end. Its address may have been
   * reassigned, so this says nothing about the intended node, and a retry can succeed.
   */
  static final String UNVERIFIED_PEER_PREFIX = "TLS verification failed: ";

  /** Matches the wording of BoringSSL and of the JDK. */
  private static final Pattern CERTIFICATE_ALERT =
      Pattern.compile("(?i)(_ALERT_|fatal alert: )\\w*(CERTIFICATE|_CA)");

  private static final Pattern MISSING_CERTIFICATE =
      Pattern.compile("PEER_DID_NOT_RETURN_A_CERTIFICATE|Empty client certificate chain");

  private ConnectionErrors() {}

  /** Returns the {@link Failure} that a client receives for a TLS error, or null for any other. */
  static @Nullable Failure toHandshakeFailure(String description) {
    if (description.startsWith(UNVERIFIED_PEER_PREFIX)) {
      return new Failure(Failure.Code.UNVERIFIED_PEER, description);
    }
    return description.startsWith(REFUSAL_PREFIX)
        ? new Failure(Failure.Code.PERMISSION_DENIED, description)
        : null;
  }

  static String describeError(Throwable error) {
    boolean isTlsError = false;
    Throwable root = error;
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof NotSslRecordException) {
        // Its message is a hex dump of the input, which may contain record payloads.
        return UNVERIFIED_PEER_PREFIX
            + "the other end does not use TLS. Configure TLS on both ends or on neither";
      }
      if (cause instanceof CertificateException) {
        return UNVERIFIED_PEER_PREFIX
            + "the other end's certificate is not accepted: "
            + cause.getMessage();
      }
      isTlsError |= cause instanceof SSLException;
      root = cause;
    }
    if (root instanceof ClosedChannelException) {
      return "connection closed by the other end";
    }
    String description = root.getMessage() != null ? root.getMessage() : root.toString();
    if (MISSING_CERTIFICATE.matcher(description).find()) {
      return REFUSAL_PREFIX + "the client has no certificate from a trusted authority";
    }
    if (isTlsError && CERTIFICATE_ALERT.matcher(description).find()) {
      return REFUSAL_PREFIX
          + "the other end refused this process's certificate (%s). Check that it is current and signed by an authority that the other end trusts"
              .formatted(description.substring(description.lastIndexOf(':') + 1).strip());
    }
    return isTlsError ? "TLS failed: " + description : description;
  }
}
