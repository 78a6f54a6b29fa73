package io.puffinwal.server.replica;

import io.puffinwal.server.session.Session;
import io.puffinwal.storage.LiveLogs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a node knows of one writer's sequence of frames for one partition. Not thread-safe. */
final class AppendStream {
  /** The principal is part of the key, so a client cannot use the bindings of another. */
  record Key(long streamId, int partition, @Nullable String principal) {
    // The generated methods use method handles, which take 20 us per frame until they are compiled.
    @Override
    public int hashCode() {
      return Long.hashCode(streamId) + partition;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key
          && streamId == key.streamId
          && partition == key.partition
          && Objects.equals(principal, key.principal);
    }
  }

  final Key key;
  final FrameAcknowledger acknowledger;

  /** The open sessions that have used this stream. */
  final List<Session> sessions = new ArrayList<>(1);

  /** The frames that wait for the commit watermark, in ascending order. */
  final ArrayDeque<ResolvedFrame> uncommittedFrames = new ArrayDeque<>(0);

  /** The host of the latest session. It outlives that session. */
  String remoteHost = "";

  private SlotMap slots = new SlotMap();

  AppendStream(Key key, FrameAcknowledger acknowledger) {
    this.key = key;
    this.acknowledger = acknowledger;
  }

  long findHandle(int slot) {
    return slots.getHandle(slot);
  }

  long prefetchSlots(long[] slotNumbers) {
    return slots.prefetchSlots(slotNumbers);
  }

  boolean hasBindings() {
    return !slots.isEmpty();
  }

  /** Binds an unused slot to a replica that has no binding. */
  void addBinding(int slot, Replica replica, long handle) {
    slots.setHandle(slot, handle);
    replica.getLog().setObserved(replica.isObserved());
    replica.boundStream = this;
    replica.boundSlot = slot;
  }

  void removeBinding(Replica replica) {
    slots.setHandle(replica.boundSlot, LiveLogs.NO_HANDLE);
    replica.boundStream = null;
  }

  /**
   * Takes constant time: the replicas keep their references to this stream, which is then small.
   */
  void clearBindings() {
    slots = new SlotMap();
  }
}
