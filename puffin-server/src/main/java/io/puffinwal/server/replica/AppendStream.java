package io.puffinwal.server.replica;

import io.puffinwal.server.session.Session;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node knows of one writer's sequence of frames for one partition. Not thread-safe. */
final class AppendStream {
  /** The principal is part of the key, so a client cannot use the bindings of another. */
  record Key(long streamId, int partition, @Nullable String principal) {}

  final Key key;
  final FrameAcknowledger acknowledger;

  /** The open sessions that have used this stream. */
  final List<Session> sessions = new ArrayList<>(1);

  /** The frames that wait for the commit watermark, in ascending order. */
  final ArrayDeque<ResolvedFrame> uncommittedFrames = new ArrayDeque<>(0);

  private Int2ObjectOpenHashMap<Replica> replicaBySlot = createSlotMap();

  AppendStream(Key key, FrameAcknowledger acknowledger) {
    this.key = key;
    this.acknowledger = acknowledger;
  }

  @Nullable Replica findReplica(int slot) {
    return replicaBySlot.get(slot);
  }

  boolean hasBindings() {
    return !replicaBySlot.isEmpty();
  }

  /** Binds an unused slot to a replica that has no binding. */
  void addBinding(int slot, Replica replica) {
    replicaBySlot.put(slot, replica);
    replica.boundStream = this;
    replica.boundSlot = slot;
  }

  void removeBinding(Replica replica) {
    replicaBySlot.remove(replica.boundSlot);
    replica.boundStream = null;
  }

  /**
   * Takes constant time: the replicas keep their references to this stream, which is then small.
   */
  void clearBindings() {
    replicaBySlot = createSlotMap();
  }

  private static Int2ObjectOpenHashMap<Replica> createSlotMap() {
    return new Int2ObjectOpenHashMap<>(1, Int2ObjectOpenHashMap.FAST_LOAD_FACTOR);
  }
}
