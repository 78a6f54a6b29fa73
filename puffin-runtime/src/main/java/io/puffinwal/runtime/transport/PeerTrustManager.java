package io.puffinwal.runtime.transport;

import io.netty.handler.ssl.ResumableX509ExtendedTrustManager;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * PKIX validation that admits no expired certificate. The JDK alone checks the validity period
 * neither of a trusted certificate nor of the chain in a resumed session. Thread-safe.
 */
public final class PeerTrustManager extends X509ExtendedTrustManager
    implements ResumableX509ExtendedTrustManager {
  /** TLS 1.3 cipher suites do not name an authentication algorithm. */
  static final String TLS13_AUTH_TYPE = "UNKNOWN";

  private final Supplier<List<X509Certificate>> trustedCertificates;

  public PeerTrustManager(Supplier<List<X509Certificate>> trustedCertificates) {
    this.trustedCertificates = trustedCertificates;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    createDelegate().checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    createDelegate().checkClientTrusted(chain, authType, socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    createDelegate().checkClientTrusted(chain, authType, engine);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    createDelegate().checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    createDelegate().checkServerTrusted(chain, authType, socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    createDelegate().checkServerTrusted(chain, authType, engine);
  }

  @Override
  public void resumeClientTrusted(X509Certificate[] chain, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, TLS13_AUTH_TYPE);
  }

  @Override
  public void resumeServerTrusted(X509Certificate[] chain, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, TLS13_AUTH_TYPE);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    Instant now = Instant.now();
    return trustedCertificates.get().stream()
        .filter(certificate -> CertificateValidity.of(certificate).isValidAt(now))
        .toArray(X509Certificate[]::new);
  }

  /**
   * Returns the validity of the certificate of {@code chain} that expires first among those that
   * its validation needs. A chain may carry others, such as a cross-signature of a trusted
   * authority. All certificates of an untrusted chain count.
   */
  public CertificateValidity getPathValidity(List<X509Certificate> chain) {
    List<X509Certificate> remaining = new ArrayList<>(chain);
    while (true) {
      X509Certificate first =
          Collections.min(remaining, Comparator.comparing(X509Certificate::getNotAfter));
      remaining.remove(first);
      if (first.equals(chain.get(0)) || !isTrusted(remaining.toArray(X509Certificate[]::new))) {
        return CertificateValidity.of(first);
      }
    }
  }

  /** The certificate of another vendor's ZooKeeper server may allow only {@code serverAuth}. */
  boolean isTrusted(X509Certificate[] chain) {
    try {
      checkClientTrusted(chain, TLS13_AUTH_TYPE);
      return true;
    } catch (CertificateException clientError) {
      try {
        checkServerTrusted(chain, TLS13_AUTH_TYPE);
        return true;
      } catch (CertificateException serverError) {
        return false;
      }
    }
  }

  private X509ExtendedTrustManager createDelegate() throws CertificateException {
    X509Certificate[] anchors = getAcceptedIssuers();
    if (anchors.length == 0) {
      throw new CertificateExpiredException("every trusted certificate has expired");
    }
    try {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      for (int index = 0; index < anchors.length; index++) {
        trustStore.setCertificateEntry("anchor-" + index, anchors[index]);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(trustStore);
      return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new CertificateException("cannot create a PKIX trust manager: " + e, e);
    }
  }
}
