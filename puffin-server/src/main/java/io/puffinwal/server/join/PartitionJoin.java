package io.puffinwal.server.join;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RangeCollector;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.CommitSet;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.RecordJoins;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.DeletedLogEvictor;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaRules;
import io.puffinwal.server.replica.ReplicaTable;
import io.puffinwal.server.replica.TailReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to copy a partition's state at one generation. It asks the commit set, merges the
 * last voters' states into this node's replicas, and reports when the result is durable.
 *
 * <p>If this node holds the last voter, its own replicas are one of the sources and only advance,
 * so they remain a valid source when the attempt is abandoned. Otherwise their state may come from
 * a damaged disk and is replaced; only their records, which have checksums, are kept (R20).
 *
 * <p>A voter's attempt is its part of a barrier (R21). It keeps voting, so each replica is merged
 * with the state that it has at the time of the write.
 *
 * <p>It reads and merges one range of ids at a time, which bounds its memory. Quorum logs are
 * independent, so each range needs sufficient sources, but not the same ones.
 */
final class PartitionJoin {
  /** Receives the outcome of an attempt that was not cancelled, never during {@link #start}. */
  interface Listener {
    void handleResult(PartitionJoin join, boolean isDurable);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionJoin.class);

  /** Lets deleted logs leave memory, and spaces the attempts of a node whose heap stays full. */
  private static final Duration HEAP_WAIT_TIMEOUT = Duration.ofSeconds(1);

  /** A restart may add this many replicas and a sixteenth of each range to a full heap. */
  private static final int MIN_RESTART_REPLICA_COUNT = 4;

  private static final int MAX_TAIL_FETCH_COUNT = 64;
  private static final RecordBatch NO_RECORDS = RecordBatch.createEmpty(0);

  private final NodeContext context;
  private final ReplicaTable table;
  private final Partition partition;
  private final Membership membership;
  private final SourceAvailability availability;
  private final ZoneWitnesses witnesses;
  private final Listener listener;
  private final boolean isOwnSource;
  private final boolean isBarrier;
  private final JoinBudget budget;
  private final JoinAdmission admission;
  private final List<JoinSource> sources = new ArrayList<>();
  private @Nullable Merge merge;
  private final RequestScope scope = new RequestScope();

  /** {@link #membership}, but a source whose damaged tail was dropped counts as lost. */
  private Membership sourceMembership;

  /** The last id of the previous range, or null in the first. */
  private @Nullable QuorumLogId afterId;

  private RequestScope rangeScope = new RequestScope();
  private long maxSourceBytes;

  /** True once a copy has been refused. The attempt continues, because its trims free space. */
  private boolean lacksSpace;

  PartitionJoin(
      NodeContext context,
      Partition partition,
      SourceAvailability availability,
      ZoneWitnesses witnesses,
      JoinBudget budget,
      Listener listener) {
    this.budget = budget;
    this.context = context;
    this.partition = partition;
    this.availability = availability;
    this.witnesses = witnesses;
    this.listener = listener;
    table = context.table();
    membership = partition.getMembership();
    isOwnSource = partition.isJoinSource();
    isBarrier = partition.isVoter();
    sourceMembership = membership;
    admission = new JoinAdmission(table, partition, availability);
  }

  /** Returns true if the volume has no space for a tail or a replica that this attempt needs. */
  boolean lacksSpace() {
    return lacksSpace;
  }

  boolean isBarrier() {
    return isBarrier;
  }

  Partition getPartition() {
    return partition;
  }

  /** Returns true if what this attempt has copied entitles the node to join {@code current}. */
  boolean isValidFor(Membership current) {
    return !scope.isClosed()
        && !partition.hasConflict()
        && current.generation() == membership.generation();
  }

  /** Returns true if the node's state permits this attempt's result, and does not show it. */
  boolean isUnrecorded() {
    return isValidFor(partition.getMembership()) && (!isBarrier || partition.needsBarrier());
  }

  RecordJoins.Join describeResult() {
    return new RecordJoins.Join(partition.getIndex(), membership.generation());
  }

