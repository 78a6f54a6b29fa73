package io.puffinwal.protocol.cluster;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The immutable membership of one partition.
 *
 * @param generation raised by every change of a member
 * @param members one per zone, in the order of {@link ClusterState#zones}
 * @param formerNodeIds nodes of earlier members that may still hold records (R19)
 * @param commitZoneMask the commit set, with one bit per zone index: the zones that may have been
 *     in a quorum since the last barrier. It includes every voter. Whatever has reached a quorum is
 *     in the state of a quorum of these zones, unless their disks have lost it (R21)
 * @param barrierZoneMask the voters that have finished their part of a barrier at this generation
 * @param hasConflict true if replicas contradict each other, which stops the partition (R22)
 */
public record Membership(
    long generation,
    List<Member> members,
    List<String> formerNodeIds,
    int commitZoneMask,
    int barrierZoneMask,
    boolean hasConflict) {
  public Membership {
    members = List.copyOf(members);
    formerNodeIds = List.copyOf(formerNodeIds);
  }

  /** Creates a membership whose commit set has every zone, which is safe after any history. */
  public Membership(long generation, List<Member> members, List<String> formerNodeIds) {
    this(generation, members, formerNodeIds, (1 << members.size()) - 1, 0, false);
  }

  /** Returns the membership of a new, empty partition. Each node joins when it first starts. */
  public static Membership createInitial(List<String> nodeIdByZone) {
    return new Membership(
        0,
        nodeIdByZone.stream().map(id -> new Member(id, 0, Member.State.REMOVED, id)).toList(),
        List.of(),
        0,
        0,
        false);
  }

  public int getQuorumSize() {
    return members.size() / 2 + 1;
  }

  public int countVoters() {
    return (int) members.stream().filter(Member::isVoter).count();
  }

  /** R17: returns true if a response from the zone counts toward a quorum of this membership. */
  public boolean isVote(int zoneIndex, long memberId, long responseGeneration) {
    Member member = members.get(zoneIndex);
    return member.isVoter() && member.memberId() == memberId && responseGeneration <= generation;
  }

  /** Returns a mask with the bit of each zone index whose member matches {@code filter}. */
  public int selectZones(Predicate<Member> filter) {
    int zoneMask = 0;
    for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
      zoneMask |= filter.test(members.get(zoneIndex)) ? 1 << zoneIndex : 0;
    }
    return zoneMask;
  }

  public List<Member> listMembers(int zoneMask) {
    return IntStream.range(0, members.size())
        .filter(zoneIndex -> (zoneMask & (1 << zoneIndex)) != 0)
        .mapToObj(members::get)
        .toList();
  }

  public boolean isInCommitSet(int zoneIndex) {
    return (commitZoneMask & (1 << zoneIndex)) != 0;
  }

  /**
   * R21: returns true if the members in {@code readZoneMask} together know everything that has
   * reached a quorum. Every quorum of the commit set must have a continuous member among them, or
   * no unread member that has state: only a minority of disks is faulty, so one of a quorum is
   * current.
   */
  public boolean hasSufficientSources(int readZoneMask) {
    return findUncoveredZones(readZoneMask) == 0;
  }

  /** Returns a mask of the zones of all quorums that fail {@link #hasSufficientSources}. */
  public int findUncoveredZones(int readZoneMask) {
    int uncoveredZoneMask = 0;
    int intactZoneMask = selectZones(member -> !member.isLost());
    int trustedZoneMask = readZoneMask & selectZones(Member::isContinuous);
    for (int subset = commitZoneMask; subset != 0; subset = (subset - 1) & commitZoneMask) {
      if (Integer.bitCount(subset) == getQuorumSize() && (subset & trustedZoneMask) == 0) {
        int requiredZoneMask = subset & intactZoneMask;
        if (requiredZoneMask == 0 || (requiredZoneMask & ~readZoneMask) != 0) {
          uncoveredZoneMask |= subset;
        }
      }
    }
    return uncoveredZoneMask;
  }

  /** R22: returns true if a whole quorum of the commit set is lost, so no join can succeed. */
  public boolean isStateLost() {
    return !hasSufficientSources(commitZoneMask);
  }

  /** Returns true if the voters are a quorum and the commit set also has a vacant zone. */
  public boolean needsBarrier() {
    int voterZoneMask = selectZones(Member::isVoter);
    return voterZoneMask != commitZoneMask && Integer.bitCount(voterZoneMask) >= getQuorumSize();
  }

  /**
   * R21: records that the zone's voter has durably merged sufficient sources at this generation.
   * Once every voter has, each knows all earlier commits, and the commit set shrinks to the voters.
   */
  public Membership completeBarrier(int zoneIndex) {
    if (!needsBarrier() || !members.get(zoneIndex).isVoter()) {
      return this;
    }
    int finishedZoneMask = barrierZoneMask | (1 << zoneIndex);
    return finishedZoneMask == selectZones(Member::isVoter)
        ? new Membership(generation, members, formerNodeIds, finishedZoneMask, 0, hasConflict)
        : new Membership(
            generation, members, formerNodeIds, commitZoneMask, finishedZoneMask, hasConflict);
  }

  /** Returns true if the node is a member, is about to join or holds history. */
  public boolean involvesNode(String nodeId) {
    for (Member member : members) {
      if (member.nodeId().equals(nodeId) || member.targetNodeId().equals(nodeId)) {
        return true;
      }
    }
    return formerNodeIds.contains(nodeId);
  }

  /** Vacates the zone, if it has a voter, and names the node that is to join. */
  public Membership removeVoter(int zoneIndex, String targetNodeId) {
    Member member = members.get(zoneIndex);
    Member.State state = member.isVoter() ? Member.State.REMOVED : member.state();
    return replaceMember(
        zoneIndex, new Member(member.nodeId(), member.memberId(), state, targetNodeId));
  }

  /** Vacates the zone and ends its last voter's continuity. A lost member stays lost (R21). */
  public Membership markRestarted(int zoneIndex) {
    return members.get(zoneIndex).isLost() ? this : changeState(zoneIndex, Member.State.RESTARTED);
  }

  /** Vacates the zone and excludes its last voter from the sources of joins (R20). */
  public Membership markLost(int zoneIndex) {
    return changeState(zoneIndex, Member.State.LOST);
  }

  /** Makes a lost member a restarted source. Only an operator can know that this is safe. */
  public Membership revokeLoss(int zoneIndex) {
    return members.get(zoneIndex).isLost() ? changeState(zoneIndex, Member.State.RESTARTED) : this;
  }

  /** Makes the zone's target node its voter. Only a join at this generation may do so (R18). */
  public Membership completeJoin(int zoneIndex) {
    Member previous = members.get(zoneIndex);
    if (previous.isVoter()) {
      throw new IllegalStateException("Zone already has a voter: zoneIndex=" + zoneIndex);
    }
    String nodeId = previous.targetNodeId();
    Set<String> formerIds = new LinkedHashSet<>(formerNodeIds);
    formerIds.add(previous.nodeId());
    formerIds.remove(nodeId);
    return new Membership(
            generation,
            members,
            List.copyOf(formerIds),
            commitZoneMask | (1 << zoneIndex),
            0,
            hasConflict)
        .replaceMember(zoneIndex, new Member(nodeId, generation + 1, Member.State.VOTER, nodeId));
  }

  public Membership removeFormerNode(String nodeId) {
    return withFormerNodeIds(formerNodeIds.stream().filter(id -> !id.equals(nodeId)).toList());
  }

  /** R22: vacates every zone. No node joins until an operator has cleared the conflict. */
  public Membership markConflict() {
    if (hasConflict) {
      return this;
    }
    Membership stopped = withConflict(true);
    for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
      stopped = stopped.removeVoter(zoneIndex, members.get(zoneIndex).targetNodeId());
    }
    return stopped;
  }

  public Membership clearConflict() {
    return hasConflict ? withConflict(false) : this;
  }

  /** Discards an unfinished barrier, which belongs to one generation. */
  public Membership withGeneration(long newGeneration) {
    return new Membership(newGeneration, members, formerNodeIds, commitZoneMask, 0, hasConflict);
  }

  public Membership withFormerNodeIds(List<String> nodeIds) {
    return new Membership(
        generation, members, nodeIds, commitZoneMask, barrierZoneMask, hasConflict);
  }

  /** The generated method links for milliseconds at the first fault, and then runs interpreted. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Membership membership
            && generation == membership.generation
            && commitZoneMask == membership.commitZoneMask
            && barrierZoneMask == membership.barrierZoneMask
            && hasConflict == membership.hasConflict
            && members.equals(membership.members)
            && formerNodeIds.equals(membership.formerNodeIds));
  }

  @Override
  public int hashCode() {
    return Long.hashCode(addToHash(0));
  }

  /** Mixes every field into {@code initialHash}. The result is part of the wire protocol. */
  long addToHash(long initialHash) {
    long hash = mixHash(initialHash, generation);
    hash = mixHash(hash, commitZoneMask << 9 | barrierZoneMask << 1 | (hasConflict ? 1 : 0));
    for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
      hash = members.get(zoneIndex).addToHash(hash);
    }
    return mixHash(hash, formerNodeIds.hashCode());
  }

  static long mixHash(long hash, long value) {
    return Long.rotateLeft((hash ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  private Membership withConflict(boolean newHasConflict) {
    return new Membership(
        generation + 1, members, formerNodeIds, commitZoneMask, 0, newHasConflict);
  }

  private Membership changeState(int zoneIndex, Member.State state) {
    Member member = members.get(zoneIndex);
    return replaceMember(
        zoneIndex, new Member(member.nodeId(), member.memberId(), state, member.targetNodeId()));
  }

  private Membership replaceMember(int zoneIndex, Member member) {
    List<Member> newMembers = new ArrayList<>(members);
    Member previous = newMembers.set(zoneIndex, member);
    return previous.equals(member)
        ? this
        : new Membership(generation + 1, newMembers, formerNodeIds, commitZoneMask, 0, hasConflict);
  }
}
