package io.puffinwal.cli.dns;

import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.time.Duration;

/**
 * Gives the JDK a {@link FallbackResolver}, which ZooKeeper's servers and clients cannot be given
 * in any other way. A process that does not enable it keeps the JDK's resolver.
 */
public final class FallbackResolverProvider extends InetAddressResolverProvider {
  /** A ZooKeeper server resolves its peers during an election, whose first timeout is 200 ms. */
  private static final Duration REFRESH_TIMEOUT = Duration.ofMillis(50);

  private static volatile boolean isEnabled;

  /** Must precede the process's first lookup. */
  public static void enableFallback() {
    isEnabled = true;
  }

  @Override
  public InetAddressResolver get(Configuration configuration) {
    InetAddressResolver builtin = configuration.builtinResolver();
    return isEnabled ? new FallbackResolver(builtin, REFRESH_TIMEOUT) : builtin;
  }

  @Override
  public String name() {
    return "puffin";
  }
}
