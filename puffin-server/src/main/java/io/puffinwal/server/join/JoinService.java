package io.puffinwal.server.join;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.RecordJoins;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.server.lifecycle.NodeTransitions;
import io.puffinwal.server.metadata.Lineage;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.PartitionScanner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins every vacancy that names this node, a bounded number at a time. A join is urgent if its
 * partition has no quorum of responsive voters; see journal/restart-quorum.md. A voter does its
 * part of a barrier (R21) by the same steps, after all joins. Not thread-safe.
 */
public final class JoinService {
  /**
   * Bounds the memory of the joiner and the work that it adds to its sources' event loops. Each
   * {@link Priority} gets at most half.
   */
  private static final int COPYING_CAPACITY = 256;

  /** A partition may lack a quorum indefinitely, so barriers wait for its joins only this long. */
  private static final Duration MAX_BARRIER_DEFERRAL = Duration.ofSeconds(3);

  private enum Priority {
    /** 128 at once, because each round of joins waits for two fsyncs in turn. */
    URGENT(SchedulingGroup.RECOVERY, 1),
    NORMAL(SchedulingGroup.BULK, 4),
    /** A barrier shares the loop with the takeovers of a lost zone. */
    BARRIER(SchedulingGroup.MAINTENANCE, 16);

    private final SchedulingGroup group;
    private final int weight;

    Priority(SchedulingGroup group, int weight) {
      this.group = group;
      this.weight = weight;
    }
  }

  private record ControllerRequest(
      String controllerId, long retryNanos, CompletableFuture<Message> response) {}

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  /** Each attempt reads the whole partition, so one that lacks space is repeated less often. */
  private static final Duration SPACE_RETRY_DELAY = Duration.ofSeconds(1);

  /** Finished copies wait this long for others, because each new state is sent to every client. */
  private static final Duration COMPLETION_BATCH_DELAY = Duration.ofMillis(100);

  /** So few nodes rarely conflict, and their own writes do not depend on the controller. */
  private static final int MAX_DIRECT_WRITER_COUNT = 3;

  /** Long, because a node's own write conflicts with the controller's, and prolongs an overload. */
  private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(4);

  /** After this time, a node asks a peer to record what its own pending write includes. */
  private static final Duration DIRECT_WRITE_TIMEOUT = Duration.ofMillis(250);

  /** Bounds a shutdown's wait for a barrier, which cannot finish without the metadata store. */
  private static final Duration SHUTDOWN_BARRIER_TIMEOUT = Duration.ofSeconds(5);

  private final NodeContext context;
  private final Supplier<Set<Integer>> loadedPartitions;
  private final SourceAvailability availability;
  private final ZoneWitnesses witnesses;
  private final SilentNodeTracker silentNodes;
  private final AsyncSemaphore copyingSlots;
  private final Duration sourceTimeout;
  private final BooleanSupplier isWarmingUp;
  private final JoinBudget budget;
  private final PartitionScanner scanner;

  /**
   * The partitions with a join or a barrier to do, running or not. They are scanned periodically.
   */
  private final BitSet pendingPartitions = new BitSet();

  /** The partitions with too few voters at their last scan, whichever node is to join them. */
  private final BitSet partitionsWithoutQuorum = new BitSet();

  /** The partitions that could start at their last scan. */
  private final Map<Priority, BitSet> waitingPartitions = new EnumMap<>(Priority.class);

  /** The joins that are copying or have not been recorded in the cluster state yet. */
  private final Map<Partition, PartitionJoin> joins = new LinkedHashMap<>();

  /** The joins that count against the limits. */
  private final Map<PartitionJoin, AsyncSemaphore.Permit> copyingJoins = new LinkedHashMap<>();

  private List<PartitionJoin> finishedJoins = new ArrayList<>();
  private EventLoop.Timer recordingTimer = () -> {};

  /** The controller whose last request failed. No batch waits for it until one succeeds again. */
  private String failedControllerId = "";

  private long deferralEndNanos;
  private boolean hasUrgentResult;
  private boolean isRetryScheduled;
  private boolean isStartScheduled;

