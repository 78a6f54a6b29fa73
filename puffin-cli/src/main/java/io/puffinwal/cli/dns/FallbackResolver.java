package io.puffinwal.cli.dns;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Returns the last known addresses of a name while its lookups fail or are slow. Only the first
 * lookup of a name can block for longer than {@code refreshTimeout}. The names come from the
 * configuration and the cluster state, which bounds the table. Thread-safe.
 */
final class FallbackResolver implements InetAddressResolver {
  private final InetAddressResolver delegate;
  private final Duration refreshTimeout;
  private final Map<String, KnownHost> hostByName = new ConcurrentHashMap<>();

  FallbackResolver(InetAddressResolver delegate, Duration refreshTimeout) {
    this.delegate = delegate;
    this.refreshTimeout = refreshTimeout;
  }

  /** The JDK passes the same {@code policy} for the life of the process. */
  @Override
  public Stream<InetAddress> lookupByName(String name, LookupPolicy policy)
      throws UnknownHostException {
    KnownHost host = hostByName.get(name);
    if (host == null) {
      host = new KnownHost(delegate.lookupByName(name, policy).toList());
      hostByName.put(name, host);
    } else {
      host.startRefresh(name, policy).join();
    }
    return host.addresses.stream();
  }

  @Override
  public String lookupByAddress(byte[] address) throws UnknownHostException {
    return delegate.lookupByAddress(address);
  }

  private final class KnownHost {
    private volatile List<InetAddress> addresses;
    private volatile boolean isRefreshing;

    /** Completes when the latest refresh has ended or has reached its timeout. */
    private CompletableFuture<Boolean> refresh = CompletableFuture.completedFuture(true);

    KnownHost(List<InetAddress> addresses) {
      this.addresses = addresses;
    }

    synchronized CompletableFuture<Boolean> startRefresh(String name, LookupPolicy policy) {
      if (!isRefreshing) {
        isRefreshing = true;
        refresh =
            CompletableFuture.supplyAsync(
                    () -> tryRefresh(name, policy),
                    Thread.ofPlatform().name("dns-refresh").daemon()::start)
                // A future that completes before its thread has started skips the task.
                .copy()
                .completeOnTimeout(false, refreshTimeout.toNanos(), TimeUnit.NANOSECONDS);
      }
      return refresh;
    }

    private boolean tryRefresh(String name, LookupPolicy policy) {
      try {
        addresses = delegate.lookupByName(name, policy).toList();
        return true;
      } catch (UnknownHostException e) {
        return false;
      } finally {
        isRefreshing = false;
      }
    }
  }
}
