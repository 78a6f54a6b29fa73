package io.puffinwal.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.transport.CertificateValidity;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.runtime.transport.PeerTrustManager;
import io.puffinwal.runtime.transport.TlsFiles;
import io.puffinwal.runtime.transport.TlsMaterial;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.config.SecurityRules;
import io.puffinwal.server.metadata.ZooKeeperSettings;
import java.io.IOException;
import java.io.StringWriter;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The formats, validation and reloading of TLS files. */
class TlsFilesTest {
  private static final String HOST = "localhost";

  private record Identity(KeyPair keys, X509Certificate certificate) {}

  @TempDir private Path directory;
  private TlsSettings settings;
  private Identity root;
  private Identity intermediate;
  private Identity leaf;

  @BeforeEach
  void writeValidFiles() throws Exception {
    settings = createSettings(directory);
    root = issueIdentity("root", null, -10, 1000);
    intermediate = issueIdentity("intermediate", root, -10, 50);
    leaf = issueIdentity(HOST, intermediate, -10, 90);
    writeFiles(settings, leaf, intermediate);
  }

  @ParameterizedTest
  @CsvSource({
    "RSA, 2048, PRIVATE KEY",
    "RSA, 2048, RSA PRIVATE KEY",
    "EC, 256, PRIVATE KEY",
    "EC, 256, EC PRIVATE KEY",
    "EC, 384, EC PRIVATE KEY"
  })
  void completesHandshakeWithKeyEncoding(String algorithm, int keySize, String label)
      throws Exception {
    KeyPair keys = generateKeys(algorithm, keySize);
    Identity identity = signKeys(keys, HOST, intermediate, -1, 1);
    writeFiles(settings, identity, intermediate);
    if (!label.equals("PRIVATE KEY")) {
      Files.writeString(settings.privateKeyFile(), formatPem(keys.getPrivate()));
    }

    assertThat(settings.privateKeyFile()).content().startsWith("-----BEGIN " + label);
    assertThat(TlsMaterial.load(settings).getCertificate()).isEqualTo(identity.certificate);
    assertThat(connectToSelf()).isEqualTo("principal=" + HOST);
  }

  @Test
  void rejectsCurveThatTheTransportCannotNegotiate() throws Exception {
    writeFiles(settings, signKeys(generateKeys("EC", 521), HOST, root, -1, 1), root);

    assertThatThrownBy(this::connectToSelf).hasMessageContainingAll("tls.crt", "P-256 or P-384");
  }

  @Test
  void refusesAnAuthorityThatZooKeepersRootHasSigned() throws Exception {
    TlsSettings zooKeeper = createSettings(Files.createDirectory(directory.resolve("zookeeper")));
    Identity zooKeeperIssuer = issueIdentity("zookeeper", root, -10, 50);
    writeFiles(zooKeeper, issueIdentity(HOST, zooKeeperIssuer, -10, 90), zooKeeperIssuer);
    Files.writeString(settings.certificateFile(), formatPem(leaf.certificate));
    Files.writeString(settings.trustedCertificatesFile(), formatPem(intermediate.certificate));

    assertThatThrownBy(
            () ->
                SecurityRules.keepAuthoritiesSeparate(
                    new TlsFiles(settings), new TlsFiles(zooKeeper)))
        .hasMessageContaining("'CN=root' serves both");
  }

  @Test
  void rejectsCertificateWithoutClientUsage() throws Exception {
    byte[] usage = new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth).getEncoded();
    Extension extension = new Extension(Extension.extendedKeyUsage, false, usage);
    writeFiles(settings, signKeys(leaf.keys, HOST, root, -1, 1, extension), root);

