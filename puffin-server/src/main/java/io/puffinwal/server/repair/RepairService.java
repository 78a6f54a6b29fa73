package io.puffinwal.server.repair;

import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.CheckRanges;
import io.puffinwal.protocol.message.CompleteTail;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.RepairStatus;
import io.puffinwal.server.session.Dispatcher;
import java.util.List;

/** Runs the background tasks of all partitions, spread evenly over the scan interval. */
public final class RepairService {
  private static final int MAX_SLICE_COUNT = 32;
  private static final int ROUNDS_PER_SCAN = 4;

  private final NodeContext context;
  private final RepairSettings settings;
  private final AntiEntropy antiEntropy;
  private final TailCompleter tailCompleter;
  private final Backfiller backfiller;
  private final HistoryReleaser historyReleaser;
  private final TombstoneCollector tombstoneCollector;
  private final OrphanCollector orphanCollector;
  private final int sliceCount;
  private int nextSlice;
  private int voterCount;
  private int joiningCount;
  private int historyCount;

  public RepairService(NodeContext context, RepairSettings settings) {
    this.context = context;
    this.settings = settings;
    tailCompleter = new TailCompleter(context, settings.recoveryDelay());
    orphanCollector = new OrphanCollector(context);
    var voterRequests = new VoterRequests(context);
    antiEntropy = new AntiEntropy(context, orphanCollector, voterRequests);
    List<PartitionSynchronizer> synchronizers = antiEntropy.getSynchronizers();
    backfiller = new Backfiller(context, settings, synchronizers);
    historyReleaser = new HistoryReleaser(context);
    tombstoneCollector = new TombstoneCollector(context, antiEntropy, voterRequests);

    sliceCount = Math.min(MAX_SLICE_COUNT, synchronizers.size());
  }

  public void start(Dispatcher dispatcher) {
    antiEntropy.registerHandlers(dispatcher);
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
    context
        .loop()
        .schedulePeriodically(
            settings.scanInterval().dividedBy(ROUNDS_PER_SCAN),
            () -> {
              antiEntropy.startRound();
              tailCompleter.startScan();
            });
  }

  /** Returns the current status, in constant time because the controller polls it. */
  public RepairStatus getStatus() {
    return new RepairStatus(
        voterCount,
        joiningCount,
        voterCount - antiEntropy.countSynchronizedPartitions(),
        context.table().getMissingRecordCount(),
        context.table().getMissingOrphanRecordCount(),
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
        int joinedZoneMask = membership.selectZones(member -> member.memberId() > 0);
        joiningCount += Integer.bitCount(joinedZoneMask) < membership.getQuorumSize() ? 1 : 0;
      } else if (partition.isJoinTarget()) {
        joiningCount++;
      } else if (partition.getMembership().involvesNode(context.table().getNodeId())) {
        historyCount++;
      }
    }
    antiEntropy.updateMemberships();
    tombstoneCollector.stampTombstones();
  }

  private void scanSlice() {
    List<Partition> partitions = context.table().getPartitions();
    for (int index = nextSlice; index < partitions.size(); index += sliceCount) {
      historyReleaser.scanPartition(partitions.get(index));
    }
    nextSlice = (nextSlice + 1) % sliceCount;
    if (nextSlice == 0) {
      orphanCollector.checkNextLogs();
    }
    backfiller.copyMissingRecords();
    tombstoneCollector.removeExpiredTombstones();
  }
}
