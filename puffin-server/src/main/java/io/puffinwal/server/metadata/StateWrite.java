package io.puffinwal.server.metadata;

import io.puffinwal.protocol.cluster.ClusterState;
import java.util.Map;
import java.util.function.Consumer;

/** One compare-and-set of the cluster state, with all its values encoded. Immutable. */
@SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
record StateWrite(EncodedState base, EncodedState successor, byte[] delta) {
  /** Encodes the write of {@code changedState}, which takes milliseconds. */
  static StateWrite encode(EncodedState base, ClusterState changedState, long writerId) {
    EncodedState successor = base.encodeNext(base.stored().createSuccessor(changedState, writerId));
    return new StateWrite(base, successor, StoredStateDelta.encodeValue(successor.stored()));
  }

  /** Returns false if ZooKeeper would close the connection instead of answering this write. */
  boolean fitsInRequest() {
    return successor.value().length + delta.length <= StoredClusterState.MAX_WRITE_BYTES;
  }

  void send(MetadataStore metadataStore, Consumer<MetadataStore.WriteResult> callback) {
    metadataStore.compareAndSet(
        StoredClusterState.KEY,
        new MetadataStore.VersionedValue(base.value(), base.stored().keyVersion()),
        successor.value(),
        Map.of(StoredStateDelta.KEY, delta),
        callback);
  }
}
