package io.puffinwal.server.replica;

import io.puffinwal.server.session.Session;
import io.puffinwal.storage.LiveLogs;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of the frames that one connection carries for one stream. Connections share
 * nothing, so a cloned process that repeats the stream's id cannot use the slots, acknowledgements
 * or watermark of another. Not thread-safe.
 */
final class InboundStream {
  record Key(Session session, long streamId, int partition) {
    // The generated methods use method handles, which take 20 us per frame until they are compiled.
    @Override
    public int hashCode() {
      return session.hashCode() + Long.hashCode(streamId) + partition;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key
          && session.equals(key.session)
          && streamId == key.streamId
          && partition == key.partition;
    }
  }

  /** What a replica keeps of its last binding. It outlives the connection. */
  static final class Writer {
    final String principal;
    final String host;
    @Nullable InboundStream stream;

    Writer(Session session, InboundStream stream) {
      principal = Objects.requireNonNullElse(session.getPrincipal(), "");
      host = session.getRemoteHost();
      this.stream = stream;
    }
  }

  final Key key;
  final Writer writer;
  final FrameAcknowledger acknowledger;

  /** The frames that wait for the commit watermark, in ascending order. */
  final ArrayDeque<ResolvedFrame> uncommittedFrames = new ArrayDeque<>(0);

  private final Int2LongMap slots = new Int2LongOpenHashMap(0);

  InboundStream(Key key, FrameAcknowledger acknowledger) {
    this.key = key;
    writer = new Writer(key.session(), this);
    this.acknowledger = acknowledger;
  }

  long findHandle(int slot) {
    return slots.getOrDefault(slot, LiveLogs.NO_HANDLE);
  }

  boolean hasBindings() {
    return !slots.isEmpty();
  }

  /** Binds an unused slot to a replica that has no binding. */
  void addBinding(int slot, Replica replica, long handle) {
    slots.put(slot, handle);
    replica.getLog().setObserved(replica.isObserved());
    replica.boundWriter = writer;
    replica.boundSlot = slot;
  }

  void removeBinding(Replica replica) {
    slots.remove(replica.boundSlot);
    replica.boundWriter = null;
  }
}
