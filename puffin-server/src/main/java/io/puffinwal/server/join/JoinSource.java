package io.puffinwal.server.join;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.CommitSet;
import io.puffinwal.protocol.cluster.CommitTracker;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.JoinRead;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.ReplicaPage;
import io.puffinwal.protocol.message.ReplicaSummary;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.server.metadata.Lineage;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.ReplicaRules;
import io.puffinwal.server.replica.ReplicaTable;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of one partition's state from another node of the commit set. A node that is not an
 * intact last voter is only a witness, and answers with no replica (R21).
 */
final class JoinSource {
  /** The heap that an id and its state need, without the name, the entry and the cursors. */
  private static final int HEAP_BYTES_PER_STATE = 320;

  /** The progress of the read. */
  enum Status {
    READING,
    COMPLETE,
    FAILED,
    /** It cannot supply its own tail, or is no longer needed. */
    DISCARDED
  }

  private final NodeContext context;
  private final SourceAvailability availability;
  private final Member member;
  private final CommitSet.Entry entry;
  private final int partitionIndex;
  private final long generation;
  private final Lineage.Write generationOrigin;
  private final Runnable onStatusChange;
  private Map<QuorumLogId, ReplicaState> states = new LinkedHashMap<>();
  private final Set<QuorumLogId> damagedTailIds = new HashSet<>();
  private Status status = Status.READING;
  private boolean hasLostPage;
  private @Nullable LogName lastName;
  private long remainingBytes = Long.MAX_VALUE;
  private @Nullable QuorumLogId lastId;

  JoinSource(
      NodeContext context,
      SourceAvailability availability,
      CommitSet.Entry entry,
      Partition partition,
      Runnable onStatusChange) {
    this.context = context;
    this.availability = availability;
    this.entry = entry;
    member = partition.getMembership().members().get(entry.zoneIndex());
    this.onStatusChange = onStatusChange;
    partitionIndex = partition.getIndex();
    generation = partition.getMembership().generation();
    generationOrigin = context.cluster().getGenerationOrigin(partitionIndex);
  }

  static boolean includesNode(List<JoinSource> sources, String nodeId) {
    return sources.stream().anyMatch(source -> source.entry.nodeId().equals(nodeId));
  }

  CommitSet.Entry getEntry() {
    return entry;
  }

  boolean hasState() {
    return member.nodeId().equals(entry.nodeId()) && !member.isLost();
  }

  boolean isVoter() {
    return hasState() && member.isVoter();
  }

  Status getStatus() {
    return status;
  }

  Map<QuorumLogId, ReplicaState> getStates() {
    return states;
  }

  /** Returns the last id of a complete read's range, or null if it ends with the partition. */
  @Nullable QuorumLogId getLastId() {
    return lastId;
  }

  /** Ends a complete read's range at {@code newLastId}, which must not extend it. */
  void truncateRange(QuorumLogId newLastId) {
    lastId = newLastId;
    states.keySet().removeIf(id -> id.compareTo(newLastId) > 0);
  }

  /** Returns true if the read failed at a page of deleted logs whose checksum is wrong. */
  boolean hasLostPage() {
    return hasLostPage;
  }

  /**
   * R18: merges the sources' states of {@code id} into {@code own}. Returns null for contradicting
   * metadata entries, which stop the partition and stay where they are for the operator.
   */
  static @Nullable ReplicaState mergeStates(
      ReplicaTable table,
      Membership membership,
      QuorumLogId id,
      ReplicaState own,
      List<JoinSource> sources) {
    ReplicaState merged = own;
    CommitTracker tracker = new CommitTracker(membership.members().size(), id);
    for (JoinSource source : sources) {
      ReplicaState sourceState = source.states.getOrDefault(id, ReplicaState.EMPTY);
      if (!table.checkConsistency(id, merged, sourceState) && id.isMetadataLog()) {
        return null;
      }
      merged = ReplicaRules.mergeSources(merged, sourceState);
      source.recordAcknowledgement(id, membership, tracker);
    }
    // Commit notices lag, so most tails are committed although no source knows it. Proving that
    // here leaves them to background repair, and the join fetches only records still in flight.
    return ReplicaRules.applyCommit(id, merged, tracker.computeCommit(membership));
  }

