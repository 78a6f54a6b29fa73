package io.puffinwal.server.repair;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.CommitTracker;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Relay;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.replica.Admission;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.PartitionDigests;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaRules;
import io.puffinwal.server.replica.ReplicaTable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * R7: relays an uncommitted tail to the other voters, and learns the commit position from their
 * acknowledgements. A dead writer's last records thereby become readable without a takeover. If an
 * opener has sealed the quorum log and does not finish, a {@link TailRecovery} precedes the relay.
 */
final class TailCompleter {
  private static final int MAX_RUNNING_COUNT = 64;

  /** Scans until a bucket's tails are recorded, and again until the unchanged ones are relayed. */
  private static final int STALL_SCAN_COUNT = 3;

  static final Duration MAX_RECOVERY_DELAY = Duration.ofSeconds(16);

  /** The interval of the relays that ask full peers whether they have space again. */
  private static final Duration SPACE_CHECK_INTERVAL = Duration.ofMillis(500);

  private record Candidate(Replica replica, Position position, long dueScanCount) {}

  private record BlockedTail(ReplicaState state, long generation) {}

  /** What is known of a tail that a relay has failed to commit. */
  private final class StalledTail {
    final Backoff recoveryBackoff = new Backoff(minRecoveryDelay, MAX_RECOVERY_DELAY);

    /**
     * By zone. A relay's response hides a later position that its voter has not acknowledged.
     * Repeating a refused recovery would cancel those that the voters with that position have
     * scheduled.
     */
    final Map<Integer, TailRecovery.Refusal> refusals = new HashMap<>(0);

    /** Set if every other voter has refused it. It is relayed again only after a change. */
    @Nullable BlockedTail blocked;

    boolean isRecoveryScheduled;
  }

  private final NodeContext context;
  private final ReplicaTable table;
  private final Duration minRecoveryDelay;

  /** Each maps to true if only the scan has asked for its relay. */
  private final SequencedMap<Replica, Boolean> waitingReplicas = new LinkedHashMap<>();

  private final Set<Replica> runningReplicas = new HashSet<>();

  /** The replicas with a timer of {@link #scheduleSpaceCheck}. */
  private final Set<Replica> spaceCheckReplicas = new HashSet<>();

  private final ArrayDeque<Candidate> candidates = new ArrayDeque<>();

  private final Map<Replica, StalledTail> stalledTails = new HashMap<>();

  private final ArrayDeque<PartitionDigests> unscannedPartitions = new ArrayDeque<>();
  private int nextBucket;
  private long scanCount;
  private boolean isScanning;

  TailCompleter(NodeContext context, Duration minRecoveryDelay) {
    this.minRecoveryDelay = minRecoveryDelay;
    this.context = context;
    table = context.table();
  }

  static boolean hasUncommittedTail(Replica replica) {
    return replica.getState().position().isAfter(replica.getState().commit());
  }

  private static boolean needsRelay(Replica replica) {
    return hasUncommittedTail(replica) || replica.isQuorumFull();
  }

  void completeTail(@Nullable Replica replica) {
    completeTail(replica, /* isOptional= */ false);
  }

  private void completeTail(@Nullable Replica replica, boolean isOptional) {
    if (replica != null && needsRelay(replica) && !runningReplicas.contains(replica)) {
      waitingReplicas.merge(replica, isOptional, Boolean::logicalAnd);
      startWaitingCompletions();
    }
  }

  /** Looks for tails that have stopped changing. Called periodically. */
  void startScan() {
    if (isScanning) {
      return;
    }
    isScanning = true;
    scanCount++;
    context
        .loop()
        .visitInSlices(
            SchedulingGroup.MAINTENANCE,
            table.getPartitions(),
            this::addPartitionIfChanged,
            this::continueScan);
  }

  private void addPartitionIfChanged(Partition partition) {
    if (partition.isVoter() && partition.getDigests().takeScanRequest()) {
      unscannedPartitions.add(partition.getDigests());
    }
  }

