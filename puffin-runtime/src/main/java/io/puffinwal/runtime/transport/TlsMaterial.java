package io.puffinwal.runtime.transport;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;

/** The validated contents of the files of {@link TlsSettings}. Immutable. */
public record TlsMaterial(
    List<X509Certificate> chain, PrivateKey privateKey, List<X509Certificate> trustedCertificates) {
  private static final Pattern CERTIFICATE =
      Pattern.compile("-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----");
  private static final Pattern PRIVATE_KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

  /**
   * Reads the files.
   *
   * @throws IllegalArgumentException if a file is unreadable or invalid, or if the key does not
   *     belong to the certificate
   */
  public static TlsMaterial load(TlsSettings settings) {
    List<X509Certificate> chain = readCertificates(settings.certificateFile());
    return new TlsMaterial(
        chain,
        readPrivateKey(settings, chain.get(0).getPublicKey()),
        readCertificates(settings.trustedCertificatesFile()));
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

  @Override
  public String toString() {
    return "principal=%s notAfter=%s"
        .formatted(getPrincipal(getCertificate()), getCertificate().getNotAfter().toInstant());
  }

  /** Skips other PEM blocks, so one file may hold both the key and the certificates. */
  private static List<X509Certificate> readCertificates(Path file) {
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      List<X509Certificate> certificates = new ArrayList<>();
      Matcher matcher = CERTIFICATE.matcher(readFile(file));
      while (matcher.find()) {
        byte[] block = matcher.group().getBytes(StandardCharsets.US_ASCII);
        certificates.add(
            (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
      }
      if (certificates.isEmpty()) {
        throw new CertificateException("found no complete BEGIN CERTIFICATE block");
      }
      return List.copyOf(certificates);
    } catch (CertificateException e) {
      throw new IllegalArgumentException(
          "TLS file %s must contain PEM certificates: %s".formatted(file, e.getMessage()), e);
    }
  }

  private static PrivateKey readPrivateKey(TlsSettings settings, PublicKey publicKey) {
    Path file = settings.privateKeyFile();
    Matcher matcher = PRIVATE_KEY.matcher(readFile(file));
    if (!matcher.find()) {
      throw new IllegalArgumentException(
          "TLS file %s must contain an unencrypted PKCS#8 key (BEGIN PRIVATE KEY). Convert it with: openssl pkcs8 -topk8 -nocrypt"
              .formatted(file));
    }
    try {
      String algorithm = publicKey.getAlgorithm();
      PrivateKey key =
          KeyFactory.getInstance(algorithm)
              .generatePrivate(
                  new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1))));
      Signature signature =
          Signature.getInstance(algorithm.equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
      signature.initSign(key);
      byte[] proof = signature.sign();
      signature.initVerify(publicKey);
      if (!signature.verify(proof)) {
        throw new GeneralSecurityException("signature mismatch");
      }
      return key;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "TLS file %s is not the EC or RSA key of certificate %s: %s"
              .formatted(file, settings.certificateFile(), e.getMessage()),
          e);
    }
  }

  private static String readFile(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "Cannot read TLS file %s: %s".formatted(file, e.getClass().getSimpleName()), e);
    }
  }
}
