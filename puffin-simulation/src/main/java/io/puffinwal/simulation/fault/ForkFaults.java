package io.puffinwal.simulation.fault;

import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.metadata.MetadataStore.VersionedValue;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.RandomSource;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Creates forks in which each history has joins of its own. They need only crashes and restores of
 * the metadata store, so they must lose neither a record nor a cursor.
 */
final class ForkFaults {
  private final SimulatedCluster cluster;
  private final RandomSource random;
  private final FaultTimer timer;

  /** The store's content after its last write, while {@link #undoNextJoin} waits for a join. */
  private @Nullable Map<String, VersionedValue> valuesBeforeJoin;

  ForkFaults(SimulatedCluster cluster, RandomSource random, FaultTimer timer) {
    this.cluster = cluster;
    this.random = random;
    this.timer = timer;
    cluster
        .getMetadata()
        .addWriteObserver(
            (key, _) -> {
              if (valuesBeforeJoin != null && key.equals(StoredClusterState.KEY)) {
                timer.scheduleEnd(0, this::undoWriteIfJoin, false);
              }
            });
  }

  /** See {@link Fault#FORKED_METADATA}. */
  void joinInTwoHistories() {
    Membership membership = random.pickElement(cluster.getState().partitions());
    List<SimulatedNode> firstNodes =
        cluster.listNodes().stream().filter(node -> membership.namesNode(node.getId())).toList();
    List<SimulatedNode> secondNodes =
        cluster.listNodes().stream().filter(node -> !firstNodes.contains(node)).toList();
    long firstHistoryNanos = random.drawNanos(100, 1000);
    crashNodes(secondNodes, firstHistoryNanos + 1);
    Map<String, VersionedValue> backup = cluster.getMetadata().copyValues();
    crashNodes(List.of(random.pickElement(firstNodes)), 1);
    timer.scheduleEnd(
        firstHistoryNanos,
        () -> {
          crashNodes(firstNodes, random.drawNanos(200, 2000));
          cluster.restoreMetadata(backup);
        },
        false);
  }

  /** Restarts {@code node} to cause a join. See {@link Fault#UNDONE_JOIN}. */
  void undoNextJoin(SimulatedNode node) {
    valuesBeforeJoin = cluster.getMetadata().copyValues();
    timer.scheduleEnd(random.drawNanos(1000, 3000), () -> valuesBeforeJoin = null, true);
    crashNodes(List.of(node), 1);
  }

  private void undoWriteIfJoin() {
    Map<String, VersionedValue> backup = valuesBeforeJoin;
    if (backup == null) {
      return;
    }
    Map<String, VersionedValue> values = cluster.getMetadata().copyValues();
    if (sumLatestMemberIds(values) <= sumLatestMemberIds(backup)) {
      valuesBeforeJoin = values;
      return;
    }
    valuesBeforeJoin = null;
    SimulatedNode reader = random.pickElement(cluster.listNodes());
    boolean isRead = random.nextBoolean();
    long readNanos = isRead ? random.drawNanos(1, 30) : 0;
    long secondHistoryNanos = random.drawNanos(200, 2000);
    crashNodes(
        cluster.listNodes().stream().filter(node -> !node.equals(reader)).toList(), readNanos + 1);
    timer.scheduleEnd(
        readNanos,
        () -> {
          crashNodes(List.of(reader), isRead ? secondHistoryNanos : 1);
          cluster.restoreMetadata(backup);
        },
        false);
    if (!isRead) {
      timer.scheduleEnd(secondHistoryNanos, () -> cluster.restoreMetadata(values), false);
    }
  }

  private static long sumLatestMemberIds(Map<String, VersionedValue> values) {
    VersionedValue value = values.get(StoredClusterState.KEY);
    return value == null
        ? 0
        : StoredClusterState.decode(value).state().partitions().stream()
            .mapToLong(StoredClusterState::getLatestMemberId)
            .sum();
  }

  private void crashNodes(List<SimulatedNode> nodes, long downNanos) {
    for (SimulatedNode node : nodes) {
      node.crash();
      timer.scheduleEnd(downNanos, node::start, true);
    }
  }
}
