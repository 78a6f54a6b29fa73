package io.puffinwal.protocol.cluster;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Encodes a {@link ClusterState} for the metadata store and for clients. */
public final class ClusterStateCodec {
  private static final int FORMAT_VERSION = 3;

  /** Written only for a state in which release 0.3.1 has recorded former addresses. */
  private static final int FORMAT_VERSION_WITH_FORMER_ADDRESSES = 4;

  /**
   * Written from feature level 6 on, even without the mark. Further data follows a stored state at
   * that level, and an earlier release then reports the format instead of trailing bytes.
   */
  private static final int FORMAT_VERSION_WITH_RESTORE_MARK = 5;

  /** Written from feature level 7 on, even for history number 0. */
  private static final int FORMAT_VERSION_WITH_HISTORY_NUMBER = 6;

  private static final int FIRST_FORMAT_VERSION_WITH_CONSUMERS = 3;
  private static final int OLDEST_FORMAT_VERSION = 1;

  /** The level of a state in format 1 or 2, which stores none. */
  private static final int IMPLICIT_FEATURE_LEVEL = 3;

  private ClusterStateCodec() {}

  /** Writes {@code state}. Partitions refer to nodes by their index in the node list. */
  public static void encode(ClusterState state, ByteBuf out) {
    int formatVersion = selectFormatVersion(state);
    out.writeByte(formatVersion);
    Wire.writeUuid(out, state.clusterId());
    Wire.writeVarLong(out, state.version());
    Wire.writeVarLong(out, state.tombstoneGeneration());
    Wire.writeString(out, state.controllerNodeId());
    Wire.writeList(out, state.zones(), (zone, buffer) -> Wire.writeString(buffer, zone));
    Wire.writeList(out, state.nodes().values(), NodeInfo::encode);
    Wire.writeList(out, state.partitions(), new MembershipCodec.Encoder(state)::encodeMembership);
    state.consumers().encode(out);
    Wire.writeVarLong(out, state.featureLevel());
    if (formatVersion >= FORMAT_VERSION_WITH_FORMER_ADDRESSES) {
      Wire.writeList(
          out, state.formerAddresses(), (address, buffer) -> Wire.writeString(buffer, address));
    }
    if (formatVersion >= FORMAT_VERSION_WITH_RESTORE_MARK) {
      out.writeBoolean(state.isRestored());
    }
    if (formatVersion >= FORMAT_VERSION_WITH_HISTORY_NUMBER) {
      Wire.writeVarLong(out, state.historyNumber());
    }
  }

  private static int selectFormatVersion(ClusterState state) {
    if (state.historyNumber() > 0 || state.hasHistoryNumbers()) {
      return FORMAT_VERSION_WITH_HISTORY_NUMBER;
    }
    if (state.isRestored() || state.featureLevel() >= Release.RELEASE_040_FEATURE_LEVEL) {
      return FORMAT_VERSION_WITH_RESTORE_MARK;
    }
    return state.formerAddresses().isEmpty()
        ? FORMAT_VERSION
        : FORMAT_VERSION_WITH_FORMER_ADDRESSES;
  }

  /**
   * Writes the tombstone generation, the controller, the selected nodes, and the selected
   * partitions with their indexes. {@code isNodeSelected} receives an index in the node list.
   */
  public static void encodeChanges(
      ClusterState state,
      IntPredicate isNodeSelected,
      IntPredicate isPartitionSelected,
      ByteBuf out) {
    Wire.writeVarLong(out, state.tombstoneGeneration());
    Wire.writeString(out, state.controllerNodeId());
    List<NodeInfo> nodes = List.copyOf(state.nodes().values());
    Wire.writeList(
        out,
        IntStream.range(0, nodes.size()).filter(isNodeSelected).mapToObj(nodes::get).toList(),
        NodeInfo::encode);
    var encoder = new MembershipCodec.Encoder(state);
    Wire.writeList(
        out,
        IntStream.range(0, state.partitions().size()).filter(isPartitionSelected).boxed().toList(),
        (partition, buffer) -> {
          Wire.writeVarLong(buffer, partition);
          encoder.encodeMembership(state.getMembership(partition), buffer);
        });
  }

