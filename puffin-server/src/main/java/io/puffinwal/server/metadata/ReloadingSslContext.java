package io.puffinwal.server.metadata;

import io.puffinwal.runtime.transport.PeerTrustManager;
import io.puffinwal.runtime.transport.TlsFiles;
import io.puffinwal.runtime.transport.TlsMaterial;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Security;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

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
            new KeyManager[] {new SingleKeyManager(material)},
            new TrustManager[] {new PeerTrustManager(material::trustedCertificates)},
            null);
        return context;
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("Cannot create a context for protocol=" + PROTOCOL, e);
      }
    }
  }

  /** Presents one chain. A key store would cost a password-based key derivation per handshake. */
  private static final class SingleKeyManager extends X509ExtendedKeyManager {
    private static final String ALIAS = "key";

    private final TlsMaterial material;

    SingleKeyManager(TlsMaterial material) {
      this.material = material;
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
      return new String[] {ALIAS};
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
      return new String[] {ALIAS};
    }

    @Override
    public @Nullable String chooseClientAlias(
        String[] keyTypes, Principal[] issuers, Socket socket) {
      return findAlias(keyTypes);
    }

    @Override
    public @Nullable String chooseEngineClientAlias(
        String[] keyTypes, Principal[] issuers, SSLEngine engine) {
      return findAlias(keyTypes);
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
      return findAlias(keyType);
    }

    @Override
    public @Nullable String chooseEngineServerAlias(
        String keyType, Principal[] issuers, SSLEngine engine) {
      return findAlias(keyType);
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return material.chain().toArray(X509Certificate[]::new);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return material.privateKey();
    }

    private @Nullable String findAlias(String... keyTypes) {
      return List.of(keyTypes).contains(material.privateKey().getAlgorithm()) ? ALIAS : null;
    }
  }
}
