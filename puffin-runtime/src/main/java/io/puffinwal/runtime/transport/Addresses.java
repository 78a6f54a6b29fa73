package io.puffinwal.runtime.transport;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats {@code host:port} and {@code [ipv6]:port}. Thread-safe. */
public final class Addresses {
  private static final Pattern ADDRESS =
      Pattern.compile("(?:\\[([\\w:.%]+)]|([\\w.-]+)):(\\d{1,5})");

  private Addresses() {}

  /**
   * Parses {@code address} without name resolution.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public static InetSocketAddress parse(String address) {
    Matcher matcher = ADDRESS.matcher(address);
    if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > 65_535) {
      throw new IllegalArgumentException(
          "invalid address '%s': expected HOST:PORT or [IPV6]:PORT with a port of at most 65535"
              .formatted(address));
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(matcher.group(3)));
  }

  /** Parses {@code address} and resolves its host, which may block. */
  public static InetSocketAddress resolve(String address) throws UnknownHostException {
    InetSocketAddress parsed = parse(address);
    InetSocketAddress resolved = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    if (resolved.isUnresolved()) {
      throw new UnknownHostException("cannot resolve host '" + parsed.getHostString() + "'");
    }
    return resolved;
  }

  public static String format(String host, int port) {
    return NetUtil.toSocketAddressString(host, port);
  }
}