  /**
   * Creates a service that waits {@code sourceTimeout} for a last voter that it could do without,
   * and while {@code isWarmingUp} starts only urgent joins and those of a returning zone.
   */
  public JoinService(
      NodeContext context,
      Supplier<Set<Integer>> loadedPartitions,
      Duration sourceTimeout,
      BooleanSupplier isWarmingUp) {
    ClusterState state = context.cluster().getState();
    budget =
        new JoinBudget(
            context.table().getLimit().getMaxJoinBytes(),
            Math.min(state.partitions().size(), COPYING_CAPACITY),
            Math.max(1, state.zones().size() - 1));
    this.context = context;
    this.loadedPartitions = loadedPartitions;
    copyingSlots = new AsyncSemaphore(context.loop(), COPYING_CAPACITY);
    this.isWarmingUp = isWarmingUp;
    this.sourceTimeout = sourceTimeout;
    availability = new SourceAvailability(context, sourceTimeout);
    silentNodes = new SilentNodeTracker(context, availability, this::streamPendingJoins);
    scanner = new PartitionScanner(context.loop(), this::scanPartition, this::finishScan);
    witnesses =
        new ZoneWitnesses(
            context, availability.getRouter(), () -> scanner.addPartitions(pendingPartitions));
    for (Priority priority : Priority.values()) {
      waitingPartitions.put(priority, new BitSet());
    }
  }

  public void start() {
    DeletedLogRepair.startRepairs(context, availability, sourceTimeout);
    context.cluster().addListener(_ -> handleChanges(context.cluster().getChangedPartitions()));
    scanner.addPartitions(context.table().selectAllPartitions());
  }

  /** Returns the nodes that this node cannot reach while a join waits for one of them. */
  public List<String> listSilentNodeIds() {
    return silentNodes.listSilentNodeIds();
  }

  private Stream<Membership> streamPendingJoins() {
    return pendingPartitions.stream()
        .mapToObj(context.table()::getPartition)
        .filter(this::canJoin)
        .map(Partition::getMembership);
  }

  /**
   * Calls {@code onReady}, possibly during this call, once no barrier is pending without which this
   * node's restart would wait for a silent node (R21), or after a timeout.
   */
  public void prepareShutdown(Runnable onReady) {
    waitForBarriers(context.loop().getNanoTime() + SHUTDOWN_BARRIER_TIMEOUT.toNanos(), onReady);
  }

  private void waitForBarriers(long deadlineNanos, Runnable onReady) {
    if (context.loop().getNanoTime() - deadlineNanos < 0
        && context.table().getPartitions().stream().anyMatch(this::needsBarrierBeforeRestart)) {
      context.loop().schedule(RETRY_DELAY.toNanos(), () -> waitForBarriers(deadlineNanos, onReady));
    } else {
      onReady.run();
    }
  }

  private boolean needsBarrierBeforeRestart(Partition partition) {
    Membership membership = partition.getMembership();
    return partition.isVoter()
        && availability.hasResponsiveQuorum(membership)
        && !availability.hasWorkingSources(
            membership.markRestarted(context.table().getZoneIndex()));
  }

  /** An attempt at an earlier generation must not write again, so it ends before any other task. */
  private void handleChanges(BitSet changedPartitions) {
    if (!joins.isEmpty()) {
      changedPartitions.stream()
          .forEach(index -> abandonIfInvalid(context.table().getPartition(index)));
    }
    scanner.addPartitions(changedPartitions);
    scanner.addPartitions(pendingPartitions);
  }

  private void abandonIfInvalid(Partition partition) {
    PartitionJoin join = joins.get(partition);
    if (join != null && !join.isValidFor(partition.getMembership())) {
      abandon(join);
    }
  }

  private void scanPartition(int index) {
    Partition partition = context.table().getPartition(index);
    abandonIfInvalid(partition);
    Membership membership = partition.getMembership();
    boolean lacksQuorum = membership.countVoters() < membership.getQuorumSize();
    if (lacksQuorum && partitionsWithoutQuorum.isEmpty()) {
      deferralEndNanos = context.loop().getNanoTime() + MAX_BARRIER_DEFERRAL.toNanos();
    }
    partitionsWithoutQuorum.set(index, lacksQuorum);
    PartitionJoin join = joins.get(partition);
    pendingPartitions.set(index, join != null || canJoin(partition) || partition.needsBarrier());
    Priority priority = pendingPartitions.get(index) ? findPriority(partition) : null;
    waitingPartitions.forEach((each, partitions) -> partitions.set(index, each == priority));
    if (join != null) {
      // A join whose sources have stalled must not delay the joins that have other sources.
      if (copyingJoins.containsKey(join)
          && !availability.hasResponsiveSources(partition.getMembership())) {
        releaseSlot(join);
      }
      join.retrySources();
    }
  }

