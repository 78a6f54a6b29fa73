package io.puffinwal.server.replica;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** This node's role in one partition, and its replicas there. */
public final class Partition {
  /** A message of replica states ends once its metadata entries and cursors reach this size. */
  public static final int MAX_PAGE_ENTRY_BYTES = 1 << 20;

  private final int index;
  private final String nodeId;
  private final int zoneIndex;
  final TreeMap<QuorumLogId, Replica> replicas = new TreeMap<>();
  final SequencedSet<Replica> incompleteReplicas = new LinkedHashSet<>();
  private final PartitionDigests digests = new PartitionDigests();
  long missingRecordCount;
  long missingOrphanRecordCount;
  private Membership membership;
  private long generation;
  private long memberId;
  private boolean isVoter;
  private boolean hasUnrecordedConflict;
  private Predicate<LogName> evictionFilter = _ -> true;

  /** Runs after each change of {@link #allowsEviction}. */
  Runnable evictionListener = () -> {};

  Partition(int index, String nodeId, int zoneIndex, Membership membership) {
    this.index = index;
    this.nodeId = nodeId;
    this.zoneIndex = zoneIndex;
    this.membership = membership;
    updateMembership(membership);
  }

  public int getIndex() {
    return index;
  }

  public Membership getMembership() {
    return membership;
  }

  /** Returns the current or last voter of this node's zone, which may be on another node. */
  public Member getZoneMember() {
    return membership.members().get(zoneIndex);
  }

  public boolean isVoter() {
    return isVoter;
  }

  /**
   * R22: returns true if replicas contradict each other. This node then neither votes nor joins.
   */
  public boolean hasConflict() {
    return hasUnrecordedConflict || membership.hasConflict();
  }

  /** Returns true if this node answers as a voter. A recorded conflict leaves no voter. */
  public boolean isServing() {
    return isVoter && !hasUnrecordedConflict;
  }

  /** Sets whether this node has found a conflict that the cluster state does not show yet. */
  public void setUnrecordedConflict(boolean isUnrecorded) {
    hasUnrecordedConflict = isUnrecorded;
  }

  /**
   * R20: marks the replicas and pages after {@code lastTrustedId}, or all if it is null, as not yet
   * replaced by a join. The eviction of deleted logs must not copy them into a trusted page.
   */
  public void limitEviction(@Nullable QuorumLogId lastTrustedId) {
    evictionFilter = name -> lastTrustedId != null && name.compareTo(lastTrustedId.name()) <= 0;
    evictionListener.run();
  }

  /** Ends {@link #limitEviction}. */
  public void resumeEviction() {
    evictionFilter = _ -> true;
    evictionListener.run();
  }

  boolean allowsEviction(LogName name) {
    return evictionFilter.test(name);
  }

  /** Returns true if this node holds the zone's last voter and its protocol state is intact. */
  public boolean isJoinSource() {
    return getZoneMember().nodeId().equals(nodeId) && !getZoneMember().isLost();
  }

  /** Returns true if the zone is vacant and this node is to fill it. */
  public boolean isJoinTarget() {
    return !getZoneMember().isVoter() && getZoneMember().targetNodeId().equals(nodeId);
  }

  /** Returns true if this node votes and has yet to do its part of a barrier (R21). */
  public boolean needsBarrier() {
    return isVoter
        && membership.needsBarrier()
        && (membership.barrierZoneMask() & (1 << zoneIndex)) == 0;
  }

  /** Returns the member id for responses. Meaningful only for a voter or a join source. */
  public long getMemberId() {
    return memberId;
  }

  /** Returns {@link Membership#getResponseGeneration}, for responses (R17). */
  public long getGeneration() {
    return generation;
  }

  public long getMissingRecordCount() {
    return missingRecordCount;
  }

  /** Returns a view of the replicas that lack retained records. */
  public Collection<Replica> getIncompleteReplicas() {
    return Collections.unmodifiableSet(incompleteReplicas);
  }

  /** Returns each replica that lacks retained records in turn. There must be one. */
  public Replica selectNextIncompleteReplica() {
    Replica replica = incompleteReplicas.getFirst();
    incompleteReplicas.addLast(replica);
    return replica;
  }

  /**
   * Returns a view of the replicas in memory after {@code afterId}, or of all, in the order of
   * their ids.
   */
  public Collection<Replica> getReplicasAfter(@Nullable QuorumLogId afterId) {
    return (afterId == null ? replicas : replicas.tailMap(afterId, false)).values();
  }

  public PartitionDigests getDigests() {
    return digests;
  }

  /** Consumes and returns as many replicas as fit in one message, at most {@code maxCount}. */
  public static List<Replica> takePage(Iterator<Replica> replicas, int maxCount) {
    return takePage(replicas, maxCount, Replica::getState);
  }

  static <T> List<T> takePage(
      Iterator<T> replicas, int maxCount, Function<T, ReplicaState> getState) {
    List<T> page = new ArrayList<>();
    int entryBytes = 0;
    while (replicas.hasNext() && page.size() < maxCount && entryBytes < MAX_PAGE_ENTRY_BYTES) {
      T replica = replicas.next();
      page.add(replica);
      entryBytes += getState.apply(replica).getVariableSizeBytes();
    }
    return page;
  }

  void updateMembership(Membership newMembership) {
    membership = newMembership;
    Member member = getZoneMember();
    boolean wasVoter = isVoter;
    isVoter = member.isVoter() && member.nodeId().equals(nodeId);
    memberId = member.memberId();
    generation = newMembership.getResponseGeneration();
    if (wasVoter && !isVoter) {
      // An acknowledgement belongs to one member; a later member on this node must not repeat it.
      replicas.values().forEach(replica -> replica.earlierAcknowledged = Position.ZERO);
    }
  }
}