  private void continueScan() {
    do {
      if (!candidates.isEmpty() && candidates.getFirst().dueScanCount <= scanCount) {
        checkCandidate(candidates.removeFirst());
      } else if (!unscannedPartitions.isEmpty()) {
        scanNextBuckets(unscannedPartitions.getFirst());
      } else {
        isScanning = false;
        return;
      }
    } while (!context.loop().shouldYield());
    context.loop().executeInGroup(SchedulingGroup.MAINTENANCE, this::continueScan);
  }

  /** Advances past the next bucket whose replicas must be visited. */
  private void scanNextBuckets(PartitionDigests digests) {
    while (nextBucket < digests.getBucketCount()) {
      if (digests.scanUncommitted(nextBucket++, STALL_SCAN_COUNT)) {
        digests.visitReplicas(nextBucket - 1, this::addCandidate);
        return;
      }
    }
    unscannedPartitions.removeFirst();
    nextBucket = 0;
  }

  private void addCandidate(Replica replica) {
    if (hasUncommittedTail(replica)) {
      candidates.add(
          new Candidate(replica, replica.getState().position(), scanCount + STALL_SCAN_COUNT));
    }
  }

  private void checkCandidate(Candidate candidate) {
    Replica replica = candidate.replica;
    StalledTail stalled = stalledTails.get(replica);
    if (!replica.isRemoved()
        && replica.getState().position().equals(candidate.position)
        && (stalled == null
            || !new BlockedTail(replica.getState(), replica.getPartition().getGeneration())
                .equals(stalled.blocked))) {
      completeTail(replica, /* isOptional= */ !replica.isObserved());
    }
  }

  private StalledTail getOrCreateStalledTail(Replica replica) {
    return stalledTails.computeIfAbsent(
        replica,
        _ -> {
          scheduleExpiry(replica);
          return new StalledTail();
        });
  }

  /** An opener or a peer may commit the tail, which this class is not told. */
  private void scheduleExpiry(Replica replica) {
    context
        .loop()
        .schedule(
            MAX_RECOVERY_DELAY.toNanos(),
            () -> {
              if (!replica.isRemoved() && hasUncommittedTail(replica)) {
                scheduleExpiry(replica);
              } else {
                stalledTails.remove(replica);
              }
            });
  }

  private void startWaitingCompletions() {
    while (runningReplicas.size() < MAX_RUNNING_COUNT && !waitingReplicas.isEmpty()) {
      Map.Entry<Replica, Boolean> first = waitingReplicas.pollFirstEntry();
      Replica replica = first.getKey();
      if (!replica.isRemoved() && replica.getPartition().isVoter() && needsRelay(replica)) {
        runningReplicas.add(replica);
        new Completion(replica, first.getValue()).start();
      }
    }
  }

  /** Repeats the relay while {@link Replica#isQuorumFull} holds and the segment is open. */
  private void scheduleSpaceCheck(Replica replica) {
    if (replica.isQuorumFull() && spaceCheckReplicas.add(replica)) {
      context.loop().schedule(SPACE_CHECK_INTERVAL.toNanos(), () -> checkSpace(replica));
    }
  }

  private void checkSpace(Replica replica) {
    spaceCheckReplicas.remove(replica);
    if (replica.isRemoved() || !replica.isQuorumFull()) {
      return;
    }
    ReplicaState state = replica.getState();
    if (replica.getPartition().isVoter()
        && !state.isDeleted()
        && state.promisedEpoch() == replica.getId().epoch()) {
      completeTail(replica, /* isOptional= */ !replica.isObserved());
      scheduleSpaceCheck(replica);
    } else {
      table.setQuorumCause(replica, null);
    }
  }

