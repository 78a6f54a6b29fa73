package io.puffinwal.server.metadata;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How to reach ZooKeeper.
 *
 * @param connectString {@code host:port,...}, optionally followed by an existing chroot path
 * @param tls the files for mutual TLS, or null for plaintext
 */
public record ZooKeeperSettings(String connectString, @Nullable Tls tls) {
  /**
   * PEM files, read again for every connection.
   *
   * @param keyStoreFile the unencrypted PKCS #8 private key and its certificate chain
   * @param trustStoreFile the certificates of the trusted authorities
   */
  public record Tls(Path keyStoreFile, Path trustStoreFile) {}

  public static ZooKeeperSettings ofPlaintext(String connectString) {
    return new ZooKeeperSettings(connectString, null);
  }
}
