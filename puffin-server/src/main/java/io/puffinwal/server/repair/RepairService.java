package io.puffinwal.server.repair;

import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.CheckRanges;
import io.puffinwal.protocol.message.CompleteTail;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.PartitionScanner;
import io.puffinwal.server.replica.RepairStatus;
import io.puffinwal.server.session.Dispatcher;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Runs the background tasks of all partitions, spread evenly over the scan interval. */
public final class RepairService {
  private static final int MAX_SLICE_COUNT = 32;
  private static final int ROUNDS_PER_SCAN = 4;

  private final NodeContext context;
  private final RepairSettings settings;
  private final VoterRequests voterRequests;
  private final AntiEntropy antiEntropy;
  private final TailCompleter tailCompleter;
  private final Backfiller backfiller;
  private final HistoryReleaser historyReleaser;
  private final TombstoneCollector tombstoneCollector;
  private final OrphanCollector orphanCollector;
  private final int sliceCount;

  /** Each partition's generation when its counts and comparisons were last updated. */
  private final long[] generations;

  private long generationSum;
  private int nextSlice;
  private final BitSet voterPartitions = new BitSet();
  private final BitSet joiningPartitions = new BitSet();
  private final BitSet historyPartitions = new BitSet();

  public RepairService(NodeContext context, RepairSettings settings) {
    this.context = context;
    this.settings = settings;
    tailCompleter = new TailCompleter(context, settings.recoveryDelay());
    orphanCollector = new OrphanCollector(context);
    voterRequests = new VoterRequests(context);
    antiEntropy = new AntiEntropy(context, orphanCollector, voterRequests);
    List<PartitionSynchronizer> synchronizers = antiEntropy.getSynchronizers();
    backfiller = new Backfiller(context, settings, synchronizers);
    historyReleaser = new HistoryReleaser(context);
    tombstoneCollector = new TombstoneCollector(context, antiEntropy, voterRequests);

    generations = new long[synchronizers.size()];
    sliceCount = Math.min(MAX_SLICE_COUNT, synchronizers.size());
  }

  public void start(Dispatcher dispatcher) {
    antiEntropy.registerHandlers(dispatcher);
    var heapUsage = new HeapUsageExchange(context);
    heapUsage.registerHandlers(dispatcher);
    dispatcher.register(
        MessageType.CHECK_RANGES, CheckRanges.class, historyReleaser::handleCheckRanges);
    dispatcher.register(
        MessageType.COMPLETE_TAIL,
        CompleteTail.class,
        (session, requestId, request) ->
            tailCompleter.completeTail(context.table().findReplica(request.id())));
    context.table().setConflictListener(new ConflictReporter(context));
    var scanner =
        new PartitionScanner(context.loop(), this::updatePartition, antiEntropy::removeUnusedPeers);
    context
        .cluster()
        .addListener(
            _ -> {
              scanner.addPartitions(context.cluster().getChangedPartitions());
              tombstoneCollector.stampTombstones();
            });
    IntStream.range(0, generations.length).forEach(this::updatePartition);
    tombstoneCollector.stampTombstones();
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
              heapUsage.startRound(antiEntropy.getPeerIds());
            });
  }

  /** Returns the current status. It visits no partition, because the controller polls it. */
  public RepairStatus getStatus() {
    int voterCount = voterPartitions.cardinality();
    return new RepairStatus(
        voterCount,
        joiningPartitions.cardinality(),
        voterCount - antiEntropy.countSynchronizedPartitions(),
        context.table().getMissingRecordCount(),
        context.table().getMissingOrphanRecordCount(),
        historyPartitions.cardinality(),
        backfiller.getRepairedBytes(),
        backfiller.getRepairedRecordCount(),
        generationSum,
        voterRequests.getFailures().listFailingNodeIds(),
        context.table().getLimit().hasBlockingTombstones());
  }

  /** Returns true if {@link RepairStatus#joiningCount} is positive. It has no side effect. */
  public boolean isJoining() {
    return !joiningPartitions.isEmpty();
  }

  private void updatePartition(int index) {
    Partition partition = context.table().getPartition(index);
    Membership membership = partition.getMembership();
    // A new partition's first voter needs no source, but serves nothing until a quorum has joined.
    boolean isJoining =
        partition.isVoter()
            ? Integer.bitCount(membership.selectZones(member -> member.memberId() > 0))
                < membership.getQuorumSize()
            : partition.isJoinTarget();
    generationSum += membership.generation() - generations[index];
    generations[index] = membership.generation();
    antiEntropy.updateComparisons(index);
    voterPartitions.set(index, partition.isVoter());
    joiningPartitions.set(index, isJoining);
    historyPartitions.set(
        index,
        !partition.isVoter() && !isJoining && membership.involvesNode(context.table().getNodeId()));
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
