package io.puffinwal.server.join;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RangeCollector;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.CommitTracker;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaRules;
import io.puffinwal.server.replica.ReplicaTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to copy a partition's state at one generation. It reads the last voters, merges their
 * states into this node's replicas, and reports when the result is durable.
 *
 * <p>If this node holds the last voter, its own replicas are one of the sources and only advance,
 * so they remain a valid source when the attempt is abandoned. Otherwise they are history: their
 * records and what they know to be committed are kept, and the rest is replaced.
 */
final class PartitionJoin {
  /** Receives the outcome of an attempt that was not cancelled, never during {@link #start}. */
  interface Listener {
    void handleResult(PartitionJoin join, boolean isDurable);
  }

  private static final int MAX_TAIL_FETCH_COUNT = 64;
  private static final int MAX_REPLICAS_PER_TASK = 128;

  private final NodeContext context;
  private final ReplicaTable table;
  private final Partition partition;
  private final Membership membership;
  private final SourceAvailability availability;
  private final Listener listener;
  private final boolean isOwnSource;
  private final List<JoinSource> sources = new ArrayList<>();
  private @Nullable Merge merge;
  private boolean isCancelled;

  PartitionJoin(
      NodeContext context,
      Partition partition,
      SourceAvailability availability,
      Listener listener) {
    this.context = context;
    this.partition = partition;
    this.availability = availability;
    this.listener = listener;
    table = context.table();
    membership = partition.getMembership();
    isOwnSource = partition.isJoinSource();
  }

  Partition getPartition() {
    return partition;
  }

  boolean isCurrent() {
    return isValidFor(partition.getMembership());
  }

  /** Returns true if what this attempt has copied entitles the node to join {@code current}. */
  boolean isValidFor(Membership current) {
    return !isCancelled
        && current.generation() == membership.generation()
        && current.members().get(table.getZoneIndex()).targetNodeId().equals(table.getNodeId());
  }

  void cancel() {
    isCancelled = true;
    merge = null;
    sources.forEach(JoinSource::discard);
  }

  void start() {
    for (Member member : membership.members()) {
      if (member.state() != Member.State.LOST && !member.nodeId().equals(table.getNodeId())) {
        sources.add(startSource(member));
      }
    }
  }

  /** Reads the failed sources again, and keeps the results of the others. Called periodically. */
  void retrySources() {
    evaluateSources();
    // Only a new attempt reads a discarded source again, and this one fails only when no read is
    // pending. Overlapping retries of two silent sources would prevent that indefinitely.
    boolean needsNewAttempt =
        !hasCompleteMajority() && countSources(JoinSource.Status.DISCARDED) > 0;
    if (!isCancelled && merge == null && !needsNewAttempt) {
      sources.replaceAll(
          source ->
              source.getStatus() == JoinSource.Status.FAILED
                  ? startSource(source.getMember())
                  : source);
    }
  }

  private JoinSource startSource(Member member) {
    JoinSource source =
        new JoinSource(context, availability, member, partition, this::evaluateSources);
    source.start();
    return source;
  }

  /**
   * Starts merging once enough sources have answered. A removed member may have restarted on a disk
   * that was rolled back past its last recorded mark, so a majority that needs one waits for every
   * reachable source (R21).
   */
  private void evaluateSources() {
    if (isCancelled || merge != null) {
      return;
    }
    List<JoinSource> complete = new ArrayList<>();
    int voterCount = 0;
    boolean isReading = false;
    boolean hasReadAllReachable = true;
    for (JoinSource source : sources) {
      if (source.getStatus() == JoinSource.Status.COMPLETE) {
        complete.add(source);
        voterCount += source.getMember().isVoter() ? 1 : 0;
      } else {
        isReading |= source.getStatus() == JoinSource.Status.READING;
        hasReadAllReachable &=
            source.getStatus() == JoinSource.Status.DISCARDED
                || availability.isUnreachable(source.getMember().nodeId());
      }
    }
    boolean hasMajority = hasCompleteMajority();
    if (voterCount >= membership.getQuorumSize() || (hasMajority && hasReadAllReachable)) {
      merge = new Merge(complete);
      merge.start();
    } else if (!isReading && !hasMajority) {
      listener.handleResult(this, false);
    }
  }

  private boolean hasCompleteMajority() {
    return countSources(JoinSource.Status.COMPLETE) + (isOwnSource ? 1 : 0)
        >= membership.getQuorumSize();
  }

  private long countSources(JoinSource.Status status) {
    return sources.stream().filter(source -> source.getStatus() == status).count();
  }

  /** The merge of one set of sources. It is replaced if one of them cannot supply its tail. */
  private final class Merge {
    private final List<JoinSource> completeSources;
    private final ListIterator<JoinSource> remainingSources;
    private Iterator<QuorumLogId> remainingIds = Collections.emptyIterator();
    private int fetchCount;
    private boolean isMergeScheduled;
    private boolean isFinished;

    Merge(List<JoinSource> completeSources) {
      this.completeSources = completeSources;
      remainingSources = completeSources.listIterator();
    }

    void start() {
      if (isOwnSource) {
        scheduleMerges();
      } else {
        context.loop().execute(() -> removeUnknownReplicas(null));
      }
    }

