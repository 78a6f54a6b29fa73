package io.puffinwal.server.metadata;

import java.util.Objects;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.client.ZKClientConfig;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a ZooKeeper client with its own {@link SSLContext}.
 *
 * <p>ZooKeeper accepts a context only as the name of a supplier class, which it instantiates on the
 * thread that has just read that name. Reading the name therefore sets the context for that thread.
 */
public final class ZooKeeperClientConfig extends ZKClientConfig {
  private static final String SUPPLIER_KEY = "zookeeper.ssl.context.supplier.class";
  private static final int REQUEST_TIMEOUT_MILLIS = 1000;
  private static final ThreadLocal<SSLContext> REQUESTED_CONTEXT = new ThreadLocal<>();

  /** Instantiated by ZooKeeper. */
  public static final class ContextSupplier implements Supplier<SSLContext> {
    @Override
    public SSLContext get() {
      SSLContext context = Objects.requireNonNull(REQUESTED_CONTEXT.get());
      REQUESTED_CONTEXT.remove();
      return context;
    }
  }

  private final @Nullable SSLContext sslContext;

  /** Creates a configuration for TLS, or for plaintext if {@code sslContext} is null. */
  ZooKeeperClientConfig(@Nullable SSLContext sslContext) {
    this.sslContext = sslContext;
    setProperty(ENABLE_CLIENT_SASL_KEY, "false");
    // It applies only to synchronous calls, and bounds the time to close a session.
    setProperty(ZOOKEEPER_REQUEST_TIMEOUT, "" + REQUEST_TIMEOUT_MILLIS);
    if (sslContext != null) {
      setProperty(SECURE_CLIENT, "true");
      setProperty(ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
      setProperty(SUPPLIER_KEY, ContextSupplier.class.getName());
    }
  }

  @Override
  public String getProperty(String key) {
    if (sslContext != null && key.equals(SUPPLIER_KEY)) {
      REQUESTED_CONTEXT.set(sslContext);
    }
    return super.getProperty(key);
  }
}