  void cancel() {
    if (!scope.isClosed()) {
      partition.resumeEviction();
    }
    scope.close();
    merge = null;
    sources.forEach(JoinSource::discard);
  }

  void start() {
    startRange(null);
    if (availability.createRule(membership).needsZoneWitnesses()) {
      witnesses.requestAnswers(partition);
    }
  }

  private void startRange(@Nullable QuorumLogId newAfterId) {
    afterId = newAfterId;
    merge = null;
    freeRange();
    sources.clear();
    rangeScope = scope.openChild(() -> {});
    maxSourceBytes =
        afterId == null ? budget.getMinSourceBytes() : budget.acquireSourceBytes(rangeScope);
    for (CommitSet.Entry entry : membership.commitSet().entries()) {
      Member member = membership.members().get(entry.zoneIndex());
      if (!entry.nodeId().equals(table.getNodeId())
          && (!isBarrier || (member.isVoter() && member.nodeId().equals(entry.nodeId())))) {
        sources.add(startSource(entry));
      }
    }
    if (sources.isEmpty()) {
      context.loop().executeInGroup(SchedulingGroup.RECOVERY, this::evaluateSources);
    }
  }

  private void freeRange() {
    rangeScope.close();
    sources.forEach(JoinSource::discard);
  }

  /** Reads the failed sources again, and keeps the results of the others. Called periodically. */
  void retrySources() {
    evaluateSources();
    // Only a new attempt reads a discarded source again, and this one fails only when no read is
    // pending. Overlapping retries of two silent sources would prevent that indefinitely.
    boolean needsNewAttempt =
        !isSufficient(selectSources(JoinSource.Status.COMPLETE))
            && !selectSources(JoinSource.Status.DISCARDED).isEmpty();
    if (!scope.isClosed() && merge == null && !needsNewAttempt) {
      sources.replaceAll(
          source ->
              source.getStatus() == JoinSource.Status.FAILED
                  ? startSource(source.getEntry())
                  : source);
    }
  }

  private JoinSource startSource(CommitSet.Entry entry) {
    JoinSource source =
        new JoinSource(context, availability, entry, partition, this::evaluateSources);
    source.startAfter(afterId, maxSourceBytes);
    return source;
  }

  /**
   * Starts merging once the sources are sufficient (R21), which no timeout relaxes. Until a quorum
   * of voters is read it also waits briefly for further sources, which prove tails to be committed.
   */
  private void evaluateSources() {
    if (scope.isClosed() || merge != null) {
      return;
    }
    List<JoinSource> complete = selectSources(JoinSource.Status.COMPLETE);
    List<JoinSource> reading = selectSources(JoinSource.Status.READING);
    if (!isSufficient(complete)) {
      boolean awaitsWitnesses =
          availability
              .createRule(membership)
              .awaitsOnlyZoneWitnesses(selectAnsweredNodes(complete));
      if (awaitsWitnesses) {
        witnesses.requestAnswers(partition);
      }
      if ((reading.isEmpty() && !awaitsWitnesses) || shouldRestartAttempt(reading)) {
        listener.handleResult(this, false);
      }
      return;
    }
    long voterCount = complete.stream().filter(JoinSource::isVoter).count();
    if (voterCount >= membership.getQuorumSize()
        || reading.stream()
            .filter(JoinSource::hasState)
            .allMatch(source -> availability.isUnreachable(source.getEntry().nodeId()))) {
      merge = new Merge(complete);
      merge.start();
    }
  }

  /** A new attempt reads the discarded sources again, so it need not await a silent source. */
  private boolean shouldRestartAttempt(List<JoinSource> readingSources) {
    return !selectSources(JoinSource.Status.DISCARDED).isEmpty()
        && readingSources.stream()
            .noneMatch(source -> availability.isWorking(source.getEntry().nodeId()));
  }

