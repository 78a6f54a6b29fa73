package io.puffinwal.protocol.cluster;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Wire;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Encodes a {@link ClusterState} for the metadata store and for clients. */
public final class ClusterStateCodec {
  private static final int FORMAT_VERSION = 1;
  private static final Member.State[] MEMBER_STATES = Member.State.values();

  private ClusterStateCodec() {}

  /** Writes {@code state}. Partitions refer to nodes by their index in the node list. */
  public static void encode(ClusterState state, ByteBuf out) {
    out.writeByte(FORMAT_VERSION);
    Wire.writeUuid(out, state.clusterId());
    Wire.writeVarLong(out, state.version());
    Wire.writeVarLong(out, state.era());
    Wire.writeString(out, state.controllerNodeId());
    Wire.writeList(out, state.zones(), (zone, buffer) -> Wire.writeString(buffer, zone));
    Wire.writeList(out, state.nodes().values(), NodeInfo::encode);
    Map<String, Integer> indexByNodeId = new HashMap<>();
    state.nodes().keySet().forEach(nodeId -> indexByNodeId.put(nodeId, indexByNodeId.size()));
    BiConsumer<String, ByteBuf> nodeEncoder =
        (nodeId, buffer) ->
            Wire.writeVarLong(buffer, Objects.requireNonNull(indexByNodeId.get(nodeId), nodeId));
    Wire.writeVarLong(out, state.partitions().size());
    for (Membership membership : state.partitions()) {
      Wire.writeVarLong(out, membership.generation());
      for (Member member : membership.members()) {
        nodeEncoder.accept(member.nodeId(), out);
        Wire.writeVarLong(out, member.memberId());
        Wire.writeEnum(out, member.state());
        nodeEncoder.accept(member.targetNodeId(), out);
      }
      Wire.writeList(out, membership.formerNodeIds(), nodeEncoder);
    }
  }

  public static ClusterState decode(ByteBuf in) {
    int formatVersion = in.readUnsignedByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new MalformedDataException(
          "Unsupported cluster state format: version=%d supportedVersion=%d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    UUID clusterId = Wire.readUuid(in);
    long version = Wire.readVarLong(in);
    long era = Wire.readVarLong(in);
    String controllerNodeId = Wire.readString(in);
    List<String> zones = Wire.readList(in, Wire::readString);
    List<NodeInfo> nodeList = Wire.readList(in, NodeInfo::decode);
    Function<ByteBuf, String> nodeDecoder = buffer -> nodeList.get(Wire.readVarInt(buffer)).id();
    List<Membership> partitions =
        Wire.readList(in, buffer -> decodeMembership(buffer, zones.size(), nodeDecoder));
    SortedMap<String, NodeInfo> nodes = new TreeMap<>();
    for (NodeInfo node : nodeList) {
      if (!zones.contains(node.zone()) || nodes.put(node.id(), node) != null) {
        throw new MalformedDataException(
            "Node is duplicated or in an unknown zone: nodeId=%s zone=%s"
                .formatted(node.id(), node.zone()));
      }
    }
    if (zones.isEmpty() || partitions.isEmpty()) {
      throw new MalformedDataException(
          "Cluster state is empty: zoneCount=%d partitionCount=%d"
              .formatted(zones.size(), partitions.size()));
    }
    return new ClusterState(clusterId, version, era, controllerNodeId, zones, nodes, partitions);
  }

  private static Membership decodeMembership(
      ByteBuf in, int zoneCount, Function<ByteBuf, String> nodeDecoder) {
    long generation = Wire.readVarLong(in);
    List<Member> members = new ArrayList<>();
    for (int zoneIndex = 0; zoneIndex < zoneCount; zoneIndex++) {
      members.add(
          new Member(
              nodeDecoder.apply(in),
              Wire.readVarLong(in),
              Wire.readEnum(in, MEMBER_STATES),
              nodeDecoder.apply(in)));
    }
    return new Membership(generation, members, Wire.readList(in, nodeDecoder));
  }
}
