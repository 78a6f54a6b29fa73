package io.puffinwal.server.repair;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.ReplicaSummary;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Synchronize;
import io.puffinwal.protocol.message.SynchronizeResponse;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the state of one partition's replicas to its other voters. The cost follows the changes:
 * a replica is sent once when it becomes quiet. All replicas are sent only to a new voter, or to
 * one that may have missed a message.
 *
 * <p>A busy replica never becomes quiet, and its writer may be unable to reach a voter. So each
 * scan also sends a sample of busy replicas as they were one scan earlier. That changes nothing on
 * a voter that receives the appends, and reveals one that does not.
 */
final class PartitionSynchronizer {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /**
   * Scans after a peer's silence until everything that it missed has become quiet and been sent.
   */
  private static final int SUSPECT_SCAN_COUNT = 3;

  /** The pages of one {@link RequestWindow} arrive together, and take about 1 ms in all. */
  private static final int MAX_PAGE_REPLICA_COUNT = 128;

  private static final int MAX_SCANS_PER_TASK = 256;
  private static final int MAX_SAMPLE_REPLICA_COUNT = 32;

  private final NodeContext context;
  private final Partition partition;
  private final TailCompleter tailCompleter;
  private final RequestWindow window;

  /**
   * The partitions in which every zone has a voter that has received this node's quiet replicas.
   */
  private final BitSet synchronizedPartitions;

  /** The other voters; empty unless this node votes. */
  private List<Peer> peers = List.of();

  private long generation = -1;
  private long ownMemberId = -1;
  private long voterSinceNanos;
  private boolean isSubstitute;

  /** The changed replicas that the current scan has yet to visit. */
  private int unscannedCount;

  private List<ReplicaSummary> previousSample = List.of();

  PartitionSynchronizer(
      NodeContext context,
      Partition partition,
      TailCompleter tailCompleter,
      RequestWindow window,
      BitSet synchronizedPartitions) {
    this.context = context;
    this.partition = partition;
    this.tailCompleter = tailCompleter;
    this.window = window;
    this.synchronizedPartitions = synchronizedPartitions;
  }

  Partition getPartition() {
    return partition;
  }

  /**
   * Returns true if this node replaced a failed node less than {@code gracePeriod} ago, and that
   * node holds the history and may take the partition back. A move for balance is final.
   */
  boolean isAwaitingPredecessor(Duration gracePeriod) {
    return isSubstitute
        && context.loop().getNanoTime() - voterSinceNanos < gracePeriod.toNanos()
        && hasActivePredecessor(node -> true);
  }

  /** Returns the number of other zones whose voter last reported that it holds every record. */
  int countCompletePeers() {
    return (int) peers.stream().filter(peer -> peer.missingRecordCount == 0).count();
  }

  void updateMembership() {
    // Every change of a voter raises the generation.
    if (partition.getMembership().generation() == generation) {
      return;
    }
    generation = partition.getMembership().generation();
    long memberId = partition.isVoter() ? partition.getMemberId() : -1;
    List<Peer> previousPeers = peers;
    peers = new ArrayList<>();
    previousSample = List.of();
    if (partition.isVoter()) {
      for (Member member : partition.getMembership().members()) {
        if (member.isVoter() && !member.nodeId().equals(context.table().getNodeId())) {
          peers.add(
              previousPeers.stream()
                  .filter(peer -> memberId == ownMemberId && peer.isMember(member))
                  .findFirst()
                  .orElseGet(() -> new Peer(member)));
        }
      }
    }
    if (memberId != ownMemberId) {
      ownMemberId = memberId;
      voterSinceNanos = context.loop().getNanoTime();
      isSubstitute = hasActivePredecessor(node -> node.condition() != NodeInfo.Condition.HEALTHY);
    }
    publishSynchronized();
  }

  void scanReplicas() {
    if (unscannedCount == 0) {
      unscannedCount = partition.countChangedReplicas();
      continueScan();
    }
  }

  private void continueScan() {
    int count = Math.min(unscannedCount, MAX_SCANS_PER_TASK);
    unscannedCount -= count;
    List<Replica> quietReplicas = partition.takeQuietReplicas(count);
    quietReplicas.forEach(tailCompleter::completeTail);
    peers.forEach(peer -> peer.pendingReplicas.addAll(quietReplicas));
    if (unscannedCount > 0) {
      context.loop().execute(this::continueScan);
    } else {
      sendBusySample();
      peers.forEach(Peer::finishScan);
      publishSynchronized();
    }
  }

  private void sendBusySample() {
    // An old state of a segment that has been deleted since must not recreate it on a peer.
    List<ReplicaSummary> sample =
        previousSample.stream()
            .filter(
                summary -> {
                  Replica replica = context.table().findReplica(summary.id());
                  return replica != null && !replica.getState().isDeleted();
                })
            .toList();
    if (!sample.isEmpty()) {
      peers.forEach(peer -> peer.sendSample(sample));
    }
    previousSample =
        peers.isEmpty()
            ? List.of()
            : partition.sampleChangedReplicas(MAX_SAMPLE_REPLICA_COUNT).stream()
                .map(Replica::createSummary)
                .toList();
  }

