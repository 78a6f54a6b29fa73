package io.puffinwal.protocol.cluster;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Everything that the metadata store holds about the cluster, as one immutable value that changes
 * by compare-and-set. Every node that a partition names is in {@code nodes}.
 *
 * @param version raised by every change
 * @param tombstoneGeneration a logical clock that bounds the lifetime of tombstones; see {@link
 *     TombstoneGenerations}
 * @param controllerNodeId the node that decides placement, or empty
 * @param featureLevel see {@link Release}
 * @param formerAddresses written and read only by release 0.3.1, whose checksum of a state covers
 *     them. They are passed on unchanged until the feature level is raised
 * @param isRestored R13: whether a restore has started in this cluster. It never becomes false
 *     again, and is false below feature level 6
 * @param historyNumber R26: raised whenever records may have been lost, and 0 below feature level 7
 */
@RecordBuilder
public record ClusterState(
    UUID clusterId,
    long version,
    long tombstoneGeneration,
    String controllerNodeId,
    List<String> zones,
    SortedMap<String, NodeInfo> nodes,
    List<Membership> partitions,
    ConsumerRegistry consumers,
    int featureLevel,
    List<String> formerAddresses,
    boolean isRestored,
    long historyNumber)
    implements ClusterStateBuilder.With {
  public ClusterState {
    zones = List.copyOf(zones);
    nodes = Collections.unmodifiableSortedMap(new TreeMap<>(nodes));
    partitions = List.copyOf(partitions);
    formerAddresses = List.copyOf(formerAddresses);
  }

  /** Creates a state without consumers, at the highest feature level. */
  public ClusterState(
      UUID clusterId,
      long version,
      long tombstoneGeneration,
      String controllerNodeId,
      List<String> zones,
      SortedMap<String, NodeInfo> nodes,
      List<Membership> partitions) {
    this(
        clusterId,
        version,
        tombstoneGeneration,
        controllerNodeId,
        zones,
        nodes,
        partitions,
        ConsumerRegistry.EMPTY,
        Release.CURRENT.maxFeatureLevel(),
        List.of(),
        /* isRestored= */ false,
        /* historyNumber= */ 0);
  }

  /** Returns the node, which must be registered. */
  public NodeInfo getNode(String nodeId) {
    NodeInfo node = nodes.get(nodeId);
    if (node == null) {
      throw new IllegalArgumentException("Node is not registered: nodeId=" + nodeId);
    }
    return node;
  }

  public int getZoneIndex(String nodeId) {
    return zones.indexOf(getNode(nodeId).zone());
  }

  /** Applies {@link Membership#requireAnswer} to every partition, from feature level 6 on. */
  public ClusterState requireAnswers(String nodeId) {
    if (featureLevel < Release.RELEASE_040_FEATURE_LEVEL) {
      return this;
    }
    int zoneIndex = getZoneIndex(nodeId);
    return withPartitions(
        partitions.stream()
            .map(membership -> membership.requireAnswer(zoneIndex, nodeId))
            .toList());
  }

  /**
   * R22: returns false only if no operator has given up a disk, so that no acknowledged write can
   * be lost. It also returns true once a node has been added.
   */
  public boolean mayHaveGivenUpDisk() {
    return historyNumber > 0
        || nodes.values().stream().anyMatch(node -> node.minDiskIncarnation() > 0);
  }

  public Membership getMembership(int partition) {
    return partitions.get(partition);
  }

  public QuorumLogId getMetadataLogId(LogName name) {
    return QuorumLogId.ofMetadataLog(name, partitions.size());
  }

  public ClusterState withController(String nodeId) {
    return withControllerNodeId(nodeId);
  }

  /**
   * R26: raises the history number, from feature level 7 on. It exceeds the version, so a rebuilt
   * state, whose version exceeds all earlier ones, never reuses a number.
   */
  public ClusterState startHistory() {
    return hasHistoryNumbers() ? withHistoryNumber(Math.max(version, historyNumber) + 1) : this;
  }

  /** R26: if false, clients infer a loss from given-up disks, epochs and sequences alone. */
  public boolean hasHistoryNumbers() {
    return featureLevel >= Release.RELEASE_041_FEATURE_LEVEL;
  }

  /**
   * Returns an equal state that has the instances of {@code previous} wherever a membership, or the
   * list of all, is unchanged. An event loop then finds the changes by comparing references.
   */
  public ClusterState shareUnchangedMemberships(ClusterState previous) {
    if (partitions.size() != previous.partitions.size()) {
      return this;
    }
    List<Membership> shared = new ArrayList<>(partitions);
    boolean isChanged = false;
    for (int partition = 0; partition < shared.size(); partition++) {
      if (shared.get(partition).equals(previous.getMembership(partition))) {
        shared.set(partition, previous.getMembership(partition));
      } else {
        isChanged = true;
      }
    }
    return withPartitions(isChanged ? shared : previous.partitions);
  }

  /**
   * Returns the partitions whose membership differs in {@code previous}. After {@link
   * #shareUnchangedMemberships}, that takes constant time if there is none.
   */
  public BitSet findChangedPartitions(ClusterState previous) {
    BitSet changed = new BitSet();
    if (!partitions.equals(previous.partitions)) {
      for (int partition = 0; partition < partitions.size(); partition++) {
        changed.set(partition, !getMembership(partition).equals(previous.getMembership(partition)));
      }
    }
    return changed;
  }

  /** Adds or replaces {@code node}. */
  public ClusterState withNode(NodeInfo node) {
    SortedMap<String, NodeInfo> newNodes = new TreeMap<>(nodes);
    newNodes.put(node.id(), node);
    return withNodes(newNodes);
  }
}
