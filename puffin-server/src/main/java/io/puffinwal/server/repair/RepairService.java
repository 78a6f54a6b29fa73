package io.puffinwal.server.repair;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.CheckRanges;
import io.puffinwal.protocol.message.CompleteTail;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.ReplicaSummary;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Synchronize;
import io.puffinwal.protocol.message.SynchronizeResponse;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.RepairStatus;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaRules;
import io.puffinwal.server.replica.ReplicaTable;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.Session;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Runs the background tasks of all partitions, spread evenly over the scan interval. */
public final class RepairService {
  private static final int MAX_SLICE_COUNT = 32;

  private final NodeContext context;
  private final RepairSettings settings;
  private final List<PartitionSynchronizer> synchronizers = new ArrayList<>();
  private final TailCompleter tailCompleter;
  private final Backfiller backfiller;
  private final HistoryReleaser historyReleaser;
  private final TombstoneCollector tombstoneCollector;
  private final OrphanCollector orphanCollector;
  private final BitSet synchronizedPartitions = new BitSet();
  private final int sliceCount;
  private int nextSlice;
  private int voterCount;
  private int joiningCount;
  private int historyCount;

  public RepairService(NodeContext context, RepairSettings settings) {
    this.context = context;
    this.settings = settings;
    tailCompleter = new TailCompleter(context);
    RequestWindow window = new RequestWindow();
    for (Partition partition : context.table().getPartitions()) {
      synchronizers.add(
          new PartitionSynchronizer(
              context, partition, tailCompleter, window, synchronizedPartitions));
    }
    backfiller = new Backfiller(context, settings, synchronizers);
    historyReleaser = new HistoryReleaser(context);
    tombstoneCollector =
        new TombstoneCollector(
            context, partition -> synchronizedPartitions.get(partition.getIndex()));
    orphanCollector = new OrphanCollector(context);
    sliceCount = Math.min(MAX_SLICE_COUNT, synchronizers.size());
  }

  public void start(Dispatcher dispatcher) {
    dispatcher.register(MessageType.SYNCHRONIZE, Synchronize.class, this::handleSynchronize);
    dispatcher.register(
        MessageType.CHECK_RANGES, CheckRanges.class, historyReleaser::handleCheckRanges);
    dispatcher.register(
        MessageType.COMPLETE_TAIL,
        CompleteTail.class,
        (session, requestId, request) ->
            tailCompleter.completeTail(context.table().findReplica(request.id())));
    context.table().setConflictListener(new ConflictReporter(context));
    context.cluster().addListener(state -> handleClusterState());
    handleClusterState();
    context
        .loop()
        .schedulePeriodically(settings.scanInterval().dividedBy(sliceCount), this::scanSlice);
  }

  /** Returns the current status, in constant time because the controller polls it. */
  public RepairStatus getStatus() {
    return new RepairStatus(
        voterCount,
        joiningCount,
        voterCount - synchronizedPartitions.cardinality(),
        context.table().getMissingRecordCount(),
        historyCount,
        backfiller.getRepairedBytes(),
        backfiller.getRepairedRecordCount());
  }

  private void handleClusterState() {
    voterCount = 0;
    joiningCount = 0;
    historyCount = 0;
    for (Partition partition : context.table().getPartitions()) {
      if (partition.isVoter()) {
        voterCount++;
        // A new partition's first voter needs no source, but serves nothing until a quorum has
        // joined.
        Membership membership = partition.getMembership();
        joiningCount +=
            Integer.bitCount(membership.commitZoneMask()) < membership.getQuorumSize() ? 1 : 0;
      } else if (partition.isJoinTarget()) {
        joiningCount++;
      } else if (partition.getMembership().involvesNode(context.table().getNodeId())) {
        historyCount++;
      }
    }
    synchronizers.forEach(PartitionSynchronizer::updateMembership);
    tombstoneCollector.stampTombstones();
  }

  private void scanSlice() {
    List<Partition> partitions = context.table().getPartitions();
    for (int index = nextSlice; index < partitions.size(); index += sliceCount) {
      synchronizers.get(index).scanReplicas();
      historyReleaser.scanPartition(partitions.get(index));
    }
    nextSlice = (nextSlice + 1) % sliceCount;
    if (nextSlice == 0) {
      orphanCollector.checkNextLogs();
    }
    backfiller.copyMissingRecords();
    tombstoneCollector.removeExpiredTombstones();
  }

  /** Applies a peer's state of a metadata log that was not in memory when the state arrived. */
  private void applyPeerMetadataLog(Partition partition, ReplicaSummary peer) {
    ReplicaTable table = context.table();
    QuorumLogId id = peer.id();
    if (partition.isVoter()
        && table.isStateLoaded(id)
        && table.checkConsistency(id, table.getState(id), peer.state())) {
      if (table.getState(id).commit().isAfter(peer.state().commit())) {
        // The peer has missed the deletion, and only replicas in memory are sent to it.
        table.restoreIfEvicted(id);
      }
      table.update(id, own -> ReplicaRules.applyPeerState(id, own, peer.state()));
    }
  }

  private void handleSynchronize(Session session, long requestId, Synchronize request) {
    ReplicaTable table = context.table();
    Partition partition = table.getPartition(request.partition());
    table.raiseTombstoneGeneration(request.tombstoneGeneration());
    List<QuorumLogId> deletedIds = new ArrayList<>();
    if (partition.isVoter()) {
      table.prefetchReplicas(request.replicas().stream().map(ReplicaSummary::id).toList());
      for (ReplicaSummary peer : request.replicas()) {
        Replica replica = table.findReplica(peer.id());
        if (replica == null && peer.id().isMetadataLog()) {
          table.loadState(peer.id(), () -> applyPeerMetadataLog(partition, peer));
        } else if (replica != null && replica.getState().isDeleted()) {
          deletedIds.add(peer.id());
        } else if (replica == null
            ? !peer.state().isDeleted()
            : table.checkConsistency(peer.id(), replica.getState(), peer.state())) {
          // A tombstone is copied only over a segment, or peers would restore each other's forever.
          table.update(peer.id(), own -> ReplicaRules.applyPeerState(peer.id(), own, peer.state()));
        }
      }
    }
    SynchronizeResponse response =
        new SynchronizeResponse(
            partition.isServing() ? Result.OK : Result.NOT_VOTER,
            partition.getMemberId(),
            partition.getMissingRecordCount(),
            deletedIds);
    context.durability().runWhenDurable(() -> session.respond(requestId, response));
  }
}
