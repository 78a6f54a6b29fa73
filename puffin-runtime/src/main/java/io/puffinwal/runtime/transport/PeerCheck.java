package io.puffinwal.runtime.transport;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;

/**
 * The rule for every TLS connection: it lives only while the chain of its peer is valid, and leads
 * to a certificate that the files trust now. Thread-safe.
 */
public final class PeerCheck {
  private final TlsFiles files;
  private final List<X509Certificate> chain;
  private List<X509Certificate> checkedAuthorities = List.of();
  private Instant expiry = Instant.MIN;

  public PeerCheck(TlsFiles files, List<X509Certificate> chain) {
    this.files = files;
    this.chain = chain;
  }

  /** Validates the chain at the first call, and after each change of the trusted certificates. */
  public synchronized boolean isValid() {
    List<X509Certificate> authorities = files.getMaterial().trustedCertificates();
    if (!authorities.equals(checkedAuthorities)) {
      var trustManager = new PeerTrustManager(() -> authorities);
      expiry =
          trustManager.isTrusted(chain.toArray(X509Certificate[]::new))
              ? trustManager.getPathValidity(chain).notAfter()
              : Instant.MIN;
      checkedAuthorities = authorities;
    }
    return !Instant.now().isAfter(expiry);
  }
}