    /** No majority knows these, so they were never committed or their tombstones have expired. */
    private void removeUnknownReplicas(@Nullable QuorumLogId afterId) {
      if (merge != this) {
        return;
      }
      Iterator<Replica> replicas = partition.getReplicasAfter(afterId).iterator();
      List<Replica> page = Partition.takePage(replicas, MAX_REPLICAS_PER_TASK);
      boolean isLastPage = !replicas.hasNext();
      page.stream()
          .filter(replica -> !isKnown(replica.getId(), completeSources))
          .forEach(table::remove);
      if (isLastPage) {
        scheduleMerges();
      } else {
        context.loop().execute(() -> removeUnknownReplicas(page.getLast().getId()));
      }
    }

    private boolean hasRemainingIds() {
      while (!remainingIds.hasNext() && remainingSources.hasNext()) {
        remainingIds = remainingSources.next().getStates().keySet().iterator();
      }
      return remainingIds.hasNext();
    }

    /** One socket read holds many responses, so none of them merges in its own callback. */
    private void scheduleMerges() {
      if (!isMergeScheduled) {
        isMergeScheduled = true;
        context.loop().execute(this::mergeNextLogs);
      }
    }

    private void mergeNextLogs() {
      isMergeScheduled = false;
      for (int count = 0; merge == this && hasRemainingIds(); count++) {
        if (fetchCount >= MAX_TAIL_FETCH_COUNT) {
          return;
        }
        if (count == MAX_REPLICAS_PER_TASK) {
          scheduleMerges();
          return;
        }
        QuorumLogId id = remainingIds.next();
        if (!isKnown(id, completeSources.subList(0, remainingSources.previousIndex()))) {
          mergeLog(id);
        }
      }
      if (merge == this && fetchCount == 0 && !isFinished) {
        isFinished = true;
        context.durability().runWhenDurable(this::reportDurable);
      }
    }

    private void reportDurable() {
      if (merge == this) {
        listener.handleResult(PartitionJoin.this, true);
      }
    }

    private ReplicaState computeMergedState(QuorumLogId id) {
      ReplicaState own = ReplicaTable.getStateOrEmpty(table.findReplica(id));
      ReplicaState merged = isOwnSource ? own : ReplicaState.EMPTY;
      CommitTracker tracker = new CommitTracker(membership.members().size());
      for (JoinSource source : completeSources) {
        merged = ReplicaRules.mergeSources(merged, getSourceState(source, id));
        source.recordAcknowledgement(id, membership.members().indexOf(source.getMember()), tracker);
      }
      // Commit notices lag, so most tails are committed although no source knows it. Proving that
      // here leaves them to background repair, and the join fetches only records still in flight.
      merged = ReplicaRules.applyCommit(id, merged, tracker.computeCommit(membership));
      return ReplicaRules.mergeHistory(id, merged, own);
    }

    private void mergeLog(QuorumLogId id) {
      Replica replica = table.findReplica(id);
      ReplicaState merged = computeMergedState(id);
      long startIndex = Replica.findMissingIndex(replica, merged.commit().end());
      boolean keepsOwnPosition =
          isOwnSource && merged.position().equals(ReplicaTable.getStateOrEmpty(replica).position());
      if (id.isMetadataLog() || keepsOwnPosition || startIndex >= merged.position().end()) {
        table.store(id, replica, merged, RecordBatch.createEmpty(0));
        return;
      }
      fetchCount++;
      fetchTail(id, startIndex, merged.position(), 0);
    }

    /** Asks the sources that hold {@code position} in turn, starting at {@code sourceIndex}. */
    private void fetchTail(QuorumLogId id, long startIndex, Position position, int sourceIndex) {
      List<JoinSource> donors =
          completeSources.stream()
              .filter(source -> getSourceState(source, id).position().equals(position))
              .toList();
      if (sourceIndex == donors.size()) {
        donors.forEach(JoinSource::discard);
        merge = null;
        evaluateSources();
        return;
      }
      JoinSource donor = donors.get(sourceIndex);
      donor.readTail(
          id,
          startIndex,
          position.end(),
          outcome -> {
            if (merge != this) {
              return;
            }
            if (outcome == RangeCollector.Incomplete.UNAVAILABLE) {
              fetchTail(id, startIndex, position, sourceIndex + 1);
              return;
            }
            // Only a writer that violates the protocol leaves a tail too large to collect. Backfill
            // copies it, so that it blocks no other log's join.
            RecordBatch tail =
                outcome instanceof RangeCollector.Complete complete
                    ? complete.records()
                    : RecordBatch.createEmpty(0);
            fetchCount--;
            table.store(id, table.findReplica(id), computeMergedState(id), tail);
            scheduleMerges();
          });
    }

    private static boolean isKnown(QuorumLogId id, List<JoinSource> sources) {
      return sources.stream().anyMatch(source -> source.getStates().containsKey(id));
    }

    private static ReplicaState getSourceState(JoinSource source, QuorumLogId id) {
      return source.getStates().getOrDefault(id, ReplicaState.EMPTY);
    }
  }
}
