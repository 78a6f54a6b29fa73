package io.puffinwal.server.repair;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.message.CompareDigests;
import io.puffinwal.protocol.message.CompareDigestsResponse;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.ReplicaSummary;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Synchronize;
import io.puffinwal.protocol.message.SynchronizeResponse;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.DroppedCursors;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.PartitionDigests;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaRules;
import io.puffinwal.server.replica.ReplicaTable;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.InvalidRequestException;
import io.puffinwal.server.session.Session;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * R19: finds and repairs the differences between this node's replicas and those of the other
 * voters, in rounds. Only buckets that have changed are compared, so an idle log causes no message,
 * and a healthy one none of its own. See journal/digests.md. Not thread-safe.
 */
final class AntiEntropy {

  private final NodeContext context;
  private final OrphanCollector orphanCollector;
  private final VoterRequests voterRequests;
  private final List<PartitionSynchronizer> synchronizers = new ArrayList<>();
  private final Map<String, PeerSynchronizer> peers = new LinkedHashMap<>();
  private final BitSet synchronizedPartitions = new BitSet();
  private long round;
  private boolean isQueueingDeletions;

  AntiEntropy(NodeContext context, OrphanCollector orphanCollector, VoterRequests voterRequests) {
    this.orphanCollector = orphanCollector;
    this.voterRequests = voterRequests;
    this.context = context;
    for (Partition partition : context.table().getPartitions()) {
      synchronizers.add(new PartitionSynchronizer(context, partition));
    }
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(MessageType.COMPARE_DIGESTS, CompareDigests.class, this::handleDigests);
    dispatcher.register(MessageType.SYNCHRONIZE, Synchronize.class, this::handleSynchronize);
  }

  List<PartitionSynchronizer> getSynchronizers() {
    return synchronizers;
  }

  /** Returns the first round that starts after every change so far. */
  long getNextRound() {
    return round + 1;
  }

  /** Returns true if all current voters have this node's changes before {@code endRound}. */
  boolean areVotersSynchronized(Partition partition, long endRound) {
    return synchronizers.get(partition.getIndex()).areVotersSynchronized(endRound);
  }

  /** Counts the partitions in which every zone has a voter that is not suspected to be behind. */
  int countSynchronizedPartitions() {
    return synchronizedPartitions.cardinality();
  }

  void updateComparisons(int partition) {
    PartitionSynchronizer synchronizer = synchronizers.get(partition);
    if (synchronizer.isOutdated()) {
      synchronizer
          .getComparisons()
          .forEach(comparison -> getPeer(comparison).getComparisons().remove(comparison));
      synchronizer.updateMembership(round);
      synchronizer
          .getComparisons()
          .forEach(comparison -> getPeer(comparison).getComparisons().add(comparison));
      updateStatus(synchronizer.getPartition());
    }
  }

  /** Returns the other voters of this node's partitions. */
  Set<String> getPeerIds() {
    return peers.keySet();
  }

  void removeUnusedPeers() {
    peers.values().removeIf(peer -> peer.getComparisons().isEmpty());
  }

  void startRound() {
    round++;
    if (!isQueueingDeletions) {
      isQueueingDeletions = true;
      context
          .loop()
          .visitInSlices(
              SchedulingGroup.MAINTENANCE, synchronizers, this::queueDeletions, this::startPasses);
    }
  }

  private void queueDeletions(PartitionSynchronizer synchronizer) {
    for (QuorumLogId id : synchronizer.getPartition().getDigests().takeNewDeletionIds()) {
      Replica replica = context.table().findReplica(id);
      if (replica != null) {
        synchronizer.getComparisons().forEach(comparison -> comparison.queueDeletion(replica));
      }
    }
  }

  private void startPasses() {
    isQueueingDeletions = false;
    for (PeerSynchronizer peer : peers.values()) {
      context.loop().executeInGroup(SchedulingGroup.MAINTENANCE, peer::startPass);
    }
  }

  private PeerSynchronizer getPeer(VoterComparison comparison) {
    return peers.computeIfAbsent(
        comparison.getMember().nodeId(),
        nodeId ->
            new PeerSynchronizer(context, voterRequests, nodeId, () -> round, this::updateStatus));
  }

  private void updateStatus(Partition partition) {
    synchronizedPartitions.set(
        partition.getIndex(), synchronizers.get(partition.getIndex()).isSynchronized());
  }

