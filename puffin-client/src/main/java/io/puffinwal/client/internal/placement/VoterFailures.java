package io.puffinwal.client.internal.placement;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tracks the voters that are silent, missing, down, full or draining, and the zones whose voters
 * are expected to return. Every {@code int} named after zones is a mask. Not thread-safe.
 */
final class VoterFailures {
  /** A shorter silence is a stall. Each tick without a quorum counts twice. */
  private static final int SUSTAINED_TICKS = 12;

  /** The nodes of a zone return seconds apart, and a restarted voter rejoins within seconds. */
  private static final int RETURN_TICKS = 20 * SharePlacement.TICKS_PER_SECOND;

  private final ClusterView cluster;
  private final Map<Integer, int[]> failedTicksByPartition = new HashMap<>();
  private final long[] returnEndTickByZone = new long[Limits.MAX_ZONE_COUNT];
  private long restartEndTick;
  private boolean wasVoterRestarting;

  VoterFailures(ClusterView cluster) {
    this.cluster = cluster;
  }

  void handleTick(List<Integer> partitions) {
    failedTicksByPartition.keySet().retainAll(partitions);
    boolean isVoterRestarting = false;
    for (int partition : partitions) {
      List<Member> members = cluster.getState().getMembership(partition).members();
      int[] failedTicks =
          failedTicksByPartition.computeIfAbsent(partition, key -> new int[members.size()]);
      int failedZones = findFailedZones(partition, /* acceptsHandshakes= */ true);
      boolean hasQuorum = !cluster.getAppendRoute(partition).intersectsEveryQuorum(failedZones);
      for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
        Member member = members.get(zoneIndex);
        int addedTicks = !isWorking(member.nodeId()) ? SUSTAINED_TICKS : hasQuorum ? 1 : 2;
        failedTicks[zoneIndex] =
            (failedZones >> zoneIndex & 1) == 0
                ? 0
                : Math.min(SUSTAINED_TICKS, failedTicks[zoneIndex] + addedTicks);
        isVoterRestarting |= member.state() == Member.State.RESTARTED;
        if (member.state() == Member.State.RESTARTED && !wasVoterRestarting) {
          expectReturn(zoneIndex);
          restartEndTick = cluster.getTick() + RETURN_TICKS;
        }
      }
    }
    wasVoterRestarting = isVoterRestarting;
  }

  /** Records that no node of the zone is available, or that its voter restarts. */
  void expectReturn(int zoneIndex) {
    returnEndTickByZone[zoneIndex] = cluster.getTick() + RETURN_TICKS;
  }

  /** Returns the zones in which a move would crowd the first node to return. */
  int findReturningZones() {
    int zones = 0;
    for (int zoneIndex = 0; zoneIndex < returnEndTickByZone.length; zoneIndex++) {
      zones |= cluster.getTick() < returnEndTickByZone[zoneIndex] ? 1 << zoneIndex : 0;
    }
    return zones;
  }

  /** A restart delays the other voters for a moment, by its barriers and joins. */
  boolean hasRecentRestart() {
    return cluster.getTick() < restartEndTick;
  }

  /** Returns the zones that have failed for longer than a stall, in a partition in use. */
  int findSustainedZones(int partition) {
    int[] failedTicks = failedTicksByPartition.getOrDefault(partition, new int[0]);
    int zones = 0;
    for (int zoneIndex = 0; zoneIndex < failedTicks.length; zoneIndex++) {
      zones |= failedTicks[zoneIndex] == SUSTAINED_TICKS ? 1 << zoneIndex : 0;
    }
    return zones;
  }

  boolean isUsable(int partition, boolean acceptsHandshakes) {
    return !cluster
        .getAppendRoute(partition)
        .intersectsEveryQuorum(findFailedZones(partition, acceptsHandshakes));
  }

  /**
   * Returns the zones whose voter has failed.
   *
   * @param acceptsHandshakes true to exempt overdue handshakes, which a starting process often has
   */
  int findFailedZones(int partition, boolean acceptsHandshakes) {
    Route appendRoute = cluster.getAppendRoute(partition);
    int workingZones =
        selectResponsiveZones(appendRoute, acceptsHandshakes)
            & selectResponsiveZones(cluster.getControlRoute(partition), acceptsHandshakes);
    List<Member> members = appendRoute.getMembership().members();
    for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
      workingZones &= isWorking(members.get(zoneIndex).nodeId()) ? -1 : ~(1 << zoneIndex);
    }
    return ((1 << members.size()) - 1) & ~workingZones;
  }

  boolean isWorking(String nodeId) {
    NodeInfo node = cluster.getState().nodes().get(nodeId);
    return node != null
        && (node.condition() == NodeInfo.Condition.HEALTHY
            || node.condition() == NodeInfo.Condition.SLOW)
        && node.mode() == NodeInfo.Mode.ACTIVE;
  }

  private static int selectResponsiveZones(Route route, boolean acceptsHandshakes) {
    return route.getResponsiveZones() | (acceptsHandshakes ? route.getConnectingZones() : 0);
  }
}
