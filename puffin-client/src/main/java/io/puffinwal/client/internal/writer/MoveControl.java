package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.append.MoveCause;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.VoterRoute;
import io.puffinwal.client.internal.placement.Placement;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.runtime.rpc.CallChannel;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.HashSet;
import java.util.Set;

/** Chooses the destinations of one event loop's moves, and limits its rolls. Not thread-safe. */
final class MoveControl {
  /** Optional rolls must not grow the entry of a log that is never truncated without bound. */
  private static final int MAX_SEGMENTS_FOR_MOVE = 1024;

  /** A log's appends wait during its move, so it must not queue behind many others. */
  private static final int MAX_CONCURRENT_MOVE_COUNT = 128;

  /** The limit if the logs' appends would otherwise wait for a slow or unreachable quorum. */
  private static final int MAX_URGENT_MOVE_COUNT = 1024;

  private final ClusterView cluster;
  private final Placement placement;
  private final Set<Scope> rollingScopes = new HashSet<>();

  /** Every stalled log asks in every tick, and a search without a result visits many partitions. */
  private long failedSearchTick = -1;

  MoveControl(ClusterView cluster, Placement placement) {
    this.cluster = cluster;
    this.placement = placement;
  }

  /**
   * Returns the partition that a log in {@code partition} should be in, which may be the same. A
   * log leaves an unreachable quorum also if the placement has not moved yet, or never does.
   */
  int chooseDestination(QuorumLogId metadataLogId, int partition, MoveCause cause) {
    int destination = placement.chooseDestination(partition);
    if (destination != partition
        || cause != MoveCause.UNREACHABLE_QUORUM
        || failedSearchTick == cluster.getTick()) {
      return destination;
    }
    int fallback = placement.choosePartition(metadataLogId);
    if (cluster.getAppendRoute(fallback).hasResponsiveQuorum()) {
      return fallback;
    }
    failedSearchTick = cluster.getTick();
    return partition;
  }

  /** Returns true if a log whose entry lists {@code segmentCount} segments may start a roll. */
  boolean permitsRoll(MoveCause cause, int segmentCount) {
    int maxMoveCount =
        cause == MoveCause.PLACEMENT ? MAX_CONCURRENT_MOVE_COUNT : MAX_URGENT_MOVE_COUNT;
    return rollingScopes.size() < maxMoveCount
        && (cause == MoveCause.UNREACHABLE_QUORUM || segmentCount < MAX_SEGMENTS_FOR_MOVE);
  }

  /**
   * Returns true if the metadata log has a quorum for a roll from {@code partition}. A slow voter
   * is often unresponsive for a moment, and counts if the log's appends wait for it anyway.
   */
  boolean canCommitEntry(QuorumLogId metadataLogId, int partition, MoveCause cause) {
    VoterRoute<CallChannel> metadataRoute = cluster.getCallRoute(metadataLogId.partition());
    int zones = metadataRoute.getResponsiveZones();
    if (cause == MoveCause.SLOW_QUORUM) {
      Route appendRoute = cluster.getAppendRoute(partition);
      for (int zoneIndex = 0; zoneIndex < appendRoute.getZoneCount(); zoneIndex++) {
        NodeChannel appendChannel = appendRoute.getChannel(zoneIndex);
        CallChannel callChannel = metadataRoute.getChannel(zoneIndex);
        if (appendChannel != null
            && callChannel != null
            && appendChannel.isConnected()
            && appendChannel.getNodeId().equals(callChannel.getNodeId())) {
          zones |= 1 << zoneIndex;
        }
      }
    }
    return metadataRoute.isQuorum(zones);
  }

  /** Counts the roll of the writer that owns {@code scope} against the limit. */
  void addRoll(Scope scope) {
    rollingScopes.add(scope);
  }

  void removeRoll(Scope scope) {
    rollingScopes.remove(scope);
  }
}
