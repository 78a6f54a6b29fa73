package io.puffinwal.server.metadata;

import io.puffinwal.runtime.transport.TlsFiles;
import io.puffinwal.runtime.transport.TlsMaterial;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.security.Security;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/**
 * The context of ZooKeeper's connections. ZooKeeper keeps a context for the life of a session or a
 * server, so this one delegates each connection to a new context. Every handshake thus uses the
 * last usable contents of the files, and none resumes a session. Thread-safe.
 */
public final class ReloadingSslContext extends SSLContext {
  private static final String PROTOCOL = "TLSv1.3";

  public ReloadingSslContext(TlsFiles files) {
    super(new Spi(files), Security.getProvider("SunJSSE"), PROTOCOL);
  }

  private static final class Spi extends SSLContextSpi {
    private final TlsFiles files;

    Spi(TlsFiles files) {
      this.files = files;
    }

    @Override
    protected void engineInit(
        KeyManager[] keyManagers, TrustManager[] trustManagers, SecureRandom random) {
      throw new UnsupportedOperationException("the context is initialized from its TLS files");
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
      return createDelegate().getSocketFactory();
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
      return createDelegate().getServerSocketFactory();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
      return createDelegate().createSSLEngine();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
      return createDelegate().createSSLEngine(host, port);
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
      return createDelegate().getServerSessionContext();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
      return createDelegate().getClientSessionContext();
    }

    private SSLContext createDelegate() {
      TlsMaterial material = files.getMaterial();
      try {
        SSLContext context = SSLContext.getInstance(PROTOCOL);
        context.init(
            createKeyManagers(material),
            new TrustManager[] {new ExpiringTrustManager(files)},
            null);
        return context;
      } catch (GeneralSecurityException | IOException e) {
        throw new IllegalStateException("Cannot create a context for protocol=" + PROTOCOL, e);
      }
    }
  }

  /** A PKCS#12 key store would cost a password-based key derivation per handshake. */
  private static KeyManager[] createKeyManagers(TlsMaterial material)
      throws GeneralSecurityException, IOException {
    char[] password = {};
    KeyStore keyStore = KeyStore.getInstance("JKS");
    keyStore.load(null, null);
    keyStore.setKeyEntry(
        "key", material.privateKey(), password, material.chain().toArray(X509Certificate[]::new));
    KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
    factory.init(keyStore, password);
    return factory.getKeyManagers();
  }
}
