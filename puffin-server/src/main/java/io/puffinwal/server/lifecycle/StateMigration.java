package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.storage.LogStore;
import java.util.function.Consumer;

/** Raises a stored cluster state to {@link Release#MIN_FEATURE_LEVEL}, before a node starts. */
public interface StateMigration {
  /**
   * One attempt of a starting node. It ends with a call of one of the two callbacks.
   *
   * @param stateValue the cluster state in {@code metadataStore}, which the node has accepted (R23)
   * @param onFinished makes the node read the state again, whether or not it has been raised
   * @param onRefusal stops the node
   */
  record Attempt(
      EventLoop loop,
      Network network,
      LogStore store,
      MetadataStore metadataStore,
      MetadataStore.VersionedValue stateValue,
      Runnable onFinished,
      Consumer<ClusterOperationException> onRefusal) {}

  /** Runs on the loop of {@code attempt}. */
  void migrateState(Attempt attempt);
}
