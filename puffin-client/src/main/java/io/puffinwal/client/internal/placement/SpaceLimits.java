package io.puffinwal.client.internal.placement;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.message.NodeLoad;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Predicts from one poll which load would fill a node. Its retained records follow its load only
 * one retention period later, so the prediction uses the ratio of the two in its whole zone.
 * Immutable.
 */
final class SpaceLimits {
  /** Above this share of its capacity, a node's retained records count against it. */
  static final int LOW_SPACE_PERCENT = 40;

  /** From this occupancy, a small gain in space is worth a move. */
  static final int FILLING_PERCENT = 78;

  /** A node is full at about 85% to 92%, depending on its size. */
  private static final int NEARLY_FULL_PERCENT = 80;

  private final ClusterState state;
  private final Map<String, NodeLoad> loadByNodeId;
  private final long ownKibPerSecond;

  SpaceLimits(ClusterState state, Map<String, NodeLoad> loadByNodeId, long ownKibPerSecond) {
    this.state = state;
    this.loadByNodeId = loadByNodeId;
    this.ownKibPerSecond = ownKibPerSecond;
  }

  static boolean isNearlyFull(@Nullable NodeLoad load) {
    return load != null && load.livePercent() >= NEARLY_FULL_PERCENT;
  }

  /** Returns true if a node that this client uses is nearly full, or will be at its load. */
  boolean lacksSpace(String nodeId) {
    NodeLoad load = loadByNodeId.get(nodeId);
    return load != null
        && (isNearlyFull(load)
            || load.otherKibPerSecond() + ownKibPerSecond > computeMaxKibPerSecond(nodeId, load));
  }

  /** Returns the load at which the node becomes nearly full. */
  long computeMaxKibPerSecond(String nodeId, NodeLoad load) {
    if (load.livePercent() <= LOW_SPACE_PERCENT) {
      return Long.MAX_VALUE;
    }
    long zoneKibPerSecond = ownKibPerSecond;
    long zoneLivePercent = 0;
    for (Map.Entry<String, NodeLoad> entry : loadByNodeId.entrySet()) {
      if (state.getZoneIndex(entry.getKey()) == state.getZoneIndex(nodeId)) {
        zoneKibPerSecond += entry.getValue().otherKibPerSecond();
        zoneLivePercent += entry.getValue().livePercent();
      }
    }
    return zoneKibPerSecond * NEARLY_FULL_PERCENT / zoneLivePercent;
  }
}