  /** Records what the source has acknowledged of {@code id} (R5), as it would tell a reader. */
  private void recordAcknowledgement(QuorumLogId id, Membership membership, CommitTracker tracker) {
    ReplicaState state = states.get(id);
    if (state != null && state.isPositionAcknowledged()) {
      tracker.recordAcknowledgement(
          entry.zoneIndex(),
          member.memberId(),
          membership.getResponseGeneration(),
          state.position());
    }
  }

  /** Returns true if the source itself has reported that it lacks a part of the tail. */
  boolean hasDamagedTail(QuorumLogId id) {
    return damagedTailIds.contains(id);
  }

  /**
   * Ignores the source's uncommitted tail of {@code id}, and keeps its promise and commit position.
   */
  void dropTail(QuorumLogId id) {
    states.computeIfPresent(id, (_, state) -> state.withPosition(state.commit(), state.entry()));
  }

  /** Stops using this source, stops reading from it, and frees its states. */
  void discard() {
    status = Status.DISCARDED;
    states = new LinkedHashMap<>();
  }

  /** Reads the states after {@code afterId}, if any, until their heap reaches {@code maxBytes}. */
  void startAfter(@Nullable QuorumLogId afterId, long maxBytes) {
    remainingBytes = maxBytes;
    requestPage(afterId == null ? List.of() : List.of(afterId));
  }

  /** Reads only the metadata logs after {@code afterName}, if any, up to {@code lastName}. */
  void startRange(@Nullable LogName afterName, LogName lastName) {
    this.lastName = lastName;
    requestPage(
        afterName == null ? List.of() : List.of(new QuorumLogId(afterName, partitionIndex, 0, 0)));
  }

  private void requestPage(List<QuorumLogId> after) {
    availability.recordRequest(entry.nodeId());
    var read =
        new JoinRead(
            partitionIndex,
            generation,
            generationOrigin.version(),
            generationOrigin.writerId(),
            after);
    availability.getRouter().sendJoinRead(entry.nodeId(), read, this::handlePage);
  }

  /** Sets {@link #lastId} if {@code page} exhausts {@link #remainingBytes}. */
  private void addStates(ReplicaPage page) {
    // R15: a stamp above the stored generation could be decoded as a lower one after a restart.
    boolean keepsStamps =
        page.tombstoneGeneration() <= context.cluster().getState().tombstoneGeneration();
    Iterator<ReplicaSummary> summaries = page.replicas().iterator();
    while (summaries.hasNext() && lastId == null) {
      ReplicaSummary summary = summaries.next();
      ReplicaState state = summary.state();
      states.put(summary.id(), state.isDeleted() && !keepsStamps ? ReplicaState.TOMBSTONE : state);
      remainingBytes -=
          HEAP_BYTES_PER_STATE
              + summary.id().name().getLength()
              + summary.state().getVariableSizeBytes();
      if (remainingBytes <= 0 && (summaries.hasNext() || page.hasMore())) {
        lastId = summary.id();
      }
    }
  }

  private void handlePage(Message response) {
    if (response instanceof ReplicaPage page
        && page.result() == Result.OK
        && page.isValidFor(partitionIndex)) {
      availability.recordSuccess(entry.nodeId());
      if (status != Status.READING) {
        return;
      }
      context.table().raiseTombstoneGeneration(page.tombstoneGeneration());
      damagedTailIds.addAll(page.damagedTailIds());
      addStates(page);
      if (page.hasMore()
          && lastId == null
          && (lastName == null || page.replicas().getLast().id().name().compareTo(lastName) < 0)) {
        requestPage(List.of(page.replicas().getLast().id()));
        return;
      }
      status = Status.COMPLETE;
    } else if (status == Status.READING) {
      status = Status.FAILED;
      hasLostPage = response instanceof ReplicaPage page && page.result() == Result.NOT_STORED;
    }
    onStatusChange.run();
  }
}
