package io.puffinwal.server.metadata;

import io.puffinwal.protocol.cluster.ClusterState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes each cluster state to the node's disk before the node uses it, so that no member id,
 * generation or deletion rests on a state that only the metadata store holds. One write is in
 * flight, and states that arrive meanwhile are coalesced. Not thread-safe.
 */
public final class DurableStatePublisher {
  /** The node's disk. */
  public interface StateWriter {
    /** Replaces the stored value and calls {@code onDurable} once it survives a crash. */
    void writeState(byte[] value, Runnable onDurable);
  }

  private record Waiter(long version, Runnable task) {}

  private final StateWriter writer;
  private final List<Consumer<ClusterState>> listeners = new ArrayList<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final Lineage.Write[] generationOrigins;
  private StoredClusterState published;
  private EncodedState latest;
  private BitSet changedPartitions = new BitSet();
  private boolean isWriting;
  private boolean isClosed;

  /** Continues from {@code durableState}, which {@code writer} has written. */
  DurableStatePublisher(StateWriter writer, StoredClusterState durableState) {
    this.writer = writer;
    published = durableState;
    latest = new EncodedState(durableState);
    generationOrigins = new Lineage.Write[durableState.state().partitions().size()];
    Arrays.fill(generationOrigins, durableState.lineage().getLastWrite());
  }

  Lineage.Write getGenerationOrigin(int partition) {
    return generationOrigins[partition];
  }

  BitSet getChangedPartitions() {
    return changedPartitions;
  }

  StoredClusterState getPublished() {
    return published;
  }

  /** Returns the last submitted state, which may not be durable yet. */
  EncodedState getLatest() {
    return latest;
  }

  void addListener(Consumer<ClusterState> listener) {
    listeners.add(listener);
  }

  /** Publishes {@code state} or a later state. It must include {@link #getLatest}. */
  void submitState(EncodedState state) {
    latest = state;
    writeLatest();
  }

  /** Runs {@code task} once the latest state is published, which may be during this call. */
  void runWhenPublished(Runnable task) {
    waiters.add(new Waiter(latest.stored().state().version(), task));
    runWaiters();
  }

  /** Ends all callbacks and writes. */
  void close() {
    isClosed = true;
  }

  private void writeLatest() {
    StoredClusterState written = latest.stored();
    if (isClosed || isWriting || written.state().version() == published.state().version()) {
      return;
    }
    isWriting = true;
    writer.writeState(
        latest.value(),
        () -> {
          if (isClosed) {
            return;
          }
          changedPartitions = written.state().findChangedPartitions(published.state());
          changedPartitions.stream()
              .forEach(partition -> updateGenerationOrigin(partition, written));
          published = written;
          List.copyOf(listeners).forEach(listener -> listener.accept(written.state()));
          isWriting = false;
          runWaiters();
          writeLatest();
        });
  }

  private void updateGenerationOrigin(int partition, StoredClusterState next) {
    if (next.state().getMembership(partition).generation()
        != published.state().getMembership(partition).generation()) {
      generationOrigins[partition] = next.lineage().getLastWrite();
    }
  }

  private void runWaiters() {
    while (!isClosed
        && !waiters.isEmpty()
        && waiters.getFirst().version <= published.state().version()) {
      waiters.removeFirst().task.run();
    }
  }
}
