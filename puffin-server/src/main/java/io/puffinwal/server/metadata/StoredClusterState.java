package io.puffinwal.server.metadata;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ClusterStateCodec;
import java.util.function.Consumer;

/** A cluster state and the version of its key in the {@link MetadataStore}. Immutable. */
public record StoredClusterState(ClusterState state, int keyVersion) {
  /** The key of the cluster state. */
  public static final String KEY = "cluster";

  /** Decodes a value of {@link #KEY}, which must exist. */
  public static StoredClusterState decode(MetadataStore.VersionedValue value) {
    return new StoredClusterState(
        Wire.decode(Unpooled.wrappedBuffer(value.value()), ClusterStateCodec::decode),
        value.version());
  }

  /** Returns the first state of a cluster. */
  public static StoredClusterState createFirst(ClusterState state) {
    return new StoredClusterState(state, MetadataStore.ABSENT_VERSION + 1);
  }

  /** Returns {@code changedState} with the versions that follow this state's. */
  public StoredClusterState createSuccessor(ClusterState changedState) {
    return new StoredClusterState(changedState.withVersion(state.version() + 1), keyVersion + 1);
  }

  /** Writes this state if the metadata store holds its predecessor. */
  public void write(MetadataStore metadataStore, Consumer<MetadataStore.WriteResult> callback) {
    byte[] value = Wire.encode(out -> ClusterStateCodec.encode(state, out));
    metadataStore.compareAndSet(KEY, keyVersion - 1, value, callback);
  }
}
