package io.puffinwal.server.metadata;

import io.puffinwal.runtime.transport.TlsFiles;
import io.puffinwal.runtime.transport.TlsSettings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How to reach ZooKeeper.
 *
 * @param connectString {@code host:port,...}, optionally followed by an existing chroot path
 * @param tls the files for mutual TLS, or null for plaintext
 * @param secretFile the secrets that protect the znodes, or null if every client may access them
 */
public record ZooKeeperSettings(
    String connectString, @Nullable Tls tls, @Nullable Path secretFile) {
  /**
   * PEM files, which are reloaded when they change.
   *
   * @param keyStoreFile the unencrypted private key and its certificate chain
   * @param trustStoreFile the certificates of the trusted authorities
   */
  public record Tls(Path keyStoreFile, Path trustStoreFile) {
    /**
     * Reads the files.
     *
     * @throws IllegalArgumentException if they are unusable
     */
    public TlsFiles loadFiles() {
      TlsFiles files = new TlsFiles(new TlsSettings(keyStoreFile, keyStoreFile, trustStoreFile));
      // An ensemble may have another authority for clients, whose chains cannot be checked here.
      if (files.getMaterial().isSelfTrusted()) {
        files.addValidator(
            material -> {
              if (!material.isSelfTrusted()) {
                throw new IllegalArgumentException(
                    "it needs a complete chain to a certificate in " + trustStoreFile);
              }
            });
      }
      return files;
    }
  }

  public ZooKeeperSettings {
    if (secretFile == null && connectString.matches("[^/]*/.+")) {
      throw new IllegalArgumentException(
          "connectString=%s has a chroot path, so other clients of the ensemble could change the cluster's membership. Set zookeeper.secretFile or --zookeeper-secret-file to a file from: openssl rand -hex 32"
              .formatted(connectString));
    }
  }

  /** Creates the settings for a dedicated ensemble, which needs no secret. */
  public ZooKeeperSettings(String connectString, @Nullable Tls tls) {
    this(connectString, tls, null);
  }

  /** Throws IllegalArgumentException if the secret file or a TLS file is unusable. */
  public void checkFiles() {
    ZnodeAccess.load(secretFile);
    if (tls != null) {
      tls.loadFiles();
    }
  }
}
