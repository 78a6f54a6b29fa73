package io.puffinwal.server.repair;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.RecoveryEnds;
import io.puffinwal.protocol.RecoveryEpochs;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaRules;
import io.puffinwal.server.replica.ReplicaTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * R25: one attempt of a voter to recover a quorum log that an opener has sealed and abandoned. It
 * seals a segment at a recovery epoch, and a metadata log at a reserved end. If it is the donor of
 * a quorum of grants, it writes its tail under that ballot to its own replica, as the marker that a
 * relay then commits.
 */
final class TailRecovery {
  private record Grant(int zoneIndex, long memberId, long generation) {}

  /** A member's position never decreases, so it grants no recovery of an earlier one. */
  record Refusal(int zoneIndex, long memberId, Position position) {}

  private final NodeContext context;
  private final ReplicaTable table;
  private final Replica replica;
  private final Partition partition;
  private final QuorumLogId id;
  private final Position position;
  private final long memberId;
  private final Seal seal;
  private final Consumer<Refusal> onRefusal;
  private final Runnable onMarkerWritten;

  /** The greatest of {@link #position} and the grants; only its truncation index may differ. */
  private Position tail;

  /** The grants of the voters that have no later records than this one. */
  private final List<Grant> grants = new ArrayList<>();

  /** {@code promise} is the greatest that any voter has reported, and is below the maximum. */
  TailRecovery(
      NodeContext context,
      Replica replica,
      long promise,
      Consumer<Refusal> onRefusal,
      Runnable onMarkerWritten) {
    this.onRefusal = onRefusal;
    this.context = context;
    this.replica = replica;
    this.onMarkerWritten = onMarkerWritten;
    table = context.table();
    partition = replica.getPartition();
    id = replica.getId();
    position = replica.getState().position();
    tail = position;
    memberId = partition.getMemberId();
    seal =
        id.isMetadataLog()
            ? Seal.createReservation(id, promise, RecoveryEnds.computeNextEnd(replica.getState()))
            : new Seal(
                id,
                RecoveryEpochs.computeNextEpoch(promise),
                context.loop().getRandom().nextLong() | 1,
                table.getTombstoneGeneration());
  }

  void start() {
    table.update(id, own -> ReplicaRules.applySeal(own, seal).state());
    Grant ownGrant = new Grant(table.getZoneIndex(), memberId, partition.getGeneration());
    context.durability().runWhenDurable(() -> context.loop().execute(() -> addGrant(ownGrant)));
    List<Member> members = partition.getMembership().members();
    for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
      if (zoneIndex != table.getZoneIndex() && members.get(zoneIndex).isVoter()) {
        requestGrant(zoneIndex, members.get(zoneIndex).nodeId());
      }
    }
  }

  private void requestGrant(int zoneIndex, String nodeId) {
    context
        .peers()
        .getChannel(nodeId, TrafficClass.CONTROL)
        .request(
            seal,
            TailCompleter.MAX_RECOVERY_DELAY,
            response -> handleResponse(zoneIndex, response));
  }

  private void handleResponse(int zoneIndex, Message message) {
    if (!(message instanceof StatusResponse response) || response.result() != Result.OK) {
      return;
    }
    if (response.state().position().withoutTruncation().isAfter(position)) {
      onRefusal.accept(new Refusal(zoneIndex, response.memberId(), position));
    } else {
      tail = Position.max(tail, response.state().position());
      // The peer's state may rest on an expired tombstone.
      table.raiseTombstoneGeneration(response.tombstoneGeneration());
      addGrant(new Grant(zoneIndex, response.memberId(), response.generation()));
    }
  }

  private void addGrant(Grant grant) {
    grants.add(grant);
    ClusterState confirmed = context.cluster().getConfirmedState().findState();
    if (confirmed == null || !isReplicaUnchanged()) {
      return;
    }
    Membership membership = confirmed.getMembership(partition.getIndex());
    long voteCount =
        grants.stream()
            .filter(vote -> membership.isVote(vote.zoneIndex, vote.memberId, vote.generation))
            .count();
    // An entry's checksum covers its index, so a damaged entry must not get a new one.
    if (voteCount >= membership.getQuorumSize()
        && replica.getState().getEntryBatch().isIntact(id)) {
      Append marker =
          new Append(
              id, seal.epoch(), Position.ZERO, 0, createMarkerRecords(), tail.truncationIndex());
      table.update(
          id,
          own -> ReplicaRules.applyAppend(own, marker, replica.getLog()::findMissingIndex).state());
      onMarkerWritten.run();
    }
  }

  private RecordBatch createMarkerRecords() {
    if (!id.isMetadataLog()) {
      return RecordBatch.createEmpty(position.end());
    }
    return RecordBatch.create(
        id, seal.reservedEnd() - 1, replica.getState().getEntryBatch().copyPayloads());
  }

  private boolean isReplicaUnchanged() {
    return !replica.isRemoved()
        && partition.isServing()
        && partition.getMemberId() == memberId
        && replica.getState().position().equals(position);
  }
}
