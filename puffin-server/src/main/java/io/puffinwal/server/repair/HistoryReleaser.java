package io.puffinwal.server.repair;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.CheckRanges;
import io.puffinwal.protocol.message.CheckRangesResponse;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.DeletedLogTable;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaRules;
import io.puffinwal.server.session.Session;
import io.puffinwal.storage.StoreStatistics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Frees a partition's records on a former member once every zone's voter holds all of its own. The
 * voter of this zone joined after this node left, so its logs include every record committed here.
 *
 * <p>Records that this node lacks do not delay the release. It could not supply them, and if a
 * faulty writer announced them without sending them, no node ever will.
 *
 * <p>Until the release, a node that is short of space drops the records that an incomplete voter
 * has trimmed. That voter may be full, and this node the only one that can take its partitions.
 * While another zone is vacant, no release is possible, so every node drops the records that its
 * successor has trimmed.
 *
 * <p>A release covers only the disk that the node had at that time. A node therefore asks the
 * voters again before it removes replicas, and becomes a former member again if they lack its
 * records.
 */
final class HistoryReleaser {

  /**
   * Confirmed partitions wait this long for others, because each new state goes to every client.
   */
  private static final Duration RELEASE_BATCH_DELAY = Duration.ofMillis(500);

  private final NodeContext context;
  private final String nodeId;
  private final Set<Partition> checkedPartitions = new HashSet<>();

  /** For each partition index, the generation in which all its voters held this node's records. */
  private Map<Integer, Long> confirmedGenerations = new TreeMap<>();

  HistoryReleaser(NodeContext context) {
    this.context = context;
    nodeId = context.table().getNodeId();
  }

  void scanPartition(Partition partition) {
    Membership membership = partition.getMembership();
    if (!membership.involvesNode(nodeId)) {
      if (partition.getReplicasAfter(null).isEmpty()) {
        removeReplicas(partition);
      } else if (membership.countVoters() >= membership.getQuorumSize()
          && checkedPartitions.add(partition)) {
        checkVoter(partition, membership, 0);
      }
    } else if (membership.formerNodeIds().contains(nodeId) && checkedPartitions.add(partition)) {
      Member ownZoneMember = membership.members().get(context.table().getZoneIndex());
      if (membership.countVoters() == membership.members().size()) {
        checkVoter(partition, membership, 0);
      } else if (ownZoneMember.isVoter()) {
        trimNextPage(partition, membership, ownZoneMember, new StoredRangeCursor(partition));
      } else {
        checkedPartitions.remove(partition);
      }
    }
  }

  /** Answers a former member, on a voter. */
  void handleCheckRanges(Session session, long requestId, CheckRanges request) {
    Partition partition = context.table().getPartition(request.partition());
    CheckRangesResponse response =
        new CheckRangesResponse(
            partition.isVoter() ? Result.OK : Result.NOT_VOTER,
            partition.getMemberId(),
            partition.getMissingRecordCount() == 0,
            request.ranges().stream().noneMatch(this::hasMissingRecord),
            request.ranges().stream()
                .map(this::findTrimmedPart)
                .filter(range -> range.startIndex() < range.endIndex())
                .toList());
    context.durability().runWhenDurable(() -> session.respond(requestId, response));
  }

  private boolean hasMissingRecord(CheckRanges.Range range) {
    Replica replica = context.table().findReplica(range.id());
    return replica != null && replica.hasMissingRecord(range.startIndex(), range.endIndex());
  }

  /** A stored range can end inside a batch, so the result ends where this voter's trim does. */
  private CheckRanges.Range findTrimmedPart(CheckRanges.Range range) {
    Replica replica = context.table().findReplica(range.id());
    if (replica != null && replica.getState().isDeleted()) {
      return new CheckRanges.Range(range.id(), range.startIndex(), Long.MAX_VALUE);
    }
    long trimIndex = replica == null ? 0 : replica.getState().trimIndex();
    return new CheckRanges.Range(range.id(), range.startIndex(), trimIndex);
  }

  private void checkVoter(Partition partition, Membership membership, int zoneIndex) {
    if (zoneIndex < membership.members().size()) {
      if (membership.members().get(zoneIndex).isVoter()) {
        checkNextPage(partition, membership, zoneIndex, new StoredRangeCursor(partition));
      } else {
        checkVoter(partition, membership, zoneIndex + 1);
      }
      return;
    }
    checkedPartitions.remove(partition);
    if (!membership.involvesNode(nodeId)) {
      removeReplicas(partition);
      return;
    }
    if (confirmedGenerations.isEmpty()) {
      context.loop().schedule(RELEASE_BATCH_DELAY.toNanos(), this::releaseConfirmedPartitions);
    }
    confirmedGenerations.put(partition.getIndex(), membership.generation());
  }