  /**
   * Applies the output of {@link #encodeChanges} to a state that has the same node ids, consumers,
   * feature level, former addresses, restore mark and history number.
   */
  public static ClusterState applyChanges(ClusterState base, long version, ByteBuf in) {
    long tombstoneGeneration = Wire.readVarLong(in);
    String controllerNodeId = Wire.readString(in);
    SortedMap<String, NodeInfo> nodes = new TreeMap<>(base.nodes());
    for (NodeInfo node : Wire.readList(in, buffer -> NodeInfo.decode(buffer, FORMAT_VERSION))) {
      if (!base.zones().contains(node.zone()) || nodes.put(node.id(), node) == null) {
        throw new MalformedDataException(
            "Changed node is unregistered or in an unknown zone: nodeId=%s zone=%s"
                .formatted(node.id(), node.zone()));
      }
    }
    var decoder =
        new MembershipCodec.Decoder(FORMAT_VERSION, base.zones(), List.copyOf(nodes.values()));
    List<Membership> partitions = new ArrayList<>(base.partitions());
    for (int count = Wire.readVarInt(in); count > 0; count--) {
      partitions.set(Wire.readVarInt(in), decoder.decodeMembership(in));
    }
    return new ClusterState(
        base.clusterId(),
        version,
        tombstoneGeneration,
        controllerNodeId,
        base.zones(),
        nodes,
        partitions,
        base.consumers(),
        base.featureLevel(),
        base.formerAddresses(),
        base.isRestored(),
        base.historyNumber());
  }

  /**
   * Returns a checksum of every field of {@code state}. Commits wait while a node and a writer
   * compute it, so the partitions are not encoded.
   */
  public static int computeChecksum(ClusterState state) {
    var checksum = new CRC32C();
    checksum.update(Wire.encode(out -> encode(state.withPartitions(List.of()), out)));
    long hash = checksum.getValue();
    for (Membership membership : state.partitions()) {
      hash = membership.addToHash(hash);
    }
    return Long.hashCode(hash);
  }

  public static ClusterState decode(ByteBuf in) {
    int formatVersion = in.readUnsignedByte();
    if (formatVersion < OLDEST_FORMAT_VERSION
        || formatVersion > FORMAT_VERSION_WITH_HISTORY_NUMBER) {
      throw new MalformedDataException(
          "Unsupported cluster state format: version=%d supportedVersions=%d-%d"
              .formatted(formatVersion, OLDEST_FORMAT_VERSION, FORMAT_VERSION_WITH_HISTORY_NUMBER));
    }
    UUID clusterId = Wire.readUuid(in);
    long version = Wire.readVarLong(in);
    long tombstoneGeneration = Wire.readVarLong(in);
    String controllerNodeId = Wire.readString(in);
    List<String> zones = Wire.readList(in, Wire::readString);
    List<NodeInfo> nodeList = Wire.readList(in, buffer -> NodeInfo.decode(buffer, formatVersion));
    List<Membership> partitions =
        Wire.readList(
            in, new MembershipCodec.Decoder(formatVersion, zones, nodeList)::decodeMembership);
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
    return new ClusterState(
        clusterId,
        version,
        tombstoneGeneration,
        controllerNodeId,
        zones,
        nodes,
        partitions,
        formatVersion < FIRST_FORMAT_VERSION_WITH_CONSUMERS
            ? ConsumerRegistry.UNMIGRATED
            : ConsumerRegistry.decode(in),
        formatVersion < FIRST_FORMAT_VERSION_WITH_CONSUMERS
            ? IMPLICIT_FEATURE_LEVEL
            : Wire.readVarInt(in),
        formatVersion < FORMAT_VERSION_WITH_FORMER_ADDRESSES
            ? List.of()
            : Wire.readList(in, Wire::readString),
        formatVersion >= FORMAT_VERSION_WITH_RESTORE_MARK && in.readBoolean(),
        formatVersion < FORMAT_VERSION_WITH_HISTORY_NUMBER ? 0 : Wire.readVarLong(in));
  }
}
