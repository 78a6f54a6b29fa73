package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.metadata.StoredClusterState;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The starts that one process has written. It outlives the process's incarnations, so that a
 * restart does not supersede a process that has replaced this one meanwhile. Thread-safe.
 */
public final class StartHistory {
  /** The addresses of the starts since {@link #incarnation} whose outcome is unknown. */
  private final Set<String> unresolvedAddresses = new HashSet<>();

  /** That of the last acknowledged start, or 0. */
  private long incarnation;

  /** The state that acknowledged it. */
  private @Nullable StoredClusterState startedState;

  synchronized long getIncarnation() {
    return incarnation;
  }

  /** Precedes a write. Returns false if an earlier start at {@code address} is unresolved too. */
  synchronized boolean recordAttempt(String address) {
    return unresolvedAddresses.add(address);
  }

  /** States that no unresolved start at {@code address} was applied. */
  synchronized void recordConflict(String address) {
    unresolvedAddresses.remove(address);
  }

  synchronized void recordStart(StoredClusterState started, String nodeId) {
    startedState = started;
    incarnation = started.state().getNode(nodeId).incarnation();
    unresolvedAddresses.clear();
  }

  /** Returns true if another process has started as {@code node} since this one last did. */
  synchronized boolean isSuperseded(StoredClusterState stored, NodeInfo node) {
    return startedState != null
        && stored.includesState(startedState)
        && node.incarnation() > incarnation
        && !stored.lineage().isAssignedByRebuild(node.incarnation())
        && !unresolvedAddresses.contains(node.address());
  }
}
