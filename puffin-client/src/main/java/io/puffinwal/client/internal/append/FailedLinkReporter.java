package io.puffinwal.client.internal.append;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.DeclareLoad;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells the other voters of open segments which voters this client cannot reach, so that health
 * fails however rarely it appends. Declares nothing unless a connection has failed. Not
 * thread-safe.
 */
final class FailedLinkReporter implements Watcher {
  private static final long INTERVAL_TICKS = Duration.ofSeconds(1).dividedBy(NodeChannel.TICK);

  private final ClusterView cluster;
  private final Collection<AppendStream> streams;

  // The number of suspended writers (R29) that need each partition.
  private final Map<Integer, Integer> suspendedCountBySegmentPartition = new TreeMap<>();
  private final Map<Integer, Integer> suspendedCountByMetadataPartition = new TreeMap<>();

  /** The control channels of the voters that the last report covered. */
  private Set<NodeChannel> checkedChannels = Set.of();

  /** {@code streams} is a view of the scheduler's streams. */
  FailedLinkReporter(ClusterView cluster, Collection<AppendStream> streams) {
    this.cluster = cluster;
    this.streams = streams;
  }

  /** See {@link AppendScheduler#registerSuspendedWriter}. */
  Runnable registerSuspendedWriter(int segmentPartition, int metadataPartition) {
    addCount(suspendedCountBySegmentPartition, segmentPartition, 1);
    addCount(suspendedCountByMetadataPartition, metadataPartition, 1);
    return () -> {
      addCount(suspendedCountBySegmentPartition, segmentPartition, -1);
      addCount(suspendedCountByMetadataPartition, metadataPartition, -1);
    };
  }

  private static void addCount(Map<Integer, Integer> counts, int partition, int change) {
    if (counts.merge(partition, change, Integer::sum) == 0) {
      counts.remove(partition);
    }
  }

  @Override
  public void handleTick() {
    if (cluster.getTick() % INTERVAL_TICKS != 0) {
      return;
    }
    Report report = new Report();
    for (AppendStream stream : streams) {
      if (!stream.getSlots().isEmpty()) {
        retainConnections(stream.getRoute());
        report.collectLinks(stream.getRoute(), /* addsReceivers= */ true);
      }
    }
    for (int partition : suspendedCountBySegmentPartition.keySet()) {
      retainConnections(cluster.getAppendRoute(partition));
      report.collectLinks(cluster.getAppendRoute(partition), /* addsReceivers= */ true);
    }
    for (int partition : suspendedCountByMetadataPartition.keySet()) {
      // Each receiver would cost an append connection that no append needs.
      report.collectLinks(cluster.getAppendRoute(partition), report.receivers.isEmpty());
    }
    checkedChannels = report.controlChannels;
    // On an append connection, this does not replace the load declared on the control connection.
    DeclareLoad declaration = new DeclareLoad(0, 0, List.copyOf(report.nodeIds));
    report.receivers.forEach(channel -> channel.send(0, declaration));
  }

  /** An idle log's next append must need no handshake, and a failed link must stay known. */
  private void retainConnections(Route route) {
    route.markNeeded();
    cluster.getControlRoute(route.getPartition()).markNeeded();
  }

  private final class Report {
    final Set<String> nodeIds = new LinkedHashSet<>();
    final Set<NodeChannel> receivers = new LinkedHashSet<>();
    final Set<NodeChannel> controlChannels = new HashSet<>();

    void collectLinks(Route route, boolean addsReceivers) {
      // A writer that has not appended yet has used only its control connections.
      Route controlRoute = cluster.getControlRoute(route.getPartition());
      int connectedZones = route.getConnectedZones() & controlRoute.getConnectedZones();
      int failedZones = route.getMembership().selectZones(Member::isVoter) & ~connectedZones;
      for (int zoneIndex = 0; zoneIndex < route.getZoneCount(); zoneIndex++) {
        NodeChannel channel = route.getChannel(zoneIndex);
        if (channel == null) {
          continue;
        }
        connectNewVoter(channel, requireNonNull(controlRoute.getChannel(zoneIndex)));
        if ((failedZones >> zoneIndex & 1) != 0) {
          nodeIds.add(channel.getNodeId());
        } else if (failedZones != 0 && addsReceivers) {
          receivers.add(channel);
        }
      }
    }

    /**
     * An unused channel never fails. It connects only once, because a node at its connection limit
     * evicts unused connections.
     */
    private void connectNewVoter(NodeChannel appendChannel, NodeChannel controlChannel) {
      if (controlChannels.add(controlChannel)
          && !checkedChannels.contains(controlChannel)
          && !appendChannel.isConnected()) {
        controlChannel.connect();
      }
    }
  }
}
