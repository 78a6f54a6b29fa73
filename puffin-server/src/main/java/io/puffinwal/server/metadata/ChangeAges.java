package io.puffinwal.server.metadata;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ClusterStateCodec;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.ClusterDelta;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * For each node and partition of one cluster state, the number of versions since it last changed,
 * up to {@link #MAX_AGE}. The ages are stored with the state, because a node's watch skips versions
 * and so cannot see a value that changed and changed back. See journal/state-deltas.md. Immutable.
 *
 * <p>Layout: one byte for the set of node ids, one per node in id order, and one per partition.
 */
public final class ChangeAges {
  static final int MAX_AGE = Byte.MAX_VALUE;

  /**
   * A delta refers to nodes by index, and omits the consumers, the feature level and the history
   * number, so it cannot span a change of any of these.
   */
  private final byte nodeSetAge;

  private final byte[] nodeAges;
  private final byte[] partitionAges;

  /** Creates the ages of a state in which everything has just changed. */
  ChangeAges(ClusterState state) {
    this(state, (byte) 0);
  }

  private ChangeAges(ClusterState state, byte nodeSetAge) {
    this.nodeSetAge = nodeSetAge;
    nodeAges = new byte[state.nodes().size()];
    partitionAges = new byte[state.partitions().size()];
  }

  static ChangeAges decode(ClusterState state, ByteBuf in) {
    var ages = new ChangeAges(state, in.readByte());
    in.readBytes(ages.nodeAges).readBytes(ages.partitionAges);
    return ages;
  }

  void encode(ByteBuf out) {
    out.writeByte(nodeSetAge).writeBytes(nodeAges).writeBytes(partitionAges);
  }

  /** Returns the ages of {@code next}, the version after {@code state}, whose ages these are. */
  ChangeAges createSuccessor(ClusterState state, ClusterState next) {
    if (!state.nodes().keySet().equals(next.nodes().keySet())
        || !state.consumers().equals(next.consumers())
        || state.isRestored() != next.isRestored()
        || state.featureLevel() != next.featureLevel()
        || state.historyNumber() != next.historyNumber()) {
      return new ChangeAges(next);
    }
    var ages = new ChangeAges(next, addToAge(nodeSetAge, 1));
    List<NodeInfo> nodes = List.copyOf(state.nodes().values());
    advanceAges(nodes, List.copyOf(next.nodes().values()), nodeAges, ages.nodeAges);
    advanceAges(state.partitions(), next.partitions(), partitionAges, ages.partitionAges);
    return ages;
  }

  /** Returns true if a delta can span the last {@code versionCount} versions. */
  boolean coversVersions(long versionCount) {
    return versionCount <= nodeSetAge;
  }

  /** Returns the delta from {@code baseVersion}, which these ages must cover, to {@code state}. */
  ClusterDelta encodeDelta(ClusterState state, long baseVersion) {
    return new ClusterDelta(
        baseVersion,
        state.version(),
        ClusterStateCodec.computeChecksum(state),
        Wire.encode(out -> encodeChanges(state, state.version() - baseVersion, out)));
  }

  int getNodeSetAge() {
    return nodeSetAge;
  }

  /** Writes the parts of {@code state} that its last {@code versionCount} versions have changed. */
  void encodeChanges(ClusterState state, long versionCount, ByteBuf out) {
    ClusterStateCodec.encodeChanges(
        state,
        nodeIndex -> nodeAges[nodeIndex] < versionCount,
        selectChangedPartitions(versionCount),
        out);
  }

  /** Selects the partitions that the last {@code versionCount} versions have changed. */
  IntPredicate selectChangedPartitions(long versionCount) {
    return partition -> partitionAges[partition] < versionCount;
  }

  /** Writes a list of (index, age) for the nodes, and one for the partitions. */
  void encodeAgesBelow(int ageLimit, ByteBuf out) {
    for (byte[] ages : List.of(nodeAges, partitionAges)) {
      Wire.writeList(
          out,
          IntStream.range(0, ages.length).filter(index -> ages[index] < ageLimit).boxed().toList(),
          (index, buffer) -> {
            Wire.writeVarLong(buffer, index);
            buffer.writeByte(ages[index]);
          });
    }
  }

  /**
   * Returns the ages of {@code next}, which is {@code versionLag} versions later, given the output
   * of its {@link #encodeAgesBelow} for a limit of at least that.
   */
  ChangeAges applyRecentAges(ClusterState next, int versionLag, ByteBuf in) {
    var ages = new ChangeAges(next, addToAge(nodeSetAge, versionLag));
    applyRecentAges(nodeAges, ages.nodeAges, versionLag, in);
    applyRecentAges(partitionAges, ages.partitionAges, versionLag, in);
    return ages;
  }

  private static void applyRecentAges(byte[] ages, byte[] nextAges, int versionLag, ByteBuf in) {
    for (int index = 0; index < ages.length; index++) {
      nextAges[index] = addToAge(ages[index], versionLag);
    }
    for (int count = Wire.readVarInt(in); count > 0; count--) {
      nextAges[Wire.readVarInt(in)] = in.readByte();
    }
  }

  private static <T> void advanceAges(
      List<T> values, List<T> nextValues, byte[] ages, byte[] nextAges) {
    for (int index = 0; index < ages.length; index++) {
      boolean isUnchanged = values.get(index).equals(nextValues.get(index));
      nextAges[index] = isUnchanged ? addToAge(ages[index], 1) : 0;
    }
  }

  private static byte addToAge(byte age, int versionCount) {
    return (byte) Math.min(age + versionCount, MAX_AGE);
  }
}
