package io.puffinwal.server.repair;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.RecoveryEnds;
import io.puffinwal.protocol.RecoveryEpochs;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.server.quorum.VoteCounter;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaRules;
import io.puffinwal.server.replica.ReplicaTable;
import java.util.List;
import java.util.function.Consumer;

/**
 * R25: one attempt of a voter to recover a quorum log that an opener has sealed and abandoned. It
 * seals a segment at a recovery epoch, and a metadata log at a reserved end. If it is the donor of
 * a quorum of grants, it writes its tail under that ballot to its own replica, as the marker that a
 * relay then commits.
 */
final class TailRecovery {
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

  /** The positions of the granting voters, which have no later records than this one. */
  private final VoteCounter<Position> grants;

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
    grants = new VoteCounter<>(context, partition.getIndex());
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
    long generation = partition.getGeneration();
    Runnable addOwnGrant = () -> addGrant(table.getNodeId(), memberId, generation, position);
    context.durability().runWhenDurable(() -> context.loop().execute(addOwnGrant));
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
            response -> handleResponse(zoneIndex, nodeId, response));
  }

  private void handleResponse(int zoneIndex, String nodeId, Message message) {
    if (!(message instanceof StatusResponse response) || response.result() != Result.OK) {
      return;
    }
    if (response.state().position().withoutTruncation().isAfter(position)) {
      onRefusal.accept(new Refusal(zoneIndex, response.memberId(), position));
    } else {
      // The peer's state may rest on an expired tombstone.
      table.raiseTombstoneGeneration(response.tombstoneGeneration());
      addGrant(nodeId, response.memberId(), response.generation(), response.state().position());
    }
  }

  private void addGrant(String nodeId, long grantMemberId, long generation, Position granted) {
    tail = Position.max(tail, granted);
    grants.addResponse(nodeId, grantMemberId, generation, granted);
    // An entry's checksum covers its index, so a damaged entry must not get a new one.
    if (isReplicaUnchanged()
        && !grants.listQuorumVotes().isEmpty()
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
