package io.puffinwal.protocol.cluster;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The immutable membership of one partition.
 *
 * @param generation raised by every change of a member, every proposal, and every start of a node
 *     of the commit set
 * @param members one per zone, in the order of {@link ClusterState#zones}
 * @param formerNodeIds nodes of earlier members that may still hold records (R19)
 * @param commitSet includes every voter. Whatever has reached a quorum is in the state of a quorum
 *     of its nodes, unless their disks have lost it (R21)
 * @param barrierZoneMask the voters that have finished their part of a barrier at this generation
 * @param hasConflict true if replicas contradict each other, which stops the partition (R22)
 */
public record Membership(
    long generation,
    List<Member> members,
    List<String> formerNodeIds,
    CommitSet commitSet,
    int barrierZoneMask,
    boolean hasConflict) {
  private static final int ZONE_BITS = 7;
  private static final int CHANGE_COUNT_MASK = 0xFF;
  private static final int JOIN_SHIFT = ZONE_BITS + Integer.bitCount(CHANGE_COUNT_MASK);

  public Membership {
    members = List.copyOf(members);
    formerNodeIds = List.copyOf(formerNodeIds);
  }

  /** Creates a membership whose commit set is the last voters of all zones. */
  public Membership(long generation, List<Member> members, List<String> formerNodeIds) {
    this(generation, members, formerNodeIds, createCommitSet(members, -1), 0, false);
  }

  /** Returns the membership of a new, empty partition. Each node joins when it first starts. */
  public static Membership createInitial(List<String> nodeIdByZone) {
    return new Membership(
        0,
        nodeIdByZone.stream().map(id -> new Member(id, 0, Member.State.REMOVED, id)).toList(),
        List.of(),
        CommitSet.createInstalled(List.of()),
        0,
        false);
  }

  /** Returns the commit set of the last voters of the zones in {@code zoneMask}. */
  static CommitSet createCommitSet(List<Member> members, int zoneMask) {
    List<CommitSet.Entry> entries = new ArrayList<>();
    for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
      Member member = members.get(zoneIndex);
      if ((zoneMask & (1 << zoneIndex)) != 0) {
        entries.add(new CommitSet.Entry(zoneIndex, member.nodeId(), member.isContinuous()));
      }
    }
    return CommitSet.createInstalled(entries);
  }

  public int getQuorumSize() {
    return members.size() / 2 + 1;
  }

  public int countVoters() {
    return (int) members.stream().filter(Member::isVoter).count();
  }

  /**
   * R17: returns what a response says about its node's membership. A restored metadata store
   * assigns generations again, so the number alone does not show which voters the node has removed.
   * The value increases along one history. From the high bits down it holds the generation of the
   * last join, the number of changes since, and a mask of the vacant zones. Every 256 changes count
   * as a join.
   */
  public long getResponseGeneration() {
    long joinGeneration = 0;
    int vacantZoneMask = 0;
    for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
      joinGeneration = Math.max(joinGeneration, members.get(zoneIndex).memberId());
      vacantZoneMask |= members.get(zoneIndex).isVoter() ? 0 : 1 << zoneIndex;
    }
    long changeCount = (generation - joinGeneration) & CHANGE_COUNT_MASK;
    return (generation - changeCount) << JOIN_SHIFT | changeCount << ZONE_BITS | vacantZoneMask;
  }

  /**
   * R17: returns true if a response from the zone counts toward a quorum of this membership. It
   * must precede the last join, or follow that join and know of no further vacancy.
   */
  public boolean isVote(int zoneIndex, long memberId, long responseGeneration) {
    Member member = members.get(zoneIndex);
    if (!member.isVoter() || member.memberId() != memberId) {
      return false;
    }
    long own = getResponseGeneration();
    long responseJoin = responseGeneration >>> JOIN_SHIFT;
    return responseJoin == own >>> JOIN_SHIFT
        ? (responseGeneration & ~own & ((1 << ZONE_BITS) - 1)) == 0
        : responseJoin + (responseGeneration >>> ZONE_BITS & CHANGE_COUNT_MASK)
            < own >>> JOIN_SHIFT;
  }

  /**
   * R17: returns a mask of zones whose responses count toward one quorum, even if they are ahead of
   * this membership. They come from its voters, follow the same join, and know of no vacancy in any
   * of these zones. Zones that only {@link #isVote} accepts must not be added to them.
   *
   * @param getMemberId returns the member id in the response from a zone index
   * @param getGeneration returns the response generation in the response from a zone index
   */
  public int selectAgreeingZones(IntToLongFunction getMemberId, IntToLongFunction getGeneration) {
    long latestJoin = 0;
    int zoneMask = 0;
    long mergedGenerations = 0;
    for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
      Member member = members.get(zoneIndex);
      long responseGeneration = getGeneration.applyAsLong(zoneIndex);
      long responseJoin = responseGeneration >>> JOIN_SHIFT;
      if (member.isVoter()
          && member.memberId() == getMemberId.applyAsLong(zoneIndex)
          && responseJoin >= latestJoin) {
        boolean isSameJoin = responseJoin == latestJoin;
        zoneMask = (isSameJoin ? zoneMask : 0) | 1 << zoneIndex;
        mergedGenerations = (isSameJoin ? mergedGenerations : 0) | responseGeneration;
        latestJoin = responseJoin;
      }
    }
    // The lowest bits of a response generation are its vacant zones.
    return (int) (zoneMask & ~mergedGenerations);
  }

  /** Returns a mask with the bit of each zone index whose member matches {@code filter}. */
  public int selectZones(Predicate<Member> filter) {
    int zoneMask = 0;
    for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
      zoneMask |= filter.test(members.get(zoneIndex)) ? 1 << zoneIndex : 0;
    }
    return zoneMask;
  }

  /** Returns true if the zone's current or last voter is in the commit set. */
  public boolean isInCommitSet(int zoneIndex) {
    return commitSet.containsNode(members.get(zoneIndex).nodeId());
  }

  /**
   * R21: returns true if the nodes that pass {@code hasAnswered} together know everything that has
   * reached a quorum, and no other history can complete a join or barrier without one of them. A
   * join needs the further answers of {@link JoinRule}.
   */
  public boolean hasSufficientSources(Predicate<String> hasAnswered) {
    return findUncoveredEntries(hasAnswered, true) == 0;
  }

  /** Like {@link #hasSufficientSources}, for a read that changes no membership. */
  public boolean coversAllQuorums(Predicate<String> hasAnswered) {
    return findUncoveredEntries(hasAnswered, false) == 0;
  }

  /** Returns the nodes of all quorums and sets that fail {@link #hasSufficientSources}. */
  public List<String> listUncoveredNodes(Predicate<String> hasAnswered) {
    return listNodeIds(findUncoveredEntries(hasAnswered, true));
  }

  /**
   * Returns the nodes of the quorums in which no continuous node has answered, or none if a quorum
   * of voters has answered.
   */
  List<String> listNodesWithoutContinuousSource(Predicate<String> hasAnswered) {
    long answeredMask = selectAnsweredEntries(hasAnswered);
    return includesQuorumOfVoters(answeredMask)
        ? List.of()
        : listNodeIds(commitSet.findDoubtfulEntries(answeredMask, getQuorumSize()));
  }

  /** Returns true if the node is in the commit set, and no join waits for it (R20). */
  boolean countsAsAnswered(String nodeId) {
    return commitSet.selectEntries(entry -> entry.nodeId().equals(nodeId) && isExempt(entry)) != 0;
  }

  /** R22: returns true if a whole quorum of the commit set is lost, so no join can succeed. */
  public boolean isStateLost() {
    return !hasSufficientSources(nodeId -> true);
  }

  /** Returns true if the node is a last voter whose state is lost (R20). */
  public boolean isLostMember(String nodeId) {
    return members.stream().anyMatch(member -> member.isLost() && member.nodeId().equals(nodeId));
  }

  /** Like {@link #isLostMember}, but only if the membership records no start since the loss. */
  public boolean isGivenUpMember(String nodeId) {
    return members.stream()
        .anyMatch(member -> member.isGivenUp() && member.nodeId().equals(nodeId));
  }

  /**
   * Returns true once a quorum of zones is installed, which the first start of a node does. In a
   * migrated state, joins do that, and need no proposal until then.
   */
  public boolean isInitialized() {
    return commitSet.countInstalledZones() >= getQuorumSize();
  }

  /**
   * R21: returns true if the zone is vacant and its target node may join at this generation. The
   * target set must name that node, the voters, and all nodes of the other vacant zones. See also
   * {@link #mustExcludeLostMember}.
   */
  public boolean canJoin(int zoneIndex) {
    Member member = members.get(zoneIndex);
    if (member.isVoter() || !isInitialized()) {
      return !member.isVoter();
    }
    long requiredMask =
        commitSet.selectEntries(
            entry ->
                entry.zoneIndex() == zoneIndex
                    ? entry.nodeId().equals(member.targetNodeId())
                    : isVoter(entry) || !members.get(entry.zoneIndex()).isVoter());
    long excludedMask =
        mustExcludeLostMember(zoneIndex)
            ? commitSet.selectEntries(entry -> entry.nodeId().equals(member.nodeId()))
            : 0;
    return commitSet.containsNode(member.targetNodeId())
        && (requiredMask & ~commitSet.getTargetMask()) == 0
        && (excludedMask & commitSet.getTargetMask()) == 0;
  }

  /**
   * R20: returns true if the zone's substitute may join only with a target set that omits the
   * zone's lost member. Below feature level 6, only the {@link Member} records the loss, and the
   * join replaces it. Until a quorum votes, later joins would then wait for that node.
   */
  public boolean mustExcludeLostMember(int zoneIndex) {
    Member member = members.get(zoneIndex);
    return member.isLost()
        && !member.nodeId().equals(member.targetNodeId())
        && commitSet.containsNode(member.nodeId())
        && countVoters() + 1 < getQuorumSize();
  }

  /**
   * R21: returns true if the voters are a quorum, and are to pass a barrier at this generation. Its
   * pending set names them and no node that is to join, so this generation permits no join.
   */
  public boolean needsBarrier() {
    return commitSet.hasPendingSet()
        && countVoters() >= getQuorumSize()
        && (commitSet.selectEntries(this::isVoter) & ~commitSet.getTargetMask()) == 0
        && (commitSet.selectEntries(this::isJoiner) & commitSet.getTargetMask()) == 0;
  }

  /** R21: names the set that the next join or barrier installs. */
  public Membership proposeSet(Map<String, Integer> zoneIndexByNodeId) {
    return createSuccessor(members, commitSet.addPendingSet(zoneIndexByNodeId));
  }

  /**
   * R21: records that the zone's voter has durably merged sufficient sources at this generation.
   * Once every voter has, each knows all earlier commits, and the target set is installed. That
   * changes no voter and permits no further change, so the generation stays.
   */
  public Membership completeBarrier(int zoneIndex) {
    if (!needsBarrier() || !members.get(zoneIndex).isVoter()) {
      return this;
    }
    int finishedZoneMask = barrierZoneMask | (1 << zoneIndex);
    if (finishedZoneMask != selectZones(Member::isVoter)) {
      return new Membership(
          generation, members, formerNodeIds, commitSet, finishedZoneMask, hasConflict);
    }
    List<CommitSet.Entry> entries =
        commitSet.listTargetEntries().stream()
            .map(entry -> new CommitSet.Entry(entry.zoneIndex(), entry.nodeId(), true))
            .toList();
    return new Membership(
        generation, members, formerNodeIds, CommitSet.createInstalled(entries), 0, hasConflict);
  }

  /** Returns true if the node is a member, is about to join or holds history. */
  public boolean involvesNode(String nodeId) {
    return isMemberOrTarget(nodeId) || formerNodeIds.contains(nodeId);
  }

  /** Returns true if the node is a member, is about to join or is in the commit set. */
  public boolean namesNode(String nodeId) {
    return isMemberOrTarget(nodeId) || commitSet.containsNode(nodeId);
  }

  /** Vacates the zone, if it has a voter, and names the node that is to join. */
  public Membership removeVoter(int zoneIndex, String targetNodeId) {
    Member member = members.get(zoneIndex);
    Member.State state = member.isVoter() ? Member.State.REMOVED : member.state();
    return replaceMember(
        zoneIndex, new Member(member.nodeId(), member.memberId(), state, targetNodeId), commitSet);
  }

  /**
   * R21: records a start or shutdown of a node of the zone. The generation rises even if the node
   * had restarted before, so that no change uses answers from both sides of the start. The first
   * start in a cluster installs all members as the commit set: a restore can make a partition look
   * new that has committed on any quorum of them.
   */
  public Membership restartNode(int zoneIndex, String nodeId, boolean isLost) {
    if (!isInitialized()) {
      CommitSet installed = CommitSet.createInstalled(includeLastVoters().commitSet.entries());
      return createSuccessor(members, installed).restartNode(zoneIndex, nodeId, isLost);
    }
    Membership result = this;
    Member member = members.get(zoneIndex);
    if (member.nodeId().equals(nodeId)) {
      result = isLost ? markLost(zoneIndex) : markRestarted(zoneIndex);
    }
    return commitSet.containsNode(nodeId)
        ? createSuccessor(result.members, commitSet.endContinuity(nodeId))
        : result;
  }

  /**
   * R21: makes joins wait for a lost node again, which each start does from feature level 6 on. A
   * running node may rejoin and commit in a history that the metadata store then loses.
   */
  public Membership requireAnswer(int zoneIndex, String nodeId) {
    Member member = members.get(zoneIndex);
    if (member.isGivenUp() && member.nodeId().equals(nodeId)) {
      return changeState(zoneIndex, Member.State.LOST_AND_RESTARTED);
    }
    long lostMask = commitSet.selectEntries(CommitSet.Entry::isLost);
    long remainingMask =
        lostMask & ~commitSet.selectEntries(entry -> entry.nodeId().equals(nodeId));
    return remainingMask == lostMask
        ? this
        : createSuccessor(members, commitSet.withLostEntries(remainingMask));
  }

  /** Adds the last voters that are outside the commit set, as nodes that may have voted. */
  public Membership includeLastVoters() {
    return includeNodes(createCommitSet(members, -1));
  }

  /**
   * Adds the nodes of {@code other} to the commit set, as nodes that may have voted. A node that is
   * lost in one history may have rejoined in another, so no entry stays lost.
   */
  public Membership includeNodes(CommitSet other) {
    return createSuccessor(members, commitSet.addEntries(other.entries())).clearLostEntries();
  }

  /**
   * Removes the nodes that match {@code filter} and are not last voters from the commit set. Only
   * an operator can know that they have not voted.
   */
  public Membership abandonStandbys(Predicate<String> filter) {
    CommitSet reduced =
        commitSet.removeEntries(entry -> !isLastVoter(entry) && filter.test(entry.nodeId()));
    return reduced.equals(commitSet) ? this : createSuccessor(members, reduced);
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
    List<Member> newMembers = new ArrayList<>(members);
    newMembers.set(zoneIndex, new Member(nodeId, generation + 1, Member.State.VOTER, nodeId));
    List<CommitSet.Entry> entries =
        new ArrayList<>(isInitialized() ? commitSet.listTargetEntries() : commitSet.entries());
    entries.removeIf(entry -> entry.nodeId().equals(nodeId));
    entries.add(new CommitSet.Entry(zoneIndex, nodeId, true));
    CommitSet installed = CommitSet.createInstalled(entries);
    long lostMask =
        installed.selectEntries(
            entry -> entry.isLost() || (entry.zoneIndex() == zoneIndex && isGivenUp(entry)));
    return createSuccessor(newMembers, installed.withLostEntries(lostMask))
        .withFormerNodeIds(List.copyOf(formerIds));
  }

  /** Clears {@link CommitSet.Entry#isLost}, so that joins wait for those nodes. */
  public Membership clearLostEntries() {
    return new Membership(
        generation,
        members,
        formerNodeIds,
        commitSet.withLostEntries(0),
        barrierZoneMask,
        hasConflict);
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
    return new Membership(newGeneration, members, formerNodeIds, commitSet, 0, hasConflict);
  }

  public Membership withFormerNodeIds(List<String> nodeIds) {
    return new Membership(generation, members, nodeIds, commitSet, barrierZoneMask, hasConflict);
  }

  /** The generated method links for milliseconds at the first fault, and then runs interpreted. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Membership membership
            && generation == membership.generation
            && commitSet.equals(membership.commitSet)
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
    hash = commitSet.addToHash(mixHash(hash, barrierZoneMask << 1 | (hasConflict ? 1 : 0)));
    for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
      hash = members.get(zoneIndex).addToHash(hash);
    }
    return mixHash(hash, formerNodeIds.hashCode());
  }

  static long mixHash(long hash, long value) {
    return Long.rotateLeft((hash ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  /**
   * A quorum of voters intersects every other quorum and is in every set. Otherwise every quorum of
   * the commit set needs a continuous source or no unread node that has state: only a minority of
   * zones is faulty, so one node of a quorum is current.
   */
  private long findUncoveredEntries(Predicate<String> hasAnswered, boolean needsWitnesses) {
    long answeredMask = selectAnsweredEntries(hasAnswered);
    if (includesQuorumOfVoters(answeredMask)) {
      return 0;
    }
    long lostMask = commitSet.selectEntries(this::hasLostState);
    return commitSet.findUncoveredEntries(answeredMask, lostMask, getQuorumSize())
        | (needsWitnesses ? commitSet.findUnwitnessedEntries(answeredMask, getQuorumSize()) : 0);
  }

  private long selectAnsweredEntries(Predicate<String> hasAnswered) {
    return commitSet.selectEntries(entry -> isExempt(entry) || hasAnswered.test(entry.nodeId()));
  }

  /** A replaced node answers with no replica, and a lost one could do that from an empty disk. */
  private boolean isExempt(CommitSet.Entry entry) {
    return entry.isLost() || isGivenUp(entry);
  }

  private boolean includesQuorumOfVoters(long entryMask) {
    return Long.bitCount(entryMask & commitSet.selectEntries(this::isVoter)) >= getQuorumSize();
  }

  private List<String> listNodeIds(long entryMask) {
    return entryMask == 0
        ? List.of()
        : commitSet.listEntries(entryMask).stream().map(CommitSet.Entry::nodeId).toList();
  }

  private boolean hasLostState(CommitSet.Entry entry) {
    return !entry.isContinuous() && isLostMember(entry.nodeId());
  }

  private boolean isGivenUp(CommitSet.Entry entry) {
    return !entry.isContinuous() && isGivenUpMember(entry.nodeId());
  }

  private boolean isMemberOrTarget(String nodeId) {
    for (Member member : members) {
      if (member.nodeId().equals(nodeId) || member.targetNodeId().equals(nodeId)) {
        return true;
      }
    }
    return false;
  }

  private boolean isLastVoter(CommitSet.Entry entry) {
    return members.get(entry.zoneIndex()).nodeId().equals(entry.nodeId());
  }

  private boolean isVoter(CommitSet.Entry entry) {
    return isLastVoter(entry) && members.get(entry.zoneIndex()).isVoter();
  }

  private boolean isJoiner(CommitSet.Entry entry) {
    Member member = members.get(entry.zoneIndex());
    return !member.isVoter() && member.targetNodeId().equals(entry.nodeId());
  }

  private Membership withConflict(boolean newHasConflict) {
    return new Membership(generation + 1, members, formerNodeIds, commitSet, 0, newHasConflict);
  }

  private Membership changeState(int zoneIndex, Member.State state) {
    Member member = members.get(zoneIndex);
    return replaceMember(
        zoneIndex,
        new Member(member.nodeId(), member.memberId(), state, member.targetNodeId()),
        commitSet.endContinuity(member.nodeId()));
  }

  private Membership replaceMember(int zoneIndex, Member member, CommitSet newCommitSet) {
    List<Member> newMembers = new ArrayList<>(members);
    Member previous = newMembers.set(zoneIndex, member);
    return previous.equals(member) && newCommitSet.equals(commitSet)
        ? this
        : createSuccessor(newMembers, newCommitSet);
  }

  private Membership createSuccessor(List<Member> newMembers, CommitSet newCommitSet) {
    return new Membership(generation + 1, newMembers, formerNodeIds, newCommitSet, 0, hasConflict);
  }
}