  /** A continuous source with a damaged tail still rules out a later history. */
  private boolean isSufficient(List<JoinSource> completeSources) {
    Predicate<String> hasAnswered = selectAnsweredNodes(completeSources);
    return sourceMembership.hasSufficientSources(hasAnswered)
        && availability.createRule(membership).hasSufficientAnswers(hasAnswered);
  }

  private Predicate<String> selectAnsweredNodes(List<JoinSource> completeSources) {
    return nodeId ->
        nodeId.equals(table.getNodeId())
            || (membership.commitSet().containsNode(nodeId)
                ? JoinSource.includesNode(completeSources, nodeId)
                : witnesses.hasAnswered(partition, nodeId));
  }

  private List<JoinSource> selectSources(JoinSource.Status status) {
    return sources.stream().filter(source -> source.getStatus() == status).toList();
  }

  /**
   * The merge of one range from one set of sources. It is replaced if one of them cannot supply its
   * tail.
   */
  private final class Merge {
    private final List<JoinSource> completeSources;
    private final ListIterator<JoinSource> remainingSources;
    private final RequestScope tailScope = rangeScope.openChild(() -> {});
    private Iterator<QuorumLogId> remainingIds = Collections.emptyIterator();

    /** The last id of the range, or null if it ends with the partition. */
    private final @Nullable QuorumLogId lastId;

    private int fetchCount;
    private boolean isMergeScheduled;
    private boolean isFinished;

    Merge(List<JoinSource> completeSources) {
      this.completeSources = completeSources;
      remainingSources = completeSources.listIterator();
      lastId =
          completeSources.stream()
              .map(JoinSource::getLastId)
              .filter(Objects::nonNull)
              .min(Comparator.naturalOrder())
              .orElse(null);
      if (lastId != null) {
        completeSources.forEach(source -> source.truncateRange(lastId));
      }
    }

    void start() {
      if (findHeapRefusal() == null) {
        startAdmittedMerges();
      } else {
        context.loop().schedule(HEAP_WAIT_TIMEOUT.toNanos(), this::retryAdmission);
      }
    }

    /** Returns why this node must not add the replicas of the range that it lacks, or null. */
    private @Nullable String findHeapRefusal() {
      String refusal = table.getAdmissionPolicy().findCopyRefusal();
      return refusal != null && completeSources.stream().anyMatch(this::addsTooManyReplicas)
          ? refusal
          : null;
    }

    /**
     * A restart may add the few replicas that it has missed. Otherwise a cluster whose heaps are
     * all full would have no voter through which to free them.
     */
    private boolean addsTooManyReplicas(JoinSource source) {
      long missingCount =
          source.getStates().entrySet().stream()
              .filter(entry -> table.findReplica(entry.getKey()) == null)
              .filter(
                  entry ->
                      !isOwnSource
                          || !DeletedLogEvictor.isEvictable(entry.getKey(), entry.getValue()))
              .count();
      return missingCount
          > (isOwnSource ? MIN_RESTART_REPLICA_COUNT + source.getStates().size() / 16 : 0);
    }

    private void retryAdmission() {
      if (merge != this) {
        return;
      }
      String refusal = findHeapRefusal();
      if (refusal == null) {
        startAdmittedMerges();
      } else {
        LOGGER.warn(refusal);
        listener.handleResult(PartitionJoin.this, false);
      }
    }

    private void startAdmittedMerges() {
      if (isOwnSource) {
        scheduleMerges();
      } else {
        partition.limitEviction(afterId);
        context
            .loop()
            .executeInGroup(SchedulingGroup.RECOVERY, () -> removeUnknownReplicas(afterId));
      }
    }

