package io.puffinwal.runtime.transport;

import io.puffinwal.runtime.InputFiles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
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
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses PEM files. Text around the blocks and blocks of other types are skipped, so one file may
 * hold a key, certificates and their attributes. An unreadable or malformed file causes an {@link
 * IllegalArgumentException} that names it. Thread-safe.
 */
final class PemFiles {
  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN ([A-Z0-9 ]+)-----([A-Za-z0-9+/=\\s]*)-----END \\1-----");
  private static final String PKCS8_LABEL = "PRIVATE KEY";
  private static final List<String> KEY_LABELS =
      List.of(PKCS8_LABEL, "RSA PRIVATE KEY", "EC PRIVATE KEY");
  private static final int DER_INTEGER = 0x02;
  private static final int DER_OCTET_STRING = 0x04;
  private static final int DER_SEQUENCE = 0x30;

  /** A private key and the certificate of its public key. */
  record CertifiedKey(X509Certificate certificate, PrivateKey privateKey) {}

  private PemFiles() {}

  static List<X509Certificate> parseCertificates(Path file, List<MatchResult> fileBlocks) {
    List<MatchResult> blocks = selectBlocks(fileBlocks, List.of("CERTIFICATE"));
    try {
      if (blocks.isEmpty()) {
        throw new CertificateException("found no BEGIN CERTIFICATE block");
      }
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      List<X509Certificate> certificates = new ArrayList<>();
      for (MatchResult block : blocks) {
        var encoded = new ByteArrayInputStream(decodeBlock(block));
        certificates.add((X509Certificate) factory.generateCertificate(encoded));
      }
      return List.copyOf(certificates);
    } catch (CertificateException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "TLS file %s must contain PEM certificates: %s".formatted(file, e.getMessage()), e);
    }
  }

  /**
   * Parses the private key, and selects the one of {@code certificates} that it signs for.
   *
   * @param verifiedKey an earlier result, for which the costly signature is not repeated
   */
  static CertifiedKey parsePrivateKey(
      TlsSettings settings,
      List<MatchResult> fileBlocks,
      List<X509Certificate> certificates,
      @Nullable CertifiedKey verifiedKey) {
    Path file = settings.privateKeyFile();
    List<MatchResult> blocks = selectBlocks(fileBlocks, KEY_LABELS);
    if (blocks.isEmpty()) {
      throw new IllegalArgumentException(
          "TLS file %s must contain an unencrypted PKCS#8 key, PKCS#1 key or SEC1 key in PEM format"
              .formatted(file));
    }
    var mismatch =
        new IllegalArgumentException(
            "TLS file %s is not the EC or RSA key of certificate %s, whose keyAlgorithm=%s"
                .formatted(
                    file,
                    settings.certificateFile(),
                    certificates.get(0).getPublicKey().getAlgorithm()));
    for (X509Certificate certificate : certificates) {
      try {
        var key =
            new CertifiedKey(certificate, decodeKey(blocks.get(0), certificate.getPublicKey()));
        if (!key.equals(verifiedKey)) {
          verifyKeyPair(key.privateKey(), certificate.getPublicKey());
        }
        return key;
      } catch (GeneralSecurityException | IllegalArgumentException e) {
        mismatch.addSuppressed(e);
      }
    }
    throw mismatch;
  }

  private static PrivateKey decodeKey(MatchResult block, PublicKey publicKey)
      throws GeneralSecurityException {
    byte[] encoded = decodeBlock(block);
    byte[] pkcs8 = block.group(1).equals(PKCS8_LABEL) ? encoded : wrapInPkcs8(encoded, publicKey);
    return KeyFactory.getInstance(publicKey.getAlgorithm())
        .generatePrivate(new PKCS8EncodedKeySpec(pkcs8));
  }

  private static void verifyKeyPair(PrivateKey privateKey, PublicKey publicKey)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            publicKey.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
    signature.initSign(privateKey);
    byte[] proof = signature.sign();
    signature.initVerify(publicKey);
    if (!signature.verify(proof)) {
      throw new GeneralSecurityException("signature mismatch");
    }
  }

  /**
   * The JDK parses only PKCS#8, which is {@code SEQUENCE {0, AlgorithmIdentifier, OCTET STRING}}
   * around a PKCS#1 or SEC1 key. The public key's encoding starts with the same identifier.
   */
  private static byte[] wrapInPkcs8(byte[] key, PublicKey publicKey) {
    byte[] publicKeyInfo = publicKey.getEncoded();
    int offset = 2 + (publicKeyInfo[1] < 0 ? publicKeyInfo[1] & 0x7f : 0);
    byte[] algorithmIdentifier =
        Arrays.copyOfRange(publicKeyInfo, offset, offset + 2 + publicKeyInfo[offset + 1]);
    return encodeDer(
        DER_SEQUENCE,
        encodeDer(DER_INTEGER, new byte[1]),
        algorithmIdentifier,
        encodeDer(DER_OCTET_STRING, key));
  }

  private static byte[] encodeDer(int tag, byte[]... contents) {
    int length = Arrays.stream(contents).mapToInt(content -> content.length).sum();
    var out = new ByteArrayOutputStream();
    out.write(tag);
    if (length > 0xff) {
      out.write(0x82);
      out.write(length >> 8);
    } else if (length > 0x7f) {
      out.write(0x81);
    }
    out.write(length);
    Arrays.stream(contents).forEach(out::writeBytes);
    return out.toByteArray();
  }

  private static byte[] decodeBlock(MatchResult block) {
    return Base64.getMimeDecoder().decode(block.group(2));
  }

  private static List<MatchResult> selectBlocks(List<MatchResult> blocks, List<String> labels) {
    return blocks.stream().filter(block -> labels.contains(block.group(1))).toList();
  }

  static List<MatchResult> readBlocks(Path file) {
    String text;
    try {
      text = new String(InputFiles.readBytes(file), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "Cannot read TLS file %s: %s".formatted(file, e.getClass().getSimpleName()), e);
    }
    if (text.contains("BEGIN ENCRYPTED PRIVATE KEY") || text.contains("Proc-Type: 4,ENCRYPTED")) {
      throw new IllegalArgumentException(
          "TLS file %s contains an encrypted key. Decrypt it with: openssl pkey".formatted(file));
    }
    // A partially written bundle must not pass for a shorter one.
    if (BLOCK.matcher(text).replaceAll("").contains("-----BEGIN")) {
      throw new IllegalArgumentException(
          "TLS file %s contains a truncated or malformed PEM block".formatted(file));
    }
    return BLOCK.matcher(text).results().toList();
  }
}