    assertThatThrownBy(() -> TlsMaterial.load(settings)).hasMessageContaining("usage clientAuth");
  }

  @Test
  void keepsZooKeeperClientCertificateWhenRenewalLacksIntermediate() throws Exception {
    String keyAndLeaf = formatPem(leaf.keys.getPrivate(), leaf.certificate);
    Path file =
        Files.writeString(
            directory.resolve("key-store.pem"), keyAndLeaf + formatPem(intermediate.certificate));
    TlsFiles files =
        new ZooKeeperSettings.Tls(file, settings.trustedCertificatesFile()).loadFiles();

    Files.writeString(file, keyAndLeaf);
    files.reloadFiles();

    assertThat(files.getReloadError()).contains("needs a complete chain");
    assertThat(files.getMaterial().chain())
        .containsExactly(leaf.certificate, intermediate.certificate);
  }

  @Test
  void readsUnorderedBundleWithByteOrderMarkCrlfAndBagAttributes() throws Exception {
    String bundle =
        formatPem(
                root.certificate,
                leaf.certificate,
                leaf.keys.getPrivate(),
                intermediate.certificate)
            .replace("\n-----BEGIN", "\nBag Attributes\n    friendlyName: zoë-1\n-----BEGIN")
            .replace("\n", "\r\n");
    Path file = Files.writeString(settings.certificateFile(), "\uFEFF" + bundle.strip());

    assertThat(TlsMaterial.load(new TlsSettings(file, file, file)).chain())
        .containsExactly(leaf.certificate, intermediate.certificate, root.certificate);
  }

  @Test
  void omitsExpiredCrossSignatureOfTrustedAuthority() throws Exception {
    Identity crossSigned = signKeys(root.keys, "root", issueIdentity("old", null, -9, -1), -9, -1);
    Files.writeString(
        settings.certificateFile(),
        formatPem(leaf.certificate, intermediate.certificate, crossSigned.certificate));

    assertThat(openServerFiles(settings).getMaterial().chain())
        .containsExactly(leaf.certificate, intermediate.certificate);
  }

  @ParameterizedTest
  @CsvSource({
    "expired, tls.crt contains a certificate that has expired",
    "notYetValid, is not valid yet",
    "expiredIntermediate, CN=intermediate",
    "missingIntermediate, needs a complete chain",
    "otherHost, does not name host=localhost",
    "keyWrittenFirst, is not the EC or RSA key of certificate",
    "encryptedKey, contains an encrypted key",
    "expiredAuthority, ca.crt contains a certificate that has expired",
    "otherAuthority, needs a complete chain",
    "truncatedBundle, truncated or malformed",
    "empty, found no BEGIN CERTIFICATE",
    "deleted, NoSuchFileException"
  })
  void rejectsUnusableFilesAtLoadAndKeepsPreviousOnesAtReload(String fault, String expectedError)
      throws Exception {
    TlsFiles files = openServerFiles(settings);
    TlsMaterial previous = files.getMaterial();

    injectFault(fault);
    files.reloadFiles();

    assertThatThrownBy(() -> openServerFiles(settings)).hasMessageContaining(expectedError);
    assertThat(files.getReloadError()).contains(expectedError);
    assertThat(files.getMaterial()).isSameAs(previous);

    Identity renewed = issueIdentity(HOST, intermediate, -1, 1);
    writeFiles(settings, renewed, intermediate);
    files.reloadFiles();

    assertThat(files.getReloadError()).isNull();
    assertThat(files.getMaterial().getCertificate()).isEqualTo(renewed.certificate);
  }

  @Test
  void reloadsAfterSymbolicLinkIsReplaced() throws Exception {
    Path link = Files.createSymbolicLink(directory.resolve("..data"), directory);
    TlsFiles files = openServerFiles(createSettings(link));
    Path nextDirectory = Files.createDirectory(directory.resolve("next"));
    Identity renewed = issueIdentity(HOST, intermediate, -1, 1);
    writeFiles(createSettings(nextDirectory), renewed, intermediate);

    Path nextLink = Files.createSymbolicLink(directory.resolve("..data_tmp"), nextDirectory);
    Files.move(nextLink, link, StandardCopyOption.ATOMIC_MOVE);
    files.reloadFiles();

    assertThat(files.getMaterial().getCertificate()).isEqualTo(renewed.certificate);
  }

  /**
   * The old file is a FIFO, so its reader blocks until the renewal has replaced the path. A second
   * read would then return the key of the renewed certificate.
   */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void readsKeyAndCertificateFromOneVersionOfACombinedFile() throws Exception {
    Path file = directory.resolve("combined.pem");
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    var combinedSettings = new TlsSettings(file, file, settings.trustedCertificatesFile());
    Identity renewed = issueIdentity(HOST, intermediate, -1, 1);
    Path renewedFile =
        Files.writeString(
            directory.resolve("renewed.pem"),
            formatPem(renewed.keys.getPrivate(), renewed.certificate, intermediate.certificate));

    CompletableFuture<TlsMaterial> firstLoad =
        CompletableFuture.supplyAsync(
            () -> TlsMaterial.load(combinedSettings), Thread.ofPlatform().daemon()::start);
    try (Writer writer = Files.newBufferedWriter(file)) {
      Files.move(renewedFile, file, StandardCopyOption.ATOMIC_MOVE);
      writer.write(formatPem(leaf.keys.getPrivate(), leaf.certificate, intermediate.certificate));
    }

    assertThat(firstLoad.get().getCertificate()).isEqualTo(leaf.certificate);
    assertThat(TlsMaterial.load(combinedSettings).getCertificate()).isEqualTo(renewed.certificate);
  }

  @ParameterizedTest
  @CsvSource({
    "*.puffin.test, A1.puffin.test., a1.zone.puffin.test",
    "::1, 0:0:0:0:0:0:0:1, 127.0.0.1",
    "127.0.0.1, 127.0.0.1, 127.0.0.2"
  })
  void matchesHostByRulesOfHttps(String name, String matchingHost, String otherHost)
      throws Exception {
    var authority = CertificateAuthority.openOrCreate(directory.resolve("authority"));
    TlsMaterial material = TlsMaterial.load(authority.issueNodeCertificate("a1", List.of(name)));

    material.validateForServer(matchingHost);
    assertThatThrownBy(() -> material.validateForServer(otherHost)).hasMessageContaining(otherHost);
  }

  @Test
  void refusesPeerWhoseTrustedAuthorityHasExpired() throws Exception {
    Identity expiredRoot = issueIdentity("expired", null, -10, -1);
    var trustManager =
        new PeerTrustManager(() -> List.of(root.certificate, expiredRoot.certificate));
    X509Certificate[] chain = {issueIdentity(HOST, expiredRoot, -5, 5).certificate};

    assertThatThrownBy(() -> trustManager.checkClientTrusted(chain, "EC"))
        .isInstanceOf(CertificateException.class);
  }

  @Test
  void reportsExpiryOfIntermediateAndIgnoresExpiredOrReissuedAuthorities() throws Exception {
    Files.writeString(
        settings.trustedCertificatesFile(),
        formatPem(
            issueIdentity("expired", null, -10, -1).certificate,
            signKeys(root.keys, "root", null, -10, 1).certificate,
            root.certificate));

    TlsMaterial material = TlsMaterial.load(settings);

    assertThat(material.getChainValidity().subject()).isEqualTo("CN=intermediate");
    assertThat(material.getAuthorityValidity(Instant.now()))
        .isEqualTo(CertificateValidity.of(root.certificate));
  }

  @Test
  void ignoresExpiryOfCertificatesOutsideTheValidatedPath() throws Exception {
    Identity retired = issueIdentity("retired", null, -10, 1000);
    X509Certificate crossSignedRoot = signKeys(root.keys, "root", retired, -10, 1).certificate;
    X509Certificate crossSignedIntermediate =
        signKeys(intermediate.keys, "intermediate", retired, -10, 2).certificate;
    Files.writeString(
        settings.certificateFile(),
        formatPem(leaf.certificate, intermediate.certificate, crossSignedRoot));
    TlsMaterial material = TlsMaterial.load(settings);
    var expected = CertificateValidity.of(intermediate.certificate);

    assertThat(material.chain()).contains(crossSignedRoot);
    assertThat(material.getChainValidity()).isEqualTo(expected);
    assertThat(
            new PeerTrustManager(material::trustedCertificates)
                .getPathValidity(
                    List.of(leaf.certificate, crossSignedIntermediate, intermediate.certificate)))
        .isEqualTo(expected);
    assertThat(
            new PeerTrustManager(() -> List.of(retired.certificate))
                .getPathValidity(material.chain()))
        .isEqualTo(CertificateValidity.of(crossSignedRoot));
  }

  @ParameterizedTest
  @CsvSource({"P365D, P15D, false", "P365D, P13D, true", "P1D, PT2H, false", "P1D, PT1H, true"})
  void scalesWarningPeriodToShortLivedCertificates(
      Duration period, Duration remaining, boolean expected) {
    var validity = new CertificateValidity("", Instant.EPOCH, Instant.EPOCH.plus(period));

    assertThat(validity.isExpiringAt(validity.notAfter().minus(remaining))).isEqualTo(expected);
  }

  /** Returns the principal that the server has authenticated, or the cause of the failure. */
  private String connectToSelf() throws Exception {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void handleMessage(long requestId, Message message) {}

          @Override
          public void handleClose(String cause) {
            outcome.complete(cause);
          }
        };
    try (var runtime = NettyRuntime.start("test", settings, outcome::completeExceptionally)) {
      var address =
          runtime.listen(
              "127.0.0.1:0",
              connection -> {
                outcome.complete("principal=" + connection.getPrincipal());
                return listener;
              });
      runtime.execute(
          () -> runtime.connect(HOST + ":" + address.getPort(), TrafficClass.CONTROL, listener));
      return outcome.get();
    }
  }

  private void injectFault(String fault) throws Exception {
    Path keyFile = settings.privateKeyFile();
    Path trustedFile = settings.trustedCertificatesFile();
    switch (fault) {
      case "expired" -> writeFiles(settings, issueIdentity(HOST, root, -2, -1), root);
      case "notYetValid" -> writeFiles(settings, issueIdentity(HOST, root, 1, 2), root);
      case "expiredIntermediate" ->
          writeFiles(settings, leaf, signKeys(intermediate.keys, "intermediate", root, -2, -1));
      case "missingIntermediate" -> writeFiles(settings, leaf, root);
      case "otherHost" -> writeFiles(settings, issueIdentity("b1.puffin.test", root, -1, 1), root);
      case "keyWrittenFirst" ->
          Files.writeString(keyFile, formatPem(generateKeys("EC", 256).getPrivate()));
      case "encryptedKey" ->
          Files.writeString(
              keyFile, Files.readString(keyFile).replace("PRIVATE KEY", "ENCRYPTED PRIVATE KEY"));
      case "expiredAuthority" ->
          Files.writeString(
              trustedFile, formatPem(signKeys(root.keys, "root", null, -2, -1).certificate));
      case "otherAuthority" ->
          Files.writeString(trustedFile, formatPem(issueIdentity("root", null, -1, 1).certificate));
      case "truncatedBundle" ->
          Files.writeString(
              trustedFile, formatPem(root.certificate) + "-----BEGIN CERTIFICATE-----\nMII");
      case "empty" -> Files.writeString(settings.certificateFile(), "");
      case "deleted" -> Files.delete(keyFile);
      default -> throw new IllegalArgumentException("unknown fault=" + fault);
    }
  }

  private static TlsFiles openServerFiles(TlsSettings settings) {
    TlsFiles files = new TlsFiles(settings);
    files.addValidator(material -> material.validateForServer(HOST));
    return files;
  }

  private static TlsSettings createSettings(Path directory) {
    return new TlsSettings(
        directory.resolve("tls.crt"),
        directory.resolve("tls.key"),
        directory.resolve("ca.crt"),
        HOST);
  }

  private void writeFiles(TlsSettings target, Identity identity, Identity issuer)
      throws IOException {
    Files.writeString(
        target.certificateFile(), formatPem(identity.certificate, issuer.certificate));
    Files.writeString(
        target.privateKeyFile(),
        formatPem(new JcaPKCS8Generator(identity.keys.getPrivate(), null)));
    Files.writeString(target.trustedCertificatesFile(), formatPem(root.certificate));
  }

  private static Identity issueIdentity(String name, Identity issuer, int startDay, int endDay)
      throws Exception {
    return signKeys(generateKeys("EC", 256), name, issuer, startDay, endDay);
  }

  /** The days are relative to now. The certificate is self-signed if {@code issuer} is null. */
  private static Identity signKeys(
      KeyPair keys, String name, Identity issuer, int startDay, int endDay, Extension... extensions)
      throws Exception {
    X500Principal subject = new X500Principal("CN=" + name);
    var builder =
        new JcaX509v3CertificateBuilder(
                issuer == null ? subject : issuer.certificate.getSubjectX500Principal(),
                BigInteger.ONE,
                Date.from(Instant.now().plus(Duration.ofDays(startDay))),
                Date.from(Instant.now().plus(Duration.ofDays(endDay))),
                subject,
                keys.getPublic())
            .addExtension(
                Extension.basicConstraints, true, new BasicConstraints(!name.equals(HOST)));
    for (Extension extension : extensions) {
      builder.addExtension(extension);
    }
    var signer =
        new JcaContentSignerBuilder("SHA256withECDSA")
            .build((issuer == null ? keys : issuer.keys).getPrivate());
    return new Identity(
        keys, new JcaX509CertificateConverter().getCertificate(builder.build(signer)));
  }

  private static KeyPair generateKeys(String algorithm, int keySize) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(keySize);
    return generator.generateKeyPair();
  }

  private static String formatPem(Object... values) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      for (Object value : values) {
        writer.writeObject(value);
      }
    }
    return text.toString();
  }
}
