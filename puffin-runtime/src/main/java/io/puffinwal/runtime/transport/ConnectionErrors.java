package io.puffinwal.runtime.transport;

import io.netty.handler.ssl.NotSslRecordException;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;

/** Turns the exceptions of sockets and TLS into descriptions that name the correction. */
final class ConnectionErrors {
  /** Starts the description of an error that TLS settings cause, and that a retry would repeat. */
  static final String REFUSAL_PREFIX = "TLS handshake failed: ";

  private static final Pattern CERTIFICATE_ALERT = Pattern.compile("_ALERT_\\w*(CERTIFICATE|_CA)");

  private ConnectionErrors() {}

  static String describeError(Throwable error) {
    boolean isTlsError = false;
    Throwable root = error;
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof NotSslRecordException) {
        // Its message is a hex dump of the input, which may contain record payloads.
        return REFUSAL_PREFIX
            + "the other end does not use TLS. Configure TLS on both ends or on neither";
      }
      if (cause instanceof CertificateException) {
        return REFUSAL_PREFIX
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
    if (description.contains("PEER_DID_NOT_RETURN_A_CERTIFICATE")) {
      return REFUSAL_PREFIX + "the client has no certificate from a trusted authority";
    }
    if (isTlsError && CERTIFICATE_ALERT.matcher(description).find()) {
      return REFUSAL_PREFIX
          + "the other end refused this process's certificate (%s). Check that it is current and signed by an authority that the other end trusts"
              .formatted(description.substring(description.lastIndexOf(':') + 1));
    }
    return isTlsError ? "TLS failed: " + description : description;
  }
}
