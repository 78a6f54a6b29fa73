package io.puffinwal.client.internal.cluster;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.runtime.rpc.RequestChannel;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The latest known membership of one partition and the channels to its voters. Callers may retain
 * it. Not thread-safe.
 *
 * <p>A route adopts a new state at its next use, so a state change does not visit the unused routes
 * of all partitions. See journal/lazy-routes.md.
 *
 * @param <C> the type of the channels
 */
public class VoterRoute<C extends RequestChannel> {
  private final int partition;
  private final @Nullable RequestChannel[] channels;
  private final Supplier<ClusterState> latestState;
  private final Function<String, C> channelByNodeId;
  private long stateVersion = -1;
  private Membership membership;

  VoterRoute(
      int partition, Supplier<ClusterState> latestState, Function<String, C> channelByNodeId) {
    this.partition = partition;
    this.latestState = latestState;
    this.channelByNodeId = channelByNodeId;
    membership = latestState.get().getMembership(partition);
    channels = new RequestChannel[membership.members().size()];
    update();
  }

  /** Returns true if the membership or a channel has changed. */
  final boolean update() {
    ClusterState state = latestState.get();
    return state.version() != stateVersion && applyState(state);
  }

  private boolean applyState(ClusterState state) {
    stateVersion = state.version();
    boolean isChanged = !membership.equals(state.getMembership(partition));
    membership = state.getMembership(partition);
    for (int zoneIndex = 0; zoneIndex < channels.length; zoneIndex++) {
      Member member = membership.members().get(zoneIndex);
      RequestChannel channel = member.isVoter() ? channelByNodeId.apply(member.nodeId()) : null;
      isChanged |= !Objects.equals(channel, channels[zoneIndex]);
      channels[zoneIndex] = channel;
    }
    return isChanged;
  }

  public int getPartition() {
    return partition;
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
  @SuppressWarnings("unchecked") // Every element is a result of channelByNodeId.
  public @Nullable C getChannel(int zoneIndex) {
    update();
    return (C) channels[zoneIndex];
  }

  /** Returns the index of the zone whose voter {@code channel} leads to, or -1. */
  @SuppressWarnings("ReferenceEquality") // A channel is identified by its object.
  public int findZoneIndex(RequestChannel channel) {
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
      RequestChannel channel = channels[zoneIndex];
      zoneMask |= channel != null && channel.isResponsive() ? 1 << zoneIndex : 0;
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
    for (RequestChannel channel : channels) {
      if (channel != null && channel.isResponsive()) {
        channel.sendOneWay(message);
      }
    }
  }

  /** Returns the first responsive voter's channel, counting zones from {@code firstZoneIndex}. */
  public @Nullable C findResponsiveChannel(int firstZoneIndex) {
    for (int step = 0; step < getZoneCount(); step++) {
      C channel = getChannel(Math.floorMod(firstZoneIndex + step, getZoneCount()));
      if (channel != null && channel.isResponsive()) {
        return channel;
      }
    }
    return null;
  }
}
