package io.puffinwal.runtime.transport;

import io.puffinwal.protocol.message.Hello;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Validates the cluster id of a client or a command. Thread-safe. */
public final class ClusterIds {
  private ClusterIds() {}

  /**
   * Returns null if {@code text} is null or blank, as an environment variable may be.
   *
   * @param settingName the origin of {@code text}, for the error message
   * @throws IllegalArgumentException if {@code text} is not a complete UUID, or is the nil UUID
   */
  public static @Nullable UUID parseClusterId(String settingName, @Nullable String text) {
    if (text == null || text.isBlank()) {
      return null;
    }
    // UUID.fromString accepts a truncated value.
    if (!text.strip().matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}")
        || text.strip().equals(Hello.ANY_CLUSTER.toString())) {
      throw new IllegalArgumentException(
          "%s must be the UUID that 'puffin cluster status' prints: value='%s'"
              .formatted(settingName, text));
    }
    return UUID.fromString(text.strip());
  }

  /**
   * Returns {@code clusterId}. If it is null, resolves the hosts of {@code endpoints}, which may
   * block, and returns {@link Hello#ANY_CLUSTER} if all their addresses are loopback addresses.
   *
   * @throws IllegalArgumentException otherwise
   */
  public static UUID requireClusterId(@Nullable UUID clusterId, List<String> endpoints) {
    if (clusterId != null) {
      return clusterId;
    }
    for (String endpoint : endpoints) {
      if (!resolvesToLoopback(endpoint)) {
        throw new IllegalArgumentException(
            "A cluster id is required, because endpoint %s does not resolve to loopback. Set PUFFIN_CLUSTER_ID, pass --cluster-id to a command, or call setClusterId. 'puffin cluster status' prints the id."
                .formatted(endpoint));
      }
    }
    return Hello.ANY_CLUSTER;
  }

  private static boolean resolvesToLoopback(String endpoint) {
    try {
      return Arrays.stream(InetAddress.getAllByName(Addresses.parse(endpoint).getHostString()))
          .allMatch(InetAddress::isLoopbackAddress);
    } catch (UnknownHostException e) {
      return false;
    }
  }
}