  /** The delay grows with each attempt, so competing recoveries end however slow the disks are. */
  private void scheduleRecovery(Replica replica, long promise) {
    StalledTail stalled = getOrCreateStalledTail(replica);
    if (promise == Long.MAX_VALUE || stalled.isRecoveryScheduled) {
      return;
    }
    stalled.isRecoveryScheduled = true;
    ReplicaState state = replica.getState();

    context
        .loop()
        .schedule(
            minRecoveryDelay.toNanos()
                + stalled.recoveryBackoff.computeNextDelayNanos(context.loop().getRandom()),
            () -> {
              stalled.isRecoveryScheduled = false;
              if (!replica.isRemoved()
                  && replica.getPartition().isServing()
                  && replica.getState().equals(state)) {
                new TailRecovery(
                        context,
                        replica,
                        promise,
                        refusal -> stalled.refusals.put(refusal.zoneIndex(), refusal),
                        () -> completeTail(replica))
                    .start();
              }
            });
  }

  private final class Completion {
    private final Replica replica;
    private final Partition partition;
    private final ReplicaState state;
    private final CommitTracker tracker;
    private final long generation;
    private final boolean isOptional;
    private int outstandingCount;

    /** The voters, this one included, that have answered and acknowledge no later position. */
    private int possibleGrantCount = 1;

    /** Whether a voter has promised a ballot above the tail's. */
    private boolean isSealed;

    /**
     * The zones, this one included, whose voter may accept the writer's records. One that does not
     * answer counts unless it is down, because the writer may still reach it.
     */
    private int acceptingZoneMask;

    /** Not null if a peer is full. */
    private Admission.@Nullable Cause peerCause;

    /** Whether a full peer stores the tail, so that the writer learns of its commit. */
    private boolean isStoredByFullPeer;

    private long maxPromise;
    private boolean isRetryable;
    private boolean isFinished;

    Completion(Replica replica, boolean isOptional) {
      this.replica = replica;
      this.isOptional = isOptional;
      partition = replica.getPartition();
      state = replica.getState();
      generation = partition.getGeneration();
      isSealed = !state.isPositionAcknowledged();
      tracker = new CommitTracker(partition.getMembership().members().size(), replica.getId());
      tracker.recordAcknowledgement(
          table.getZoneIndex(),
          partition.getMemberId(),
          partition.getGeneration(),
          replica.getAcknowledged());
      ClusterState cluster = context.cluster().getState();
      acceptingZoneMask =
          1 << table.getZoneIndex()
              | partition
                  .getMembership()
                  .selectZones(
                      member ->
                          member.isVoter()
                              && cluster.getNode(member.nodeId()).condition()
                                  != NodeInfo.Condition.DOWN);
    }

    /** Waits until this node's own acknowledgement is durable (R1), then relays the tail. */
    void start() {
      context.durability().runWhenDurable(() -> context.loop().execute(this::selectTail));
    }

    private void selectTail() {
      if (replica.isRemoved() || replica.hasMissingRecord(state.commit().end(), Long.MAX_VALUE)) {
        updateQuorumFull();
        finish();
      } else if (replica.getId().isMetadataLog()) {
        relayTail(state.getEntryBatch());
      } else {
        relayTail(RecordBatch.createEmpty(state.position().end()));
      }
    }

    private void relayTail(RecordBatch tail) {
      List<Member> members = partition.getMembership().members();
      for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
        if (zoneIndex != table.getZoneIndex() && members.get(zoneIndex).isVoter()) {
          relayToVoter(zoneIndex, members.get(zoneIndex).nodeId(), tail);
        }
      }
      if (outstandingCount == 0) {
        updateQuorumFull();
        finish();
      }
    }

    private void relayToVoter(int zoneIndex, String nodeId, RecordBatch tail) {
      NodeChannel channel = context.peers().getChannel(nodeId, TrafficClass.CONTROL);
      if (!channel.isResponsive()) {
        isRetryable = true;
        return;
      }
      Append append =
          new Append(
              replica.getId(),
              state.position().epoch(),
              state.commit(),
              0,
              tail,
              state.position().truncationIndex());
      outstandingCount++;
      channel.request(
          new Relay(table.getNodeId(), table.getTombstoneGeneration(), append, isOptional),
          NodePool.PEER_REQUEST_TIMEOUT,
          response -> handleResponse(zoneIndex, response));
    }

