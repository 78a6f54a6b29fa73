package io.puffinwal.client.internal.cluster;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import java.util.function.Supplier;

/** A route with the direct channels of one traffic class. Not thread-safe. */
public final class Route extends VoterRoute<NodeChannel> {
  private final TrafficClass trafficClass;

  Route(
      int partition, TrafficClass trafficClass, Supplier<ClusterState> latestState, NodePool pool) {
    super(partition, latestState, nodeId -> pool.getChannel(nodeId, trafficClass));
    this.trafficClass = trafficClass;
  }

  public TrafficClass getTrafficClass() {
    return trafficClass;
  }

  /** See {@link NodeChannel#markNeeded}. */
  public void markNeeded() {
    for (int zoneIndex = 0; zoneIndex < getZoneCount(); zoneIndex++) {
      NodeChannel channel = getChannel(zoneIndex);
      if (channel != null) {
        channel.markNeeded();
      }
    }
  }

  /** Returns true if no quorum has completed its handshakes, but one still may. */
  public boolean isAwaitingHandshakes() {
    int connectingZones = getConnectingZones();
    return !isQuorum(getResponsiveZones() & ~connectingZones)
        && isQuorum(getResponsiveZones() | connectingZones);
  }

  /** Returns a mask of the zones whose voter's channel {@link NodeChannel#isConnecting}. */
  public int getConnectingZones() {
    int zoneMask = 0;
    for (int zoneIndex = 0; zoneIndex < getZoneCount(); zoneIndex++) {
      NodeChannel channel = getChannel(zoneIndex);
      zoneMask |= channel != null && channel.isConnecting() ? 1 << zoneIndex : 0;
    }
    return zoneMask;
  }

  /** Returns a mask of the zones whose voter's channel has not failed, even if it is silent. */
  public int getConnectedZones() {
    return selectConnectedZones(/* requiresSpace= */ false);
  }

  /** Returns a mask of the connected zones whose send queues have space. */
  public int getWritableZones() {
    return selectConnectedZones(/* requiresSpace= */ true);
  }

  /** Returns true if long send queues, and not just missing voters, prevent a quorum. */
  public boolean isCongested() {
    int writableZones = getWritableZones();
    return !isQuorum(writableZones) && writableZones != getConnectedZones();
  }

  /** Returns true if the channel's send queue is at most a quarter full. */
  public static boolean hasQueueSpace(NodeChannel channel) {
    return channel.getQueuedBytes() <= channel.getQueueLimitBytes() / 4;
  }

  private int selectConnectedZones(boolean requiresSpace) {
    int zoneMask = 0;
    for (int zoneIndex = 0; zoneIndex < getZoneCount(); zoneIndex++) {
      NodeChannel channel = getChannel(zoneIndex);
      if (channel != null
          && channel.getLastFailure() == null
          && (!requiresSpace || hasQueueSpace(channel))) {
        zoneMask |= 1 << zoneIndex;
      }
    }
    return zoneMask;
  }
}