    /** No source knows these, so they were never committed or their tombstones have expired. */
    private void removeUnknownReplicas(@Nullable QuorumLogId checkedId) {
      if (merge != this) {
        return;
      }
      Iterator<Replica> replicas = partition.getReplicasAfter(checkedId).iterator();
      while (replicas.hasNext()) {
        Replica replica = replicas.next();
        QuorumLogId id = replica.getId();
        if (lastId != null && id.compareTo(lastId) > 0) {
          break;
        }
        if (!isKnown(id, completeSources)) {
          table.remove(replica);
          replicas = partition.getReplicasAfter(id).iterator();
        }
        if (replicas.hasNext() && context.loop().shouldYield()) {
          context.loop().executeInGroup(SchedulingGroup.RECOVERY, () -> removeUnknownReplicas(id));
          return;
        }
      }
      scheduleMerges();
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
        context.loop().executeInGroup(SchedulingGroup.RECOVERY, this::mergeNextLogs);
      }
    }

    private void mergeNextLogs() {
      isMergeScheduled = false;
      while (merge == this && hasRemainingIds()) {
        if (fetchCount >= (admission.admitsConcurrentFetches() ? MAX_TAIL_FETCH_COUNT : 1)) {
          return;
        }
        QuorumLogId id = remainingIds.next();
        if (!isKnown(id, completeSources.subList(0, remainingSources.previousIndex()))) {
          loadAndMergeLog(id);
        }
        if (context.loop().shouldYield()) {
          scheduleMerges();
          return;
        }
      }
      if (merge == this && fetchCount == 0 && !isFinished) {
        isFinished = true;
        finishRange();
      }
    }

    private void finishRange() {
      if (!isOwnSource && !lacksSpace) {
        // The untrusted pages stay until the merged states override them, so an abandoned attempt
        // loses nothing.
        table.getDeletedLogs().removePages(partition.getIndex(), afterId, lastId);
      }
      // Recording the result may take as long as an outage of the metadata store.
      freeRange();
      if (lastId == null) {
        partition.resumeEviction();
        context.durability().runWhenDurable(this::reportResult);
      } else {
        // Waiting for the disk bounds the journal's backlog.
        context.durability().runWhenDurable(this::startNextRange);
      }
    }

    private void startNextRange() {
      if (merge == this) {
        startRange(lastId);
      }
    }

    private void loadAndMergeLog(QuorumLogId id) {
      if (!isOwnSource || table.isStateLoaded(id)) {
        mergeLog(id, NO_RECORDS);
      } else {
        fetchCount++;
        table.loadState(id, () -> mergeLoadedLog(id));
      }
    }

    private void mergeLoadedLog(QuorumLogId id) {
      if (merge != this) {
        return;
      }
      if (table.isStateLoaded(id)) {
        fetchCount--;
        mergeLog(id, NO_RECORDS);
        scheduleMerges();
      } else {
        listener.handleResult(PartitionJoin.this, false);
      }
    }

    private void reportResult() {
      if (merge == this) {
        listener.handleResult(PartitionJoin.this, !lacksSpace);
      }
    }

    private ReplicaState computeMergedState(QuorumLogId id) {
      ReplicaState own =
          isOwnSource ? table.getState(id) : ReplicaTable.getStateOrEmpty(table.findReplica(id));
      return Objects.requireNonNullElse(
          JoinSource.mergeStates(
              table, membership, id, isOwnSource ? own : ReplicaState.EMPTY, completeSources),
          own);
    }

    /**
     * Stores the merged state if this node has its tail, counting {@code tail}, or fetches the
     * tail.
     */
    private void mergeLog(QuorumLogId id, RecordBatch tail) {
      Replica replica = table.findReplica(id);
      ReplicaState merged = computeMergedState(id);
      long startIndex = Replica.findMissingIndex(replica, merged.commit().end());
      long endIndex = merged.position().end();
      boolean keepsOwnPosition =
          isOwnSource
              && !merged
                  .position()
                  .withoutTruncation()
                  .isAfter(ReplicaTable.getStateOrEmpty(replica).position());
      if (replica == null && !admission.admitsReplica()) {
        lacksSpace = true;
      } else if (id.isMetadataLog() || keepsOwnPosition || startIndex >= endIndex) {
        storeState(id, merged, NO_RECORDS);
      } else {
        boolean isFetched = tail.firstIndex() <= startIndex && tail.getEndIndex() >= endIndex;
        mergeTail(
            id, merged, startIndex, isFetched ? tail.slice(startIndex, endIndex) : NO_RECORDS);
      }
    }