    private void handleResponse(int zoneIndex, Message message) {
      outstandingCount--;
      if (message instanceof AppendResponse response) {
        tracker.recordAcknowledgement(
            zoneIndex, response.memberId(), response.generation(), response.acknowledged());
        recordSpace(zoneIndex, response);
        maxPromise = Math.max(maxPromise, response.promisedEpoch());
        // A higher promise is final, so a repeated relay would be refused too.
        boolean isFenced = response.result() == Result.FENCED;
        isSealed |= isFenced;
        isRetryable |= !isFenced;
        if ((isFenced || response.result() == Result.OK || response.result() == Result.GAP)
            && !response.acknowledged().withoutTruncation().isAfter(state.position())
            && !hasRefusedRecovery(zoneIndex, response.memberId())) {
          possibleGrantCount++;
        }
        if (response.result() == Result.DELETED && partition.isVoter()) {
          table.deleteIfPresent(replica.getId());
        }
      } else {
        isRetryable = true;
      }
      ClusterState confirmed = context.cluster().getConfirmedState().findState();
      isRetryable |=
          confirmed == null
              || confirmed.getMembership(partition.getIndex()).getResponseGeneration() < generation;
      Position commit =
          confirmed == null
              ? Position.ZERO
              : tracker.computeCommit(confirmed.getMembership(partition.getIndex()));
      if (!replica.isRemoved() && partition.isVoter()) {
        table.update(
            replica.getId(), own -> ReplicaRules.applyCommit(replica.getId(), own, commit));
      }
      // The promise may be that of a failed open at a minority, and the recovery then fences a
      // running writer (R12) as that open could have. A commit during the delay cancels it.
      if (isSealed
          && possibleGrantCount >= partition.getMembership().getQuorumSize()
          && isRecoveryNeeded()) {
        scheduleRecovery(replica, Math.max(maxPromise, replica.getState().promisedEpoch()));
      }
      if (outstandingCount == 0) {
        updateQuorumFull();
      }
      if (outstandingCount == 0 || !state.position().isAfter(commit)) {
        finish();
      }
    }

    private void recordSpace(int zoneIndex, AppendResponse response) {
      if (response.isFull()) {
        acceptingZoneMask &= ~(1 << zoneIndex);
        isStoredByFullPeer |= response.result() == Result.OK;
        if (peerCause == null || !peerCause.isConfigured()) {
          peerCause = Admission.Cause.ofFullPeer(response);
        }
      } else if (response.result() == Result.OK) {
        acceptingZoneMask |= 1 << zoneIndex;
      }
    }

    private void updateQuorumFull() {
      if (!replica.isRemoved()) {
        boolean isQuorumFull =
            (replica.isQuorumFull() ? peerCause != null : isStoredByFullPeer)
                && Integer.bitCount(acceptingZoneMask) < partition.getMembership().getQuorumSize();
        table.setQuorumCause(replica, isQuorumFull ? peerCause : null);
        scheduleSpaceCheck(replica);
      }
    }

    private boolean hasRefusedRecovery(int zoneIndex, long memberId) {
      StalledTail stalled = stalledTails.get(replica);
      return stalled != null
          && new TailRecovery.Refusal(zoneIndex, memberId, state.position())
              .equals(stalled.refusals.get(zoneIndex));
    }

    private void finish() {
      if (isFinished) {
        return;
      }
      isFinished = true;
      if (!isRetryable && !isRecoveryNeeded() && hasUncommittedTail(replica)) {
        getOrCreateStalledTail(replica).blocked = new BlockedTail(state, generation);
      }
      runningReplicas.remove(replica);
      startWaitingCompletions();
    }

    /** No reader waits for the proof of a register, or of a probe that adds no record. */
    private boolean isRecoveryNeeded() {
      QuorumLogId id = replica.getId();
      Position commit = replica.getState().commit();
      return !replica.isRemoved()
          && !id.name().isRegister()
          && state.position().isAfter(commit)
          && (state.position().end() > commit.end()
              || state.position().truncationIndex() > commit.truncationIndex()
              || state.position().epoch() > id.epoch());
    }
  }
}
