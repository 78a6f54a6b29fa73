package io.puffinwal.protocol.cluster;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The immutable membership of one partition.
 *
 * @param generation raised by every change of a member's state
 * @param members one per zone, in the order of {@link ClusterState#zones}
 * @param formerNodeIds nodes of earlier members that may still hold records (R19)
 */
public record Membership(long generation, List<Member> members, List<String> formerNodeIds) {
  public Membership {
    members = List.copyOf(members);
    formerNodeIds = List.copyOf(formerNodeIds);
  }

  /** Returns the membership of a new, empty partition. Each node joins when it first starts. */
  public static Membership createInitial(List<String> nodeIdByZone) {
    return new Membership(
        0,
        nodeIdByZone.stream().map(id -> new Member(id, 0, Member.State.REMOVED, id)).toList(),
        List.of());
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

  /** Vacates the zone and excludes its last voter from the sources of joins (R20). */
  public Membership markLost(int zoneIndex) {
    Member member = members.get(zoneIndex);
    return replaceMember(
        zoneIndex,
        new Member(member.nodeId(), member.memberId(), Member.State.LOST, member.targetNodeId()));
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
    return new Membership(generation, members, List.copyOf(formerIds))
        .replaceMember(zoneIndex, new Member(nodeId, generation + 1, Member.State.VOTER, nodeId));
  }

  public Membership removeFormerNode(String nodeId) {
    return new Membership(
        generation, members, formerNodeIds.stream().filter(id -> !id.equals(nodeId)).toList());
  }

  private Membership replaceMember(int zoneIndex, Member member) {
    List<Member> newMembers = new ArrayList<>(members);
    Member previous = newMembers.set(zoneIndex, member);
    return new Membership(
        previous.state() == member.state() ? generation : generation + 1,
        newMembers,
        formerNodeIds);
  }
}