    /** {@code records} are those from {@code startIndex} on, or empty before their fetch. */
    private void mergeTail(
        QuorumLogId id, ReplicaState merged, long startIndex, RecordBatch records) {
      Replica replica = table.findReplica(id);
      if (lacksSpace || !admission.admitsTail(records.getSizeBytes())) {
        lacksSpace = true;
        if (replica != null) {
          table.store(
              id, replica, ReplicaRules.applyPeerState(id, replica.getState(), merged), NO_RECORDS);
        }
      } else if (records.count() > 0) {
        storeState(id, merged, records);
      } else {
        fetchCount++;
        fetchTail(id, startIndex, merged.position().withoutTruncation());
      }
    }

    private void storeState(QuorumLogId id, ReplicaState state, RecordBatch records) {
      if (isOwnSource && id.isMetadataLog()) {
        table.update(id, _ -> state);
      } else if (isOwnSource) {
        table.store(id, table.findReplica(id), state, records);
      } else {
        table.replaceState(id, state, records);
      }
    }

    /**
     * Asks the donors, which hold {@code position}, and then the sources with a part of the tail.
     */
    private void fetchTail(QuorumLogId id, long startIndex, Position position) {
      List<JoinSource> donors =
          completeSources.stream()
              .filter(source -> !position.isAfter(getSourceState(source, id).position()))
              .toList();
      List<JoinSource> holders = new ArrayList<>(donors);
      completeSources.stream()
          .filter(
              source ->
                  !donors.contains(source)
                      && getSourceState(source, id).position().end() > startIndex)
          .forEach(holders::add);
      context
          .tails()
          .readTail(
              new TailReader.Request(
                  id,
                  () -> startIndex,
                  position.end(),
                  holders.stream().map(holder -> holder.getEntry().nodeId()).toList(),
                  TrafficClass.CONTROL,
                  /* skipsUnresponsiveSources= */ false,
                  availability.getRouter()::selectRecipient),
              tailScope,
              outcome -> {
                if (merge != this) {
                  return;
                }
                if (outcome == RangeCollector.Incomplete.UNAVAILABLE) {
                  handleUnavailableTail(id, donors);
                  return;
                }
                fetchCount--;
                if (outcome instanceof RangeCollector.Complete complete) {
                  mergeLog(id, complete.records());
                } else {
                  // Only a writer that violates the protocol leaves a tail too large to collect.
                  // Backfill copies it, so that it blocks no other log's join.
                  storeState(id, computeMergedState(id), NO_RECORDS);
                }
                scheduleMerges();
              });
    }

    /**
     * A donor that reports its tail as damaged is one of the faulty minority. If the other sources
     * suffice without it, they hold whatever part of that tail is committed. Any other failure says
     * nothing about the donor's disk, so the join must do without the donor or read it again.
     */
    private void handleUnavailableTail(QuorumLogId id, List<JoinSource> donors) {
      boolean isDamaged =
          !donors.isEmpty() && donors.stream().allMatch(donor -> donor.hasDamagedTail(id));
      for (JoinSource donor : donors) {
        if (isDamaged) {
          sourceMembership = sourceMembership.markLost(donor.getEntry().zoneIndex());
          donor.dropTail(id);
        } else {
          donor.discard();
        }
      }
      if (isDamaged && isSufficient(completeSources)) {
        fetchCount--;
        mergeLog(id, NO_RECORDS);
        scheduleMerges();
      } else {
        // Sources that answer after this merge has started may make the next one sufficient.
        merge = null;
        tailScope.close();
        evaluateSources();
      }
    }

    private static boolean isKnown(QuorumLogId id, List<JoinSource> sources) {
      return sources.stream().anyMatch(source -> source.getStates().containsKey(id));
    }

    private static ReplicaState getSourceState(JoinSource source, QuorumLogId id) {
      return source.getStates().getOrDefault(id, ReplicaState.EMPTY);
    }
  }
}
