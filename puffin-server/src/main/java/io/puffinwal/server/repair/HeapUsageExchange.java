package io.puffinwal.server.repair;

import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.HeapUsage;
import io.puffinwal.protocol.message.HeapUsage.Level;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.PeerHeapUsage;
import io.puffinwal.server.session.Dispatcher;
import java.util.Set;

/** Sends and receives {@link HeapUsage}. A node with free heap sends nothing. Not thread-safe. */
final class HeapUsageExchange {
  private final NodeContext context;
  private final PeerHeapUsage peerUsage;
  private Level announcedLevel = Level.LOW;

  HeapUsageExchange(NodeContext context) {
    this.context = context;
    peerUsage = context.table().getAdmissionPolicy().getPeerUsage();
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(
        MessageType.HEAP_USAGE,
        HeapUsage.class,
        (_, _, usage) -> {
          if (context.cluster().getState().nodes().containsKey(usage.nodeId())) {
            peerUsage.recordUsage(usage);
          }
        });
  }

  /** Announces this node's level to {@code peerIds}, and expires old announcements. */
  void startRound(Set<String> peerIds) {
    peerUsage.advanceRound();
    Level level = context.table().getLimit().getLevel();
    if ((level != Level.LOW || announcedLevel != Level.LOW)
        && context.cluster().getState().featureLevel() >= Release.RELEASE_040_FEATURE_LEVEL) {
      announcedLevel = level;
      var usage = new HeapUsage(context.table().getNodeId(), level);
      peerIds.forEach(id -> context.peers().getChannel(id, TrafficClass.CONTROL).sendOneWay(usage));
    }
  }
}
