package io.puffinwal.cli.admin;

import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.runtime.transport.Addresses;
import io.puffinwal.runtime.transport.ClusterIds;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.admin.ClusterAdmin;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A {@link ClusterAdmin} together with the I/O thread that it runs on. Thread-safe. */
public final class AdminConnection implements AutoCloseable {
  private final List<String> addresses;
  private final NettyRuntime runtime;
  private final ClusterAdmin admin;

  /**
   * Connects on first use to the comma-separated {@code endpoints}. {@code clusterId} may be null
   * only on loopback.
   */
  public AdminConnection(
      String endpoints, @Nullable UUID clusterId, @Nullable TlsSettings tls, Duration timeout) {
    addresses = Arrays.stream(endpoints.split(",", -1)).map(String::strip).toList();
    addresses.forEach(Addresses::parse);
    UUID requiredId = ClusterIds.requireClusterId(clusterId, addresses);
    Thread caller = Thread.currentThread();
    runtime =
        NettyRuntime.start(
            "puffin-admin",
            tls,
            failure -> {
              // The caller's blocking call would never return.
              caller.getUncaughtExceptionHandler().uncaughtException(caller, failure);
              System.exit(ExitCodes.FAILURE);
            });
    admin = ClusterAdmin.connect(runtime, runtime, addresses, requiredId, timeout);
  }

  public static AdminConnection open(ClientOptions options) {
    return open(options, options.getClusterId().orElse(null));
  }

  /** Without a cluster id in {@code options}, uses the cluster that the endpoints agree on. */
  public static AdminConnection openWithOptionalId(ClientOptions options) {
    return open(options, options.getClusterId().orElse(Hello.ANY_CLUSTER));
  }

  private static AdminConnection open(ClientOptions options, @Nullable UUID clusterId) {
    return new AdminConnection(
        options.getEndpoints(),
        clusterId,
        options.getTlsFiles().orElse(null),
        options.getTimeout());
  }

  public ClusterAdmin getAdmin() {
    return admin;
  }

  public NettyRuntime getRuntime() {
    return runtime;
  }

  public List<String> getAddresses() {
    return addresses;
  }

  @Override
  public void close() {
    admin.close();
    runtime.close();
  }
}
