package io.puffinwal.server.session;

/**
 * The part of a process's budget that all incoming connections share.
 *
 * @param maxConnectionCount connections, including those that have not sent their hello
 * @param bufferBytes running reads, unsent responses and partly received requests
 * @param maxRequestCount queued reads and subscriptions
 * @param maxReplicaCount the limit that {@code ReplicaLimit} enforces
 */
public record SessionLimits(
    int maxConnectionCount, long bufferBytes, long maxRequestCount, long maxReplicaCount) {
  /** For nodes that share a process: the warm-up, simulations and tests. */
  public static final SessionLimits EMBEDDED =
      new SessionLimits(4096, 64 << 20, 1 << 20, Long.MAX_VALUE);
}
