package io.puffinwal.server.replica;

import io.puffinwal.server.session.Session;
import io.puffinwal.storage.LiveLogs;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The streams of a node. A stream exists while it has a binding and its session is open. A replica
 * has at most one binding, so the replica limit bounds this table too. Not thread-safe.
 */
final class InboundStreamTable {
  /**
   * Bounds the frames that wait for a watermark. Beyond it the oldest is forgotten, and its
   * replicas learn the commit as they do after a lost message.
   */
  static final int MAX_UNCOMMITTED_BYTES = 12 << 20;

  private final NodeContext context;
  private final Map<InboundStream.Key, InboundStream> streamByKey = new HashMap<>();
  private final Map<Session, Set<InboundStream>> streamsBySession = new HashMap<>();
  private final SequencedSet<ResolvedFrame> uncommittedFrames = new LinkedHashSet<>();

  /** By {@link LiveLogs#getRow}. A lookup by id would cost six more cache misses. */
  private @Nullable Replica[] replicasByRow = new Replica[0];

  private int uncommittedBytes;

  InboundStreamTable(NodeContext context) {
    this.context = context;
  }

  /** Returns the stream, or a new one that enters the table with its first binding. */
  InboundStream getStream(Session session, long streamId, int partition) {
    InboundStream.Key key = new InboundStream.Key(session, streamId, partition);
    InboundStream stream = streamByKey.get(key);
    return stream != null
        ? stream
        : new InboundStream(
            key,
            new FrameAcknowledger(
                context, session, streamId, context.table().getPartition(partition)));
  }

  /** Replaces the binding of {@code replica}. A slot that is in use keeps its replica. */
  void bindSlot(InboundStream stream, int slot, Replica replica) {
    if (stream.findHandle(slot) == LiveLogs.NO_HANDLE) {
      unbindReplica(replica);
      if (!stream.hasBindings()) {
        streamByKey.put(stream.key, stream);
        streamsBySession.computeIfAbsent(stream.key.session(), this::registerSession).add(stream);
      }
      long handle = context.store().getLiveLogs().getHandle(replica.getLog());
      replica.handle = handle;
      replicasByRow = ObjectArrays.grow(replicasByRow, LiveLogs.getRow(handle) + 1);
      replicasByRow[LiveLogs.getRow(handle)] = replica;
      stream.addBinding(slot, replica, handle);
    }
  }

  /** Returns the replica of a handle that a slot has had, unless it has been removed. */
  @Nullable Replica findReplica(long handle) {
    Replica replica = handle == LiveLogs.NO_HANDLE ? null : replicasByRow[LiveLogs.getRow(handle)];
    return replica != null && replica.handle == handle ? replica : null;
  }

  void removeReplica(Replica replica) {
    unbindReplica(replica);
    if (replica.handle != LiveLogs.NO_HANDLE) {
      replicasByRow[LiveLogs.getRow(replica.handle)] = null;
    }
  }

  private void unbindReplica(Replica replica) {
    InboundStream stream = replica.boundWriter == null ? null : replica.boundWriter.stream;
    if (stream != null) {
      stream.removeBinding(replica);
      if (!stream.hasBindings()) {
        Objects.requireNonNull(streamsBySession.get(stream.key.session())).remove(stream);
        removeStream(stream);
      }
    }
  }

  int getUncommittedBytes() {
    return uncommittedBytes;
  }

  /** Retains {@code frame} for its stream's watermark, unless a later one is retained already. */
  void addUncommittedFrame(ResolvedFrame frame) {
    ResolvedFrame last = frame.stream.uncommittedFrames.peekLast();
    if (frame.stream.hasBindings() && (last == null || last.sequence < frame.sequence)) {
      frame.stream.uncommittedFrames.add(frame);
      uncommittedFrames.add(frame);
      uncommittedBytes += frame.getSizeBytes();
      while (uncommittedBytes > MAX_UNCOMMITTED_BYTES) {
        removeFirstFrame(uncommittedFrames.getFirst().stream);
      }
    }
  }

  /** Removes and returns the stream's first retained frame if it is below {@code endSequence}. */
  @Nullable ResolvedFrame pollFrameBelow(InboundStream stream, long endSequence) {
    ResolvedFrame frame = stream.uncommittedFrames.peekFirst();
    if (frame == null || frame.sequence >= endSequence) {
      return null;
    }
    removeFirstFrame(stream);
    return frame;
  }

  private void removeFirstFrame(InboundStream stream) {
    ResolvedFrame frame = stream.uncommittedFrames.removeFirst();
    uncommittedFrames.remove(frame);
    uncommittedBytes -= frame.getSizeBytes();
  }

  private Set<InboundStream> registerSession(Session session) {
    session.addCloseListener(() -> detachSession(session));
    return new LinkedHashSet<>();
  }

  /** Takes constant time per stream: the replicas keep their references to its writer. */
  private void detachSession(Session session) {
    for (InboundStream stream : Objects.requireNonNull(streamsBySession.remove(session))) {
      stream.writer.stream = null;
      removeStream(stream);
    }
  }

  private void removeStream(InboundStream stream) {
    streamByKey.remove(stream.key, stream);
    while (!stream.uncommittedFrames.isEmpty()) {
      removeFirstFrame(stream);
    }
  }
}
