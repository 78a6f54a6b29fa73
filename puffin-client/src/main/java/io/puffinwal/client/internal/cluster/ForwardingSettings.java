package io.puffinwal.client.internal.cluster;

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
  /**
   * Forwarding triples a mass takeover's messages on the nodes, so it starts only where a client
   * would exceed about a hundred connections (journal/forwarding.md).
   */
  public static final ForwardingSettings DEFAULT =
      new ForwardingSettings(16, 2, Duration.ofSeconds(10));
}
