package io.puffinwal.server.metadata;

import io.puffinwal.protocol.cluster.ClusterState;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A running node's view of the cluster state. Used on its event loop, where callbacks run too. */
public interface ClusterStateStore {
  /** Returns the latest state that is durable on this node. It descends from all earlier ones. */
  ClusterState getState();

  /** Returns why this node refuses the metadata store's content, if it does. */
  Optional<MetadataRefusal> findRefusal();

  /** Returns the write of the first state in which this node saw the partition's generation. */
  Lineage.Write getGenerationOrigin(int partition);

  /** Returns the write that created {@link #getState}, which identifies it across forks. */
  Lineage.Write getLastWrite();

  /** Returns the version of the last rebuild that {@link #getState} descends from, or 0. */
  long getRebuiltVersion();

  /** Returns false if {@code write} is later than {@link #getState} or belongs to a fork of it. */
  boolean includesWrite(Lineage.Write write);

  /** Returns the latest state that may count votes. It trails {@link #getState}. */
  ConfirmedState getConfirmedState();

  /**
   * Returns the partitions whose membership the last change of {@link #getState} has changed. The
   * caller must not modify the set.
   */
  BitSet getChangedPartitions();

  /**
   * Calls {@code listener} after each change of {@link #getState}, before any other callback.
   * Appends wait for all listeners, so each may do only trivial work per changed partition.
   */
  void addListener(Consumer<ClusterState> listener);

  /**
   * Applies {@code change} by compare-and-set, retrying until the metadata store answers, and then
   * calls {@code onComplete}. {@code change} may run several times, also on a state that already
   * includes its effect, and returns its argument if there is nothing to do. It never runs on a
   * state in which this process has been superseded by a later incarnation. If its result exceeds
   * the metadata store's size limit, it completes without effect.
   */
  void update(UnaryOperator<ClusterState> change, Runnable onComplete);

  /**
   * Like {@link #update}, for a change that visits many partitions. Before each run, {@code
   * prepareChange} is called on the loop. The change that it returns runs in a control task, so it
   * must use no state of the loop. It runs after the pending changes of {@link #update}.
   */
  void updateOffLoop(Supplier<UnaryOperator<ClusterState>> prepareChange, Runnable onComplete);

  /** Calls {@code onComplete} once {@link #getState} is at least as recent as this call. */
  void refresh(Runnable onComplete);
}