  private void checkNextPage(
      Partition partition, Membership membership, int zoneIndex, StoredRangeCursor cursor) {
    Member voter = membership.members().get(zoneIndex);
    context.requestPeer(
        voter.nodeId(),
        TrafficClass.BULK,
        new CheckRanges(partition.getIndex(), cursor.takePage()),
        message -> {
          if (!(message instanceof CheckRangesResponse response
              && response.result() == Result.OK
              && response.memberId() == voter.memberId())) {
            checkedPartitions.remove(partition);
          } else if (!response.areRangesComplete()
              && membership.involvesNode(nodeId)
              && isShortOfSpace()) {
            trimNextPage(partition, membership, voter, new StoredRangeCursor(partition));
          } else if (!response.areRangesComplete()) {
            offerRecords(partition, membership);
          } else if (response.isPartitionComplete() || !cursor.hasNextPage()) {
            checkVoter(partition, membership, zoneIndex + 1);
          } else {
            checkNextPage(partition, membership, zoneIndex, cursor);
          }
        });
  }

  private boolean isShortOfSpace() {
    StoreStatistics statistics = context.store().getStatistics();
    return statistics.liveBytes() > statistics.nearlyFullBytes() / 2;
  }

  /** Stops at a change of the membership, after which this node may be joining. */
  private void trimNextPage(
      Partition partition, Membership membership, Member voter, StoredRangeCursor cursor) {
    context.requestPeer(
        voter.nodeId(),
        TrafficClass.BULK,
        new CheckRanges(partition.getIndex(), cursor.takePage()),
        message -> {
          if (message instanceof CheckRangesResponse response
              && response.result() == Result.OK
              && response.memberId() == voter.memberId()
              && partition.getMembership().equals(membership)) {
            response.trimmedRanges().forEach(range -> trimRange(partition, range));
            if (cursor.hasNextPage()) {
              trimNextPage(partition, membership, voter, cursor);
              return;
            }
          }
          checkedPartitions.remove(partition);
        });
  }

  private void trimRange(Partition partition, CheckRanges.Range range) {
    Replica replica = context.table().findReplica(range.id());
    if (replica != null && replica.getPartition() == partition) {
      context.table().update(replica, state -> ReplicaRules.applyTrim(state, range.endIndex()));
    }
  }

  /** Makes this node a source of repair, unless it is one. */
  private void offerRecords(Partition partition, Membership checkedMembership) {
    if (checkedMembership.involvesNode(nodeId)) {
      checkedPartitions.remove(partition);
    } else {
      context
          .cluster()
          .update(
              state -> addToFormerNodes(state, partition.getIndex()),
              () -> checkedPartitions.remove(partition));
    }
  }

  private ClusterState addToFormerNodes(ClusterState state, int partitionIndex) {
    Membership membership = state.getMembership(partitionIndex);
    if (membership.involvesNode(nodeId) || !state.nodes().containsKey(nodeId)) {
      return state;
    }
    List<String> formerNodeIds = new ArrayList<>(membership.formerNodeIds());
    formerNodeIds.add(nodeId);
    List<Membership> partitions = new ArrayList<>(state.partitions());
    partitions.set(partitionIndex, membership.withFormerNodeIds(formerNodeIds));
    return state.withPartitions(partitions);
  }

  private void releaseConfirmedPartitions() {
    Map<Integer, Long> batch = confirmedGenerations;
    confirmedGenerations = new TreeMap<>();
    context.cluster().update(state -> removeFromFormerNodes(state, batch), () -> {});
  }

  private ClusterState removeFromFormerNodes(ClusterState state, Map<Integer, Long> generations) {
    List<Membership> partitions = new ArrayList<>(state.partitions());
    generations.forEach(
        (index, generation) -> {
          if (partitions.get(index).generation() == generation) {
            partitions.set(index, partitions.get(index).removeFormerNode(nodeId));
          }
        });
    return partitions.equals(state.partitions()) ? state : state.withPartitions(partitions);
  }

  private void removeReplicas(Partition partition) {
    if (partition.getMembership().involvesNode(nodeId)) {
      return;
    }
    Collection<Replica> replicas = partition.getReplicasAfter(null);
    while (!replicas.isEmpty()) {
      context.table().remove(replicas.iterator().next());
      if (context.loop().shouldYield()) {
        context.loop().executeInGroup(SchedulingGroup.MAINTENANCE, () -> removeReplicas(partition));
        return;
      }
    }
    DeletedLogTable deletedLogs = context.table().getDeletedLogs();
    deletedLogs.listPages(partition.getIndex()).forEach(deletedLogs::removePage);
  }
}
