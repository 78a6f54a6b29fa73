package io.puffinwal.server.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ClusterStateCodec;
import org.jspecify.annotations.Nullable;

/**
 * The last few changes of a {@link StoredClusterState}, written to {@link #KEY} atomically with it.
 * Nodes watch this value instead of the whole state. It can only advance a node within its own
 * history; in every other case the node reads and verifies the whole state (R23). Immutable.
 *
 * <pre>
 * delta = keyVersion  version  versionCount  [lineage  changes  ages  joinOrigins]   if versionCount &gt; 0
 * </pre>
 */
public final class StoredStateDelta {
  public static final String KEY = "cluster-delta";

  /** A watch rarely skips more, because each write takes a round trip, as the watch's read does. */
  static final int MAX_VERSION_COUNT = 4;

  /** With the largest state, this still fits ZooKeeper's limit of 1 MiB for one request. */
  static final int MAX_SIZE_BYTES = 40_000;

  private final int keyVersion;
  private final long version;
  private final int versionCount;
  private final ByteBuf body;

  StoredStateDelta(byte[] value) {
    body = Unpooled.wrappedBuffer(value);
    keyVersion = Wire.readVarInt(body);
    version = Wire.readVarLong(body);
    versionCount = Wire.readVarInt(body);
  }

  /** Returns the value of {@link #KEY} that accompanies {@code stored}. */
  public static byte[] encodeValue(StoredClusterState stored) {
    int versionCount =
        stored.rollback() == StoredClusterState.Rollback.NONE
            ? Math.min(MAX_VERSION_COUNT, stored.ages().getNodeSetAge())
            : 0;
    byte[] value = encodeValue(stored, versionCount);
    return value.length <= MAX_SIZE_BYTES ? value : encodeValue(stored, 0);
  }

  private static byte[] encodeValue(StoredClusterState stored, int versionCount) {
    return Wire.encode(
        out -> {
          Wire.writeVarLong(out, stored.keyVersion());
          Wire.writeVarLong(out, stored.state().version());
          Wire.writeVarLong(out, versionCount);
          if (versionCount > 0) {
            stored.lineage().selectWritesFrom(stored.state().version() - versionCount).encode(out);
            stored.ages().encodeChanges(stored.state(), versionCount, out);
            stored.ages().encodeAgesBelow(versionCount, out);
            stored
                .joinOrigins()
                .encode(stored.state(), stored.ages().selectChangedPartitions(versionCount), out);
          }
        });
  }

  int getKeyVersion() {
    return keyVersion;
  }

  /**
   * Returns the stored state, or null unless {@code base} is provably one of its last ancestors.
   */
  @Nullable StoredClusterState applyTo(StoredClusterState base) {
    long versionLag = version - base.state().version();
    if (versionLag <= 0 || versionLag > versionCount) {
      return null;
    }
    ByteBuf in = body.duplicate();
    Lineage recent = Lineage.decode(in);
    if (!recent.provesDescentFrom(base.lineage().getLastWrite())) {
      return null;
    }
    ClusterState state = ClusterStateCodec.applyChanges(base.state(), version, in);
    ChangeAges ages = base.ages().applyRecentAges(state, (int) versionLag, in);
    Lineage lineage = base.lineage().addRecentWrites(recent);
    return new StoredClusterState(
        state,
        ages,
        lineage,
        base.joinOrigins()
            .applyChanges(state, lineage, ages.selectChangedPartitions(versionCount), in),
        StoredClusterState.Rollback.NONE,
        keyVersion);
  }
}