  private boolean hasActivePredecessor(Predicate<NodeInfo> filter) {
    ClusterState state = context.cluster().getState();
    return partition.getMembership().formerNodeIds().stream()
        .filter(nodeId -> state.getZoneIndex(nodeId) == context.table().getZoneIndex())
        .map(state::getNode)
        .anyMatch(node -> node.mode() == NodeInfo.Mode.ACTIVE && filter.test(node));
  }

  private void publishSynchronized() {
    synchronizedPartitions.set(
        partition.getIndex(),
        peers.size() == partition.getMembership().members().size() - 1
            && peers.stream().allMatch(Peer::isSynchronized));
  }

  private final class Peer {
    private final Member member;
    private final Set<Replica> pendingReplicas = new LinkedHashSet<>();
    private boolean needsAllReplicas = true;

    /** The last replica that was sent while {@link #needsAllReplicas}. */
    private @Nullable QuorumLogId cursor;

    private long restartCount;
    private boolean isSending;
    private int suspectScanCount;
    private long missingRecordCount;

    Peer(Member member) {
      this.member = member;
    }

    boolean isMember(Member other) {
      return member.memberId() == other.memberId() && member.nodeId().equals(other.nodeId());
    }

    boolean isSynchronized() {
      return !needsAllReplicas && suspectScanCount == 0;
    }

    void finishScan() {
      getChannel().connect();
      boolean isResponsive = getChannel().isResponsive();
      suspectScanCount = isResponsive ? Math.max(0, suspectScanCount - 1) : SUSPECT_SCAN_COUNT;
      if (isResponsive || !needsAllReplicas) {
        queueNextPage();
      } else {
        restartFromFirstReplica();
      }
    }

    void sendSample(List<ReplicaSummary> sample) {
      if (needsAllReplicas) {
        return;
      }
      getChannel()
          .request(
              new Synchronize(
                  partition.getIndex(), context.table().getTombstoneGeneration(), sample),
              TIMEOUT,
              message -> {
                if (message instanceof SynchronizeResponse response
                    && response.missingRecordCount() > 0) {
                  suspectScanCount = SUSPECT_SCAN_COUNT;
                  publishSynchronized();
                }
              });
    }

    private void queueNextPage() {
      if (!isSending && (needsAllReplicas || !pendingReplicas.isEmpty())) {
        isSending = true;
        window.submit(member.nodeId(), this::sendPage);
      }
    }

    private boolean sendPage() {
      if (!peers.contains(this)) {
        return false;
      }
      boolean isFullPass = needsAllReplicas;
      if (isFullPass && cursor == null) {
        pendingReplicas.clear();
      }
      Iterator<Replica> replicas =
          (isFullPass ? partition.getReplicasAfter(cursor) : pendingReplicas).iterator();
      List<Replica> page = Partition.takePage(replicas, MAX_PAGE_REPLICA_COUNT);
      boolean isLastPage = !replicas.hasNext();
      if (!isFullPass) {
        page.forEach(pendingReplicas::remove);
      } else if (!page.isEmpty()) {
        cursor = page.getLast().getId();
        page.stream()
            .filter(TailCompleter::hasUncommittedTail)
            .forEach(context.table()::markChanged);
      }
      List<ReplicaSummary> summaries =
          page.stream()
              .filter(replica -> !replica.isRemoved())
              .map(Replica::createSummary)
              .toList();
      long sentRestartCount = restartCount;
      getChannel()
          .request(
              new Synchronize(
                  partition.getIndex(), context.table().getTombstoneGeneration(), summaries),
              TIMEOUT,
              response -> {
                // The pass is complete unless it was restarted while this page was in flight.
                handleResponse(
                    response, isFullPass && isLastPage && restartCount == sentRestartCount);
                publishSynchronized();
                window.release(member.nodeId());
              });
      return true;
    }

    private void handleResponse(Message message, boolean completesFullPass) {
      isSending = false;
      if (!(message instanceof SynchronizeResponse response)
          || response.result() != Result.OK
          || response.memberId() != member.memberId()) {
        restartFromFirstReplica();
        return;
      }
      if (!peers.contains(this)) {
        return;
      }
      missingRecordCount = response.missingRecordCount();
      response.deletedIds().forEach(context.table()::deleteIfPresent);
      needsAllReplicas &= !completesFullPass;
      queueNextPage();
    }

    private void restartFromFirstReplica() {
      restartCount++;
      needsAllReplicas = true;
      cursor = null;
      pendingReplicas.clear();
    }

    private NodeChannel getChannel() {
      return context.peers().getChannel(member.nodeId(), TrafficClass.BULK);
    }
  }
}
