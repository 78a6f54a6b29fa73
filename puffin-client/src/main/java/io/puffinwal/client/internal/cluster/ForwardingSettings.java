package io.puffinwal.client.internal.cluster;

import io.puffinwal.runtime.rpc.ForwardingPolicy;
import java.time.Duration;

/**
 * How a client bounds its connections.
 *
 * @param maxDirectNodesPerZone a zone with more nodes is large, and its calls are forwarded
 * @param homeNodeCount the forwarders per zone
 * @param idleTimeout closes a connection to a large zone that nothing has needed for this long
 */
public record ForwardingSettings(
    int maxDirectNodesPerZone, int homeNodeCount, Duration idleTimeout) {
  public static final ForwardingSettings DEFAULT =
      new ForwardingSettings(ForwardingPolicy.MAX_DIRECT_NODES_PER_ZONE, 2, Duration.ofSeconds(10));
}
