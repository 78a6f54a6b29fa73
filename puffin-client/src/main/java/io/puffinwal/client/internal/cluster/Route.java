package io.puffinwal.client.internal.cluster;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The latest known membership of one partition and the channels to its voters, for one traffic
 * class. Callers may retain it. Not thread-safe.
 *
 * <p>A route adopts a new state at its next use, so a state change does not visit the unused routes
 * of all partitions. See journal/lazy-routes.md.
 */
public final class Route {
  private final int partition;
  private final TrafficClass trafficClass;
  private final @Nullable NodeChannel[] channels;
  private final Supplier<ClusterState> latestState;
  private final NodePool pool;
  private long stateVersion = -1;
  private Membership membership;

  Route(
      int partition, TrafficClass trafficClass, Supplier<ClusterState> latestState, NodePool pool) {
    this.partition = partition;
    this.trafficClass = trafficClass;
    this.latestState = latestState;
    this.pool = pool;
    membership = latestState.get().getMembership(partition);
    channels = new NodeChannel[membership.members().size()];
    update();
  }

  /** Returns true if the membership or a channel has changed. */
  boolean update() {
    ClusterState state = latestState.get();
    return state.version() != stateVersion && applyState(state);
  }

  private boolean applyState(ClusterState state) {
    stateVersion = state.version();
    boolean isChanged = !membership.equals(state.getMembership(partition));
    membership = state.getMembership(partition);
    for (int zoneIndex = 0; zoneIndex < channels.length; zoneIndex++) {
      Member member = membership.members().get(zoneIndex);
      NodeChannel channel =
          member.isVoter() ? pool.getChannel(member.nodeId(), trafficClass) : null;
      isChanged |= !Objects.equals(channel, channels[zoneIndex]);
      channels[zoneIndex] = channel;
    }
    return isChanged;
  }

  public int getPartition() {
    return partition;
  }

  public TrafficClass getTrafficClass() {
    return trafficClass;
  }

  public Membership getMembership() {
    update();
    return membership;
  }

  public int getZoneCount() {
    return channels.length;
  }

  public int getQuorumSize() {
    return membership.getQuorumSize();
  }

  /** Returns the channel to the zone's voter, or null if the zone is vacant. */
  public @Nullable NodeChannel getChannel(int zoneIndex) {
    update();
    return channels[zoneIndex];
  }

  /** Returns the index of the zone whose voter {@code channel} leads to, or -1. */
  public int findZoneIndex(NodeChannel channel) {
    update();
    for (int zoneIndex = 0; zoneIndex < channels.length; zoneIndex++) {
      if (channels[zoneIndex] == channel) {
        return zoneIndex;
      }
    }
    return -1;
  }

  /** Returns a mask with one bit for each zone that has a responsive voter. */
  public int getResponsiveZones() {
    update();
    int zoneMask = 0;
    for (int zoneIndex = 0; zoneIndex < channels.length; zoneIndex++) {
      NodeChannel channel = channels[zoneIndex];
      zoneMask |= channel != null && channel.isResponsive() ? 1 << zoneIndex : 0;
    }
    return zoneMask;
  }

  /** Returns a mask of the zones whose voter's channel {@link NodeChannel#isConnecting}. */
  public int getConnectingZones() {
    update();
    int zoneMask = 0;
    for (int zoneIndex = 0; zoneIndex < channels.length; zoneIndex++) {
      NodeChannel channel = channels[zoneIndex];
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
    update();
    int zoneMask = 0;
    for (int zoneIndex = 0; zoneIndex < channels.length; zoneIndex++) {
      NodeChannel channel = channels[zoneIndex];
      if (channel != null
          && channel.getLastFailure() == null
          && (!requiresSpace || hasQueueSpace(channel))) {
        zoneMask |= 1 << zoneIndex;
      }
    }
    return zoneMask;
  }

  public boolean hasResponsiveQuorum() {
    return isQuorum(getResponsiveZones());
  }

  public boolean isQuorum(int zoneMask) {
    return Integer.bitCount(zoneMask) >= getQuorumSize();
  }

  /** Returns true if every quorum includes one of the zones in {@code zoneMask}. */
  public boolean intersectsEveryQuorum(int zoneMask) {
    return channels.length - Integer.bitCount(zoneMask) < getQuorumSize();
  }

  /** Sends a message that has no response to every responsive voter. */
  public void broadcast(Message message) {
    update();
    for (NodeChannel channel : channels) {
      if (channel != null && channel.isResponsive()) {
        channel.send(0, message);
      }
    }
  }

  /** Returns the first responsive voter's channel, counting zones from {@code firstZoneIndex}. */
  public @Nullable NodeChannel findResponsiveChannel(int firstZoneIndex) {
    for (int step = 0; step < getZoneCount(); step++) {
      NodeChannel channel = getChannel(Math.floorMod(firstZoneIndex + step, getZoneCount()));
      if (channel != null && channel.isResponsive()) {
        return channel;
      }
    }
    return null;
  }
}
