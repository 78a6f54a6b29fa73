package io.puffinwal.server.access;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.util.NetUtil;
import io.puffinwal.runtime.transport.TlsMaterial;
import io.puffinwal.runtime.transport.TlsSettings;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.encoders.DecoderException;

/**
 * A certificate authority in a directory, for local clusters, trials and tests.
 *
 * <pre>
 * ca.crt          the authority's certificate
 * ca.key          its private key
 * ca.lock         locked while a process opens or creates the authority
 * PRINCIPAL.pem   a private key followed by its certificate
 * </pre>
 *
 * <p>Keys are EC P-256. Files are replaced atomically and are readable only by their owner.
 */
public final class CertificateAuthority {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
  private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(365);
  private static final Duration CLOCK_SKEW = Duration.ofHours(1);

  private final Path directory;
  private final TlsMaterial authority;

  private CertificateAuthority(Path directory, TlsMaterial authority) {
    this.directory = directory;
    this.authority = authority;
  }

  /**
   * Opens the authority in {@code directory}, and creates it if there is none.
   *
   * @throws IOException if the directory has the authority's key without its certificate
   */
  public static synchronized CertificateAuthority openOrCreate(Path directory) throws IOException {
    Path absoluteDirectory = Files.createDirectories(directory.toAbsolutePath());
    try (FileChannel lockFile =
            FileChannel.open(absoluteDirectory.resolve("ca.lock"), CREATE, WRITE);
        FileLock _ = lockFile.lock()) {
      return openOrCreateLocked(absoluteDirectory);
    }
  }

  private static CertificateAuthority openOrCreateLocked(Path absoluteDirectory)
      throws IOException {
    Path certificateFile = absoluteDirectory.resolve("ca.crt");
    Path keyFile = absoluteDirectory.resolve("ca.key");
    if (Files.notExists(certificateFile, LinkOption.NOFOLLOW_LINKS)) {
      if (!Files.notExists(keyFile, LinkOption.NOFOLLOW_LINKS)) {
        throw new IOException(
            "%s exists without %s. Copy the certificate back, or use another directory for a new authority"
                .formatted(keyFile, certificateFile));
      }
      KeyPair keys = generateKeyPair();
      X500Name name = createName("Puffin WAL authority " + generateSerialNumber().toString(36));
      X509v3CertificateBuilder builder =
          createBuilder(name, name, keys, Instant.now().plus(AUTHORITY_VALIDITY))
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      writeFile(keyFile, formatKey(keys));
      writeFile(certificateFile, signCertificate(builder, keys.getPrivate()));
    }
    return new CertificateAuthority(
        absoluteDirectory,
        TlsMaterial.load(new TlsSettings(certificateFile, keyFile, certificateFile)));
  }

  /** Issues the certificate of node {@code nodeId}, which is reached at one of {@code hosts}. */
  public TlsSettings issueNodeCertificate(String nodeId, List<String> hosts) throws IOException {
    return issueCertificate(TlsSettings.DEFAULT_NODE_PRINCIPAL_PREFIX + nodeId, hosts);
  }

  /**
   * Issues a certificate for one year, replacing the principal's previous one of this authority.
   *
   * @param hosts the names and IP addresses of a server; empty for a client
   */
  public TlsSettings issueCertificate(String principal, List<String> hosts) throws IOException {
    return issueCertificate(principal, hosts, Instant.now().plus(CERTIFICATE_VALIDITY));
  }

  /** Issues a certificate that expires at {@code notAfter}. */
  public TlsSettings issueCertificate(String principal, List<String> hosts, Instant notAfter)
      throws IOException {
    if (!principal.matches("\\w[\\w.@-]{0,63}")) {
      throw new IllegalArgumentException(
          "invalid principal '%s': expected 1 to 64 letters, digits or any of _ . @ -"
              .formatted(principal));
    }
    KeyPair keys = generateKeyPair();
    X500Name issuer =
        X500Name.getInstance(authority.getCertificate().getSubjectX500Principal().getEncoded());
    KeyPurposeId[] purposes =
        hosts.isEmpty()
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
    X509v3CertificateBuilder builder =
        createBuilder(issuer, createName(principal), keys, notAfter)
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    if (!hosts.isEmpty()) {
      GeneralName[] names =
          hosts.stream().map(CertificateAuthority::createHostName).toArray(GeneralName[]::new);
      builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
    Path file = directory.resolve(principal + ".pem");
    requireReplaceable(file, issuer, createName(principal));
    writeFile(file, formatKey(keys) + signCertificate(builder, authority.privateKey()));
    return new TlsSettings(file, file, directory.resolve("ca.crt"));
  }

  /** Only a key that this authority can issue again may be replaced. */
  private static void requireReplaceable(Path file, X500Name issuer, X500Name subject)
      throws IOException {
    String text = Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
    if (!text.contains("PRIVATE KEY")) {
      return;
    }
    try (PEMParser parser = new PEMParser(new StringReader(text))) {
      for (Object entry = parser.readObject(); entry != null; entry = parser.readObject()) {
        if (entry instanceof X509CertificateHolder certificate
            && certificate.getIssuer().equals(issuer)
            && certificate.getSubject().equals(subject)) {
          return;
        }
      }
    } catch (IOException | DecoderException e) {
      throw new IOException("%s holds a key and is damaged. Move it away first".formatted(file), e);
    }
    throw new IOException(
        "%s holds a key that this authority did not issue to %s. Move it away first"
            .formatted(file, subject));
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, KeyPair keys, Instant notAfter) {
    return new JcaX509v3CertificateBuilder(
        issuer,
        generateSerialNumber(),
        Date.from(Instant.now().minus(CLOCK_SKEW)),
        Date.from(notAfter),
        subject,
        keys.getPublic());
  }

  private static BigInteger generateSerialNumber() {
    return new BigInteger(96, new SecureRandom());
  }

  private static X500Name createName(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
  }

  private static GeneralName createHostName(String host) {
    boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair generateKeyPair() throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IOException("Cannot generate an EC key", e);
    }
  }

  private static String signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
      throws IOException {
    try {
      return formatPem(
          builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey)));
    } catch (OperatorCreationException e) {
      throw new IOException("Cannot sign with the authority's key", e);
    }
  }

  private static String formatKey(KeyPair keys) throws IOException {
    return formatPem(new JcaPKCS8Generator(keys.getPrivate(), null));
  }

  private static String formatPem(Object value) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    return text.toString();
  }

  private static void writeFile(Path file, String text) throws IOException {
    Path temporaryFile = Files.createTempFile(file.getParent(), ".", ".tmp");
    Files.writeString(temporaryFile, text, WRITE, SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
