package io.puffinwal.server.controller;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the changes of the cluster state on the controller's node. */
final class ChangeLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeLog.class);

  private ChangeLog() {}

  static void logChanges(
      EventLoop loop, ClusterState previous, ClusterState state, FailureDetector detector) {
    for (NodeInfo node : state.nodes().values()) {
      NodeInfo previousNode = previous.nodes().get(node.id());
      if (previousNode != null && previousNode.condition() != node.condition()) {
        LOGGER.info(
            "Node {} is {}: {}", node.id(), node.condition(), detector.describeCondition(node));
      }
    }
    if (!state.partitions().equals(previous.partitions())) {
      loop.offloadControlTask(
          () -> describePartitionChanges(previous, state), lines -> lines.forEach(LOGGER::info));
    }
  }

  private static List<String> describePartitionChanges(ClusterState previous, ClusterState state) {
    List<String> lines = new ArrayList<>();
    boolean needsBarrier = needsBarrier(state);
    if (needsBarrier != needsBarrier(previous)) {
      lines.add(
          needsBarrier
              ? "A node that restarts now may have to wait for a removed voter"
              : "No partition with a quorum depends on a removed voter any more");
    }
    Map<String, Integer> moveCountBySourceId = new TreeMap<>();
    for (int partition = 0; partition < state.partitions().size(); partition++) {
      for (int zoneIndex = 0; zoneIndex < state.zones().size(); zoneIndex++) {
        String sourceId = previous.getMembership(partition).members().get(zoneIndex).targetNodeId();
        if (!sourceId.equals(
            state.getMembership(partition).members().get(zoneIndex).targetNodeId())) {
          moveCountBySourceId.merge(sourceId, 1, Integer::sum);
        }
      }
    }
    if (!moveCountBySourceId.isEmpty()) {
      lines.add("Moving partitions away from nodes: " + moveCountBySourceId);
    }
    return lines;
  }

  private static boolean needsBarrier(ClusterState state) {
    return state.partitions().stream().anyMatch(Membership::needsBarrier);
  }
}
