package io.puffinwal.protocol.cluster;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Wire;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The partitions' part of {@link ClusterStateCodec}. A node is its index in the node list, and
 * {@code node+} is twice that index plus a flag.
 *
 * <pre>
 * membership = generation  member*  formerNodes  commitZones:u8  [commitSet]  barrierZones:u8
 * member     = node+(has another target)  (memberId xor generation)  state  [targetNode]
 * commitSet  = list of node+(is continuous)  installedMask  list of pendingMask  [lostMask]
 * </pre>
 *
 * <p>The high bit of {@code commitZones} announces a {@code commitSet}, which is omitted if it is
 * the last voters of those zones. With it, the low bit announces {@code lostMask}. The high bit of
 * {@code barrierZones} marks a conflict. Formats 1 and 2 have no flags or {@code commitSet}, a
 * plain member id and always a target node.
 */
final class MembershipCodec {
  private static final Member.State[] MEMBER_STATES = Member.State.values();

  /** Shares a byte with a mask of at most seven zones. */
  private static final int HIGH_BIT = 0x80;

  /** The {@code commitZones} of a commit set with lost entries, from feature level 6 on. */
  private static final int HAS_LOST_MASK = HIGH_BIT | 1;

  private MembershipCodec() {}

  /** Writes the memberships of one state. */
  static final class Encoder {
    private final Map<String, Integer> indexByNodeId = new HashMap<>();

    Encoder(ClusterState state) {
      state.nodes().keySet().forEach(nodeId -> indexByNodeId.put(nodeId, indexByNodeId.size()));
    }

    void encodeMembership(Membership membership, ByteBuf out) {
      Wire.writeVarLong(out, membership.generation());
      for (Member member : membership.members()) {
        boolean hasOtherTarget = !member.targetNodeId().equals(member.nodeId());
        encodeFlaggedNode(member.nodeId(), hasOtherTarget, out);
        Wire.writeVarLong(out, member.memberId() ^ membership.generation());
        Wire.writeEnum(out, member.state());
        if (hasOtherTarget) {
          encodeNode(member.targetNodeId(), out);
        }
      }
      Wire.writeList(out, membership.formerNodeIds(), this::encodeNode);
      encodeCommitSet(membership, out);
      out.writeByte(membership.barrierZoneMask() | (membership.hasConflict() ? HIGH_BIT : 0));
    }

    private void encodeCommitSet(Membership membership, ByteBuf out) {
      CommitSet commitSet = membership.commitSet();
      int zoneMask = 0;
      for (CommitSet.Entry entry : commitSet.entries()) {
        zoneMask |= 1 << entry.zoneIndex();
      }
      if (commitSet.equals(Membership.createCommitSet(membership.members(), zoneMask))) {
        out.writeByte(zoneMask);
        return;
      }
      long lostMask = commitSet.selectEntries(CommitSet.Entry::isLost);
      out.writeByte(lostMask == 0 ? HIGH_BIT : HAS_LOST_MASK);
      Wire.writeList(
          out,
          commitSet.entries(),
          (entry, buffer) -> encodeFlaggedNode(entry.nodeId(), entry.isContinuous(), buffer));
      Wire.writeVarLong(out, commitSet.installedMask());
      Wire.writeList(
          out, commitSet.pendingMasks(), (mask, buffer) -> Wire.writeVarLong(buffer, mask));
      if (lostMask != 0) {
        Wire.writeVarLong(out, lostMask);
      }
    }

    private void encodeNode(String nodeId, ByteBuf out) {
      Wire.writeVarLong(out, getNodeIndex(nodeId));
    }

    private void encodeFlaggedNode(String nodeId, boolean flag, ByteBuf out) {
      Wire.writeVarLong(out, getNodeIndex(nodeId) << 1 | (flag ? 1 : 0));
    }

    private long getNodeIndex(String nodeId) {
      return Objects.requireNonNull(indexByNodeId.get(nodeId), nodeId);
    }
  }

  /** Reads the memberships of one state. */
  record Decoder(int formatVersion, List<String> zones, List<NodeInfo> nodes) {
    Membership decodeMembership(ByteBuf in) {
      long generation = Wire.readVarLong(in);
      List<Member> members = new ArrayList<>();
      for (int zoneIndex = 0; zoneIndex < zones.size(); zoneIndex++) {
        members.add(formatVersion < 3 ? decodeOlderMember(in) : decodeMember(in, generation));
      }
      List<String> formerNodeIds = Wire.readList(in, this::decodeNode);
      if (formatVersion == 1) {
        return new Membership(generation, members, formerNodeIds);
      }
      int commitByte = in.readUnsignedByte();
      boolean hasCommitSet = commitByte == HIGH_BIT || commitByte == HAS_LOST_MASK;
      CommitSet commitSet =
          hasCommitSet
              ? decodeCommitSet(in, commitByte == HAS_LOST_MASK)
              : Membership.createCommitSet(members, commitByte);
      int barrierByte = in.readUnsignedByte();
      // A barrier of format 2 has no pending set, so it starts again.
      int barrierZoneMask = formatVersion == 2 ? 0 : barrierByte & ~HIGH_BIT;
      var membership =
          new Membership(
              generation,
              members,
              formerNodeIds,
              commitSet,
              barrierZoneMask,
              (barrierByte & HIGH_BIT) != 0);
      if ((!hasCommitSet && commitByte >> zones.size() != 0)
          || commitSet.entries().size() >= Long.SIZE
          || commitSet.selectEntries(entry -> entry.isLost() && entry.isContinuous()) != 0
          || (barrierZoneMask & ~membership.selectZones(Member::isVoter)) != 0
          || membership.selectZones(
                  member -> member.isVoter() && !commitSet.containsNode(member.nodeId()))
              != 0) {
        throw new MalformedDataException("Commit set does not match the members: " + membership);
      }
      return membership;
    }

    private CommitSet decodeCommitSet(ByteBuf in, boolean hasLostMask) {
      var commitSet =
          new CommitSet(
              Wire.readList(in, this::decodeEntry),
              Wire.readVarLong(in),
              Wire.readList(in, Wire::readVarLong));
      return hasLostMask ? commitSet.withLostEntries(Wire.readVarLong(in)) : commitSet;
    }

    private Member decodeMember(ByteBuf in, long generation) {
      int flaggedIndex = Wire.readVarInt(in);
      String nodeId = nodes.get(flaggedIndex >> 1).id();
      return new Member(
          nodeId,
          Wire.readVarLong(in) ^ generation,
          Wire.readEnum(in, MEMBER_STATES),
          (flaggedIndex & 1) != 0 ? decodeNode(in) : nodeId);
    }

    /** Format 1 does not record whether a removed member has restarted, so none is continuous. */
    private Member decodeOlderMember(ByteBuf in) {
      String nodeId = decodeNode(in);
      long memberId = Wire.readVarLong(in);
      Member.State state = Wire.readEnum(in, MEMBER_STATES);
      return new Member(
          nodeId,
          memberId,
          formatVersion == 1 && state == Member.State.REMOVED ? Member.State.RESTARTED : state,
          decodeNode(in));
    }

    private CommitSet.Entry decodeEntry(ByteBuf in) {
      int flaggedIndex = Wire.readVarInt(in);
      NodeInfo node = nodes.get(flaggedIndex >> 1);
      return new CommitSet.Entry(zones.indexOf(node.zone()), node.id(), (flaggedIndex & 1) != 0);
    }

    private String decodeNode(ByteBuf in) {
      return nodes.get(Wire.readVarInt(in)).id();
    }
  }
}
