package io.puffinwal.runtime.transport;

import io.netty.util.NetUtil;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** The validated contents of the files of {@link TlsSettings}. Immutable. */
public record TlsMaterial(
    List<X509Certificate> chain, PrivateKey privateKey, List<X509Certificate> trustedCertificates) {
  private static final String CLIENT_AUTH_OID = "1.3.6.1.5.5.7.3.2";
  private static final String ANY_USAGE_OID = "2.5.29.37.0";
  private static final Integer DNS_NAME_TYPE = 2;
  private static final Integer IP_ADDRESS_TYPE = 7;

  /**
   * Reads the files. The certificates of the chain may be in any order.
   *
   * @throws IllegalArgumentException if a file is unreadable or malformed, if the key does not
   *     belong to the certificate, if the certificate excludes {@code clientAuth}, or if the chain
   *     or every trusted certificate is outside its validity period
   */
  public static TlsMaterial load(TlsSettings settings) {
    return load(settings, null);
  }

  /** Like {@link #load}, but faster if the files still hold this key and certificate. */
  TlsMaterial reloadFiles(TlsSettings settings) {
    return load(settings, new PemFiles.CertifiedKey(getCertificate(), privateKey));
  }

  private static TlsMaterial load(
      TlsSettings settings, PemFiles.@Nullable CertifiedKey verifiedKey) {
    Instant now = Instant.now();
    // A file with both is read once, because a renewal could replace it between two reads.
    List<MatchResult> blocks = PemFiles.readBlocks(settings.certificateFile());
    List<X509Certificate> certificates = parseValidFirst(settings.certificateFile(), blocks, now);
    List<MatchResult> keyBlocks =
        settings.privateKeyFile().equals(settings.certificateFile())
            ? blocks
            : PemFiles.readBlocks(settings.privateKeyFile());
    PemFiles.CertifiedKey key =
        PemFiles.parsePrivateKey(settings, keyBlocks, certificates, verifiedKey);
    requireClientUsage(settings.certificateFile(), key.certificate());
    Path trustedFile = settings.trustedCertificatesFile();
    List<X509Certificate> trusted =
        parseValidFirst(trustedFile, PemFiles.readBlocks(trustedFile), now);
    requireValid(settings.trustedCertificatesFile(), trusted.get(0), now);

    List<X509Certificate> chain = new ArrayList<>();
    Optional<X509Certificate> next = Optional.of(key.certificate());
    while (next.isPresent() && !chain.contains(next.get())) {
      X509Certificate certificate = next.get();
      requireValid(settings.certificateFile(), certificate, now);
      chain.add(certificate);
      // Bundles may end in an expired cross-signature of an authority that is trusted itself.
      boolean isAnchored = findIssuer(certificate, trusted).isPresent();
      next =
          findIssuer(certificate, certificates)
              .filter(issuer -> !isAnchored || CertificateValidity.of(issuer).isValidAt(now));
    }
    return new TlsMaterial(List.copyOf(chain), key.privateKey(), trusted);
  }

  /** Returns the most specific common name of the subject, or the empty string if it has none. */
  public static String getPrincipal(X509Certificate certificate) {
    String principal = "";
    try {
      for (Rdn rdn : new LdapName(certificate.getSubjectX500Principal().getName()).getRdns()) {
        if (rdn.getType().equals("CN") && rdn.getValue() instanceof String commonName) {
          principal = commonName;
        }
      }
    } catch (InvalidNameException e) {
      throw new IllegalArgumentException("Certificate subject is not a distinguished name", e);
    }
    return principal;
  }

  /** Returns the certificate that identifies this process. */
  public X509Certificate getCertificate() {
    return chain.get(0);
  }

  /** Returns {@link PeerTrustManager#getPathValidity} for this process's chain. */
  public CertificateValidity getChainValidity() {
    return new PeerTrustManager(this::trustedCertificates).getPathValidity(chain);
  }

  /** Returns {@link PeerTrustManager#getPathValidity} for the other end of {@code session}. */
  public CertificateValidity getPeerValidity(SSLSession session) throws SSLPeerUnverifiedException {
    return new PeerTrustManager(this::trustedCertificates)
        .getPathValidity(TlsContexts.getPeerChain(session));
  }

  /**
   * Returns the validity of the trusted certificate that expires next after {@code time}, or of the
   * last one if all have expired. One that was reissued for the same key does not count.
   */
  public CertificateValidity getAuthorityValidity(Instant time) {
    List<CertificateValidity> validities =
        trustedCertificates.stream()
            .filter(certificate -> !isReissued(certificate))
            .map(CertificateValidity::of)
            .sorted(Comparator.comparing(CertificateValidity::notAfter))
            .toList();
    return validities.stream()
        .filter(validity -> validity.notAfter().isAfter(time))
        .findFirst()
        .orElse(validities.get(validities.size() - 1));
  }

  /**
   * Checks that a peer with the same trusted certificates accepts the chain, both from a client and
   * from a server at {@code host}.
   *
   * @throws IllegalArgumentException if it does not
   */
  public void validateForServer(String host) {
    var trustManager = new PeerTrustManager(this::trustedCertificates);
    X509Certificate[] certificates = chain.toArray(X509Certificate[]::new);
    try {
      trustManager.checkClientTrusted(certificates, PeerTrustManager.TLS13_AUTH_TYPE);
      trustManager.checkServerTrusted(certificates, PeerTrustManager.TLS13_AUTH_TYPE);
      if (!matchesHost(host)) {
        throw new IllegalArgumentException(
            "it does not name host=%s: dnsNames=%s ipAddresses=%s"
                .formatted(host, listNames(DNS_NAME_TYPE), listNames(IP_ADDRESS_TYPE)));
      }
    } catch (CertificateException e) {
      throw new IllegalArgumentException(
          "it needs a complete chain to a trusted certificate, and the usages serverAuth and clientAuth: "
              + e.getMessage(),
          e);
    }
  }

  /** Returns true if a server with the same trusted certificates accepts the chain. */
  public boolean isSelfTrusted() {
    return isTrustedBy(this);
  }

  /** Returns true if a server with the trusted certificates of {@code other} accepts the chain. */
  public boolean isTrustedBy(TlsMaterial other) {
    try {
      new PeerTrustManager(other::trustedCertificates)
          .checkClientTrusted(
              chain.toArray(X509Certificate[]::new), PeerTrustManager.TLS13_AUTH_TYPE);
      return true;
    } catch (CertificateException e) {
      return false;
    }
  }

  @Override
  public String toString() {
    return "principal=%s notAfter=%s"
        .formatted(getPrincipal(getCertificate()), getChainValidity().notAfter());
  }

  /** Applies the rules of HTTPS, which the JDK exposes only within a handshake. */
  private boolean matchesHost(String host) throws CertificateException {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    if (address != null) {
      return listNames(IP_ADDRESS_TYPE).stream()
          .map(NetUtil::createByteArrayFromIpAddressString)
          .anyMatch(candidate -> Arrays.equals(address, candidate));
    }
    List<String> dnsNames = listNames(DNS_NAME_TYPE);
    String hostName = host.replaceFirst("\\.$", "");
    String wildcard = hostName.replaceFirst("^[^.]+", "*");
    return (dnsNames.isEmpty() ? List.of(getPrincipal(getCertificate())) : dnsNames)
        .stream()
            .anyMatch(name -> name.equalsIgnoreCase(hostName) || name.equalsIgnoreCase(wildcard));
  }

  private List<String> listNames(Integer nameType) throws CertificateException {
    Collection<List<?>> names = getCertificate().getSubjectAlternativeNames();
    return names == null
        ? List.of()
        : names.stream()
            .filter(name -> nameType.equals(name.get(0)))
            .map(name -> String.valueOf(name.get(1)))
            .toList();
  }

  private boolean isReissued(X509Certificate certificate) {
    Instant notAfter = certificate.getNotAfter().toInstant();
    return trustedCertificates.stream()
        .filter(other -> other.getPublicKey().equals(certificate.getPublicKey()))
        .anyMatch(other -> other.getNotAfter().toInstant().isAfter(notAfter));
  }

  private static List<X509Certificate> parseValidFirst(
      Path file, List<MatchResult> blocks, Instant now) {
    return PemFiles.parseCertificates(file, blocks).stream()
        .sorted(
            Comparator.comparing(
                certificate -> !CertificateValidity.of(certificate).isValidAt(now)))
        .toList();
  }

  private static void requireValid(Path file, X509Certificate certificate, Instant now) {
    CertificateValidity validity = CertificateValidity.of(certificate);
    if (!validity.isValidAt(now)) {
      String state = now.isAfter(validity.notAfter()) ? "has expired" : "is not valid yet";
      throw new IllegalArgumentException(
          "TLS file %s contains a certificate that %s: %s. Renew it, or correct the system clock"
              .formatted(file, state, validity));
    }
  }

  /** Every holder opens connections, and some authorities issue only {@code serverAuth}. */
  private static void requireClientUsage(Path file, X509Certificate certificate) {
    try {
      List<String> usages = certificate.getExtendedKeyUsage();
      if (usages != null && !usages.contains(CLIENT_AUTH_OID) && !usages.contains(ANY_USAGE_OID)) {
        throw new CertificateException("found " + usages);
      }
    } catch (CertificateException e) {
      throw new IllegalArgumentException(
          "TLS certificate %s needs the extended key usage clientAuth: %s"
              .formatted(file, e.getMessage()),
          e);
    }
  }

  private static Optional<X509Certificate> findIssuer(
      X509Certificate certificate, List<X509Certificate> candidates) {
    return candidates.stream().filter(issuer -> isIssuedBy(certificate, issuer)).findFirst();
  }

  private static boolean isIssuedBy(X509Certificate certificate, X509Certificate issuer) {
    if (!certificate.getIssuerX500Principal().equals(issuer.getSubjectX500Principal())) {
      return false;
    }
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      // An authority keeps its name when its key is replaced.
      return false;
    }
  }
}