  private void handleDigests(Session session, long requestId, CompareDigests request) {
    var response =
        new CompareDigestsResponse(request.sections().stream().map(this::compareSection).toList());
    context.durability().runWhenDurable(() -> session.respond(requestId, response));
  }

  private CompareDigestsResponse.Section compareSection(CompareDigests.Section section) {
    Partition partition = context.table().getPartition(section.partition());
    int bits = section.bucketBits();
    if (bits > PartitionDigests.MAX_BUCKET_BITS
        || section.digests().length % CompareDigests.Section.ENTRY_BYTES != 0) {
      throw new InvalidRequestException(
          "Invalid digests: bucketBits=%d byteCount=%d".formatted(bits, section.digests().length));
    }
    List<Integer> differingBuckets = new ArrayList<>();
    if (partition.isServing()) {
      PartitionDigests digests = partition.getDigests();
      digests.ensureBucketBits(bits);
      for (ByteBuffer entries = ByteBuffer.wrap(section.digests()); entries.hasRemaining(); ) {
        int bucket = entries.getInt();
        if (bucket >>> bits != 0) {
          throw new InvalidRequestException(
              "Bucket does not exist: bucket=%d bucketBits=%d".formatted(bucket, bits));
        }
        if (entries.getLong() != digests.getDigest(bits, bucket)) {
          differingBuckets.add(bucket);
          // States are only pushed, and this node may be the one that has the later ones.
          digests.markUnverified(bits, bucket, -1);
        }
      }
    }
    return new CompareDigestsResponse.Section(
        partition.isServing() ? Result.OK : Result.NOT_VOTER,
        partition.getMemberId(),
        partition.getMissingRecordCount(),
        differingBuckets);
  }

  /** Applies a peer's state of a metadata log that was not in memory when the state arrived. */
  private void applyPeerMetadataLog(
      Partition partition, ReplicaSummary peer, DroppedCursors droppedCursors) {
    ReplicaTable table = context.table();
    QuorumLogId id = peer.id();
    if (partition.isVoter()
        && table.isStateLoaded(id)
        && table.checkConsistency(id, table.getState(id), peer.state())) {
      if (table.getState(id).commit().isAfter(peer.state().commit())) {
        // The peer has missed the deletion, and only replicas in memory are sent to it.
        table.restoreIfEvicted(id);
      }
      applyPeerState(peer, droppedCursors);
    }
  }

  /** Without the removal, voters would restore each other's cursors of dropped consumers. */
  private void applyPeerState(ReplicaSummary peer, DroppedCursors droppedCursors) {
    context
        .table()
        .update(
            peer.id(),
            own ->
                droppedCursors.removeFrom(
                    ReplicaRules.applyPeerState(peer.id(), own, peer.state())));
  }

  private void handleSynchronize(Session session, long requestId, Synchronize request) {
    ReplicaTable table = context.table();
    Partition partition = table.getPartition(request.partition());
    table.raiseTombstoneGeneration(request.tombstoneGeneration());
    List<QuorumLogId> deletedIds = new ArrayList<>();
    boolean isHeapFull = false;
    if (partition.isVoter()) {
      ClusterState state = context.cluster().getState();
      var droppedCursors = new DroppedCursors(state, state.consumers().droppedIds());
      for (ReplicaSummary peer : request.replicas()) {
        Replica replica = table.findReplica(peer.id());
        if (replica == null
            && !peer.state().isDeleted()
            && !table.getAdmissionPolicy().admitsCopy()) {
          isHeapFull = true;
        } else if (replica == null && peer.id().isMetadataLog()) {
          table.loadState(peer.id(), () -> applyPeerMetadataLog(partition, peer, droppedCursors));
        } else if (replica != null && replica.getState().isDeleted()) {
          deletedIds.add(peer.id());
        } else if (replica == null
            ? !peer.state().isDeleted()
            : table.checkConsistency(peer.id(), replica.getState(), peer.state())) {
          // A tombstone is copied only over a segment, or peers would restore each other's forever.
          applyPeerState(peer, droppedCursors);
          if (replica == null) {
            orphanCollector.checkSegment(peer.id());
          }
        }
      }
    }
    if (isHeapFull) {
      table.getAdmissionPolicy().logCopyRefusal();
    }
    Result result = isHeapFull ? Result.FULL : Result.OK;
    SynchronizeResponse response =
        new SynchronizeResponse(
            partition.isServing() ? result : Result.NOT_VOTER,
            partition.getMemberId(),
            partition.getMissingRecordCount(),
            deletedIds);
    context.durability().runWhenDurable(() -> session.respond(requestId, response));
  }
}