  private void finishScan() {
    if (pendingPartitions.isEmpty()) {
      availability.reset();
      return;
    }
    scheduleStarts();
    silentNodes.scheduleSample();
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      context
          .loop()
          .schedule(
              RETRY_DELAY.toNanos(),
              () -> {
                isRetryScheduled = false;
                scanner.addPartitions(pendingPartitions);
              });
    }
  }

  private boolean canJoin(Partition partition) {
    return partition.isJoinTarget()
        && partition.getMembership().canJoin(context.table().getZoneIndex());
  }

  /** Returns null if no attempt may start now. */
  private @Nullable Priority findPriority(Partition partition) {
    if (joins.containsKey(partition) || partition.hasConflict()) {
      return null;
    }
    if (!canJoin(partition)) {
      return partition.needsBarrier() ? Priority.BARRIER : null;
    }
    if (isUrgent(partition)) {
      return Priority.URGENT;
    }
    return !isWarmingUp.getAsBoolean() || isZoneReturning(partition) ? Priority.NORMAL : null;
  }

  /** A zone's first join is never urgent, so that a new cluster starts with warm nodes. */
  private boolean isUrgent(Partition partition) {
    return partition.getZoneMember().memberId() > 0
        && !availability.hasResponsiveQuorum(partition.getMembership());
  }

  /** Until such a join is recorded, the loss of another zone makes it wait for that zone (R21). */
  private static boolean isZoneReturning(Partition partition) {
    Membership membership = partition.getMembership();
    return partition.getZoneMember().memberId() > 0
        && membership.commitSet().countInstalledZones() < membership.members().size();
  }

  private void scheduleStarts() {
    if (!isStartScheduled) {
      isStartScheduled = true;
      context.loop().executeInGroup(SchedulingGroup.RECOVERY, this::startWaitingJoins);
    }
  }

  private void startWaitingJoins() {
    isStartScheduled = false;
    Set<Integer> loadedIndexes = loadedPartitions.get();
    // The scanner's slices queue behind the running joins, so it may reach these last. One that is
    // not queued may have just failed, and must wait for RETRY_DELAY.
    loadedIndexes.stream()
        .filter(scanner::isQueued)
        .filter(index -> !joins.containsKey(context.table().getPartition(index)))
        .forEach(this::scanPartition);
    for (Priority priority : Priority.values()) {
      while (tryStartNextJoin(priority, loadedIndexes)) {
        if (context.loop().shouldYield()) {
          scheduleStarts();
          return;
        }
      }
    }
    if (copyingJoins.isEmpty()) {
      recordFinishedJoins();
    }
  }

  /**
   * Starts the next waiting partition, or drops it until its next scan. Returns false if none is
   * waiting, or no slot is free.
   */
  private boolean tryStartNextJoin(Priority priority, Set<Integer> loadedIndexes) {
    BitSet partitions = Objects.requireNonNull(waitingPartitions.get(priority));
    if (partitions.isEmpty() || (priority == Priority.BARRIER && areBarriersDeferred())) {
      return false;
    }
    Partition partition =
        context.table().getPartition(selectNextPartition(priority, partitions, loadedIndexes));
    // The membership may have changed since the scan.
    if (findPriority(partition) == priority
        && availability.hasResponsiveSources(partition.getMembership())) {
      AsyncSemaphore.Permit permit = copyingSlots.tryAcquirePermit(priority.group, priority.weight);
      if (permit == null) {
        return false;
      }
      PartitionJoin join =
          new PartitionJoin(
              context, partition, availability, witnesses, budget, this::handleResult);
      joins.put(partition, join);
      copyingJoins.put(join, permit);
      join.start();
    }
    partitions.clear(partition.getIndex());
    return true;
  }

  /** A barrier on any node takes CPU time from the joiners, which are its sources. */
  private boolean areBarriersDeferred() {
    return !partitionsWithoutQuorum.isEmpty()
        && context.loop().getNanoTime() - deferralEndNanos < 0;
  }

  /**
   * The few partitions that writers append to come first, because their commits wait for every
   * stall of another voter until then. Nodes that join the same partitions at once start at
   * different ones, so few joins conflict. A barrier needs all voters, so they use the same order.
   */
  private int selectNextPartition(
      Priority priority, BitSet partitions, Set<Integer> loadedIndexes) {
    if (priority == Priority.BARRIER) {
      return partitions.nextSetBit(0);
    }
    for (int index : loadedIndexes) {
      if (partitions.get(index)) {
        return index;
      }
    }
    ClusterState state = context.cluster().getState();
    return PartitionScanner.findNextPartition(
        partitions,
        state.partitions().size() * context.table().getZoneIndex() / state.zones().size());
  }

  private void releaseSlot(PartitionJoin join) {
    AsyncSemaphore.Permit permit = copyingJoins.remove(join);
    if (permit != null) {
      permit.release();
    }
  }

  private void abandon(PartitionJoin join) {
    join.cancel();
    joins.remove(join.getPartition(), join);
    releaseSlot(join);
  }

  private void handleResult(PartitionJoin join, boolean isDurable) {
    if (isDurable) {
      releaseSlot(join);
      scheduleRecording(join);
      finishedJoins.add(join);
    } else if (join.lacksSpace()) {
      context.table().getAdmissionPolicy().logJoinRefusal();
      releaseSlot(join);
      context.loop().schedule(SPACE_RETRY_DELAY.toNanos(), () -> abandon(join));
    } else {
      abandon(join);
    }
    scheduleStarts();
  }

  /**
   * Requests wait only for urgent joins and loaded partitions. Other results are batched for
   * longer, because every state delays all loops.
   */
  private void scheduleRecording(PartitionJoin join) {
    if (!join.isBarrier()
        && !hasUrgentResult
        && (isUrgent(join.getPartition())
            || loadedPartitions.get().contains(join.getPartition().getIndex()))) {
      hasUrgentResult = true;
      startRecordingTimer(COMPLETION_BATCH_DELAY);
    } else if (finishedJoins.isEmpty()) {
      startRecordingTimer(sourceTimeout);
    }
  }

  /** The timer of an earlier batch would end this one early, and so would each following one. */
  private void startRecordingTimer(Duration delay) {
    recordingTimer.cancel();
    recordingTimer = context.loop().schedule(delay.toNanos(), this::recordFinishedJoins);
  }

  private void recordFinishedJoins() {
    if (finishedJoins.isEmpty()) {
      return;
    }
    hasUrgentResult = false;
    List<PartitionJoin> batch = finishedJoins;
    finishedJoins = new ArrayList<>();
    recordJoins(batch);
  }

  /**
   * The controller batches the results of all nodes. Whatever it answers, a result is kept until
   * this node's state shows it or its own write has ended, so that no request stays valid.
   */
  private void recordJoins(List<PartitionJoin> batch) {
    if (tryFinishRecording(batch)) {
      return;
    }
    ClusterState state = context.cluster().getState();
    String nodeId = context.table().getNodeId();
    String controllerId = state.controllerNodeId();
    NodeChannel channel = context.peers().getChannel(controllerId, TrafficClass.CONTROL);
    if (controllerId.equals(nodeId)
        || channel.getLastFailure() != null
        || countWritingNodes(state) <= MAX_DIRECT_WRITER_COUNT) {
      writeJoins(batch);
      return;
    }
    long retryNanos = context.loop().getNanoTime() + CONTROLLER_TIMEOUT.toNanos();
    var request = new ControllerRequest(controllerId, retryNanos, new CompletableFuture<>());
    boolean hasFailed = controllerId.equals(failedControllerId);
    channel.request(
        createRequest(batch),
        CONTROLLER_TIMEOUT,
        response -> {
          failedControllerId = response instanceof Failure ? controllerId : "";
          request.response.complete(response);
        });
    if (hasFailed) {
      writeJoins(batch);
    } else {
      waitForController(batch, request);
    }
  }

  private RecordJoins createRequest(List<PartitionJoin> batch) {
    Lineage.Write base = context.cluster().getLastWrite();
    return new RecordJoins(
        context.table().getNodeId(), base.version(), base.writerId(), listResults(batch));
  }

  /**
   * A controller that has accepted the request is asked again, however slow it is. Its writes lose
   * against those of single nodes, so each node that gave up on it would make others give up too.
   */
  private void waitForController(List<PartitionJoin> batch, ControllerRequest request) {
    if (tryFinishRecording(batch)) {
      return;
    }
    if (!context.cluster().getState().controllerNodeId().equals(request.controllerId)) {
      recordJoins(batch);
    } else if (request.response.getNow(null) instanceof Failure) {
      writeJoins(batch);
    } else if (request.response.isDone()
        && context.loop().getNanoTime() - request.retryNanos >= 0) {
      recordJoins(batch);
    } else {
      context.loop().schedule(RETRY_DELAY.toNanos(), () -> waitForController(batch, request));
    }
  }

  private boolean tryFinishRecording(List<PartitionJoin> batch) {
    if (batch.stream().anyMatch(PartitionJoin::isUnrecorded)) {
      return false;
    }
    finishRecording(batch);
    return true;
  }

  /** Empties {@code batch}, which a write that waits for the metadata store still references. */
  private void finishRecording(List<PartitionJoin> batch) {
    batch.forEach(this::abandon);
    batch.clear();
  }

  private void writeJoins(List<PartitionJoin> batch) {
    String nodeId = context.table().getNodeId();
    context
        .cluster()
        .updateOffLoop(
            () -> {
              List<RecordJoins.Join> results = listResults(batch);
              return state -> NodeTransitions.applyJoins(state, nodeId, results);
            },
            () -> finishRecording(batch));
    scheduleForwarding(batch, /* hasControllerFailed= */ false);
  }

  private void scheduleForwarding(List<PartitionJoin> batch, boolean hasControllerFailed) {
    context
        .loop()
        .schedule(DIRECT_WRITE_TIMEOUT.toNanos(), () -> forwardJoins(batch, hasControllerFailed));
  }

  /**
   * This node may be the only one that cannot reach the metadata store. If it cannot reach the
   * controller either, it asks any node.
   */
  private void forwardJoins(List<PartitionJoin> batch, boolean hasControllerFailed) {
    if (tryFinishRecording(batch)) {
      return;
    }
    ClusterState state = context.cluster().getState();
    List<String> nodeIds = List.copyOf(state.nodes().keySet());
    String recorderId =
        hasControllerFailed
            ? nodeIds.get(context.loop().getRandom().nextInt(nodeIds.size()))
            : state.controllerNodeId();
    if (recorderId.equals(context.table().getNodeId())) {
      scheduleForwarding(batch, /* hasControllerFailed= */ false);
      return;
    }
    context
        .peers()
        .getChannel(recorderId, TrafficClass.CONTROL)
        .request(
            createRequest(batch),
            CONTROLLER_TIMEOUT,
            response -> {
              if (response instanceof Failure) {
                scheduleForwarding(batch, !hasControllerFailed);
              } else {
                context
                    .loop()
                    .schedule(
                        CONTROLLER_TIMEOUT.toNanos(),
                        () -> forwardJoins(batch, /* hasControllerFailed= */ false));
              }
            });
  }

  /** Returns the number of nodes that have yet to record a join or their part of a barrier. */
  private static long countWritingNodes(ClusterState state) {
    Set<String> nodeIds = new HashSet<>();
    state.partitions().forEach(membership -> addWritingNodes(membership, nodeIds));
    return nodeIds.size();
  }

  private static void addWritingNodes(Membership membership, Set<String> nodeIds) {
    boolean needsBarrier = membership.needsBarrier();
    for (Member member : membership.members()) {
      if (member.isVoter() == needsBarrier) {
        nodeIds.add(member.targetNodeId());
      }
    }
  }

  private static List<RecordJoins.Join> listResults(List<PartitionJoin> batch) {
    return batch.stream()
        .filter(join -> join.isValidFor(join.getPartition().getMembership()))
        .map(PartitionJoin::describeResult)
        .toList();
  }
}
