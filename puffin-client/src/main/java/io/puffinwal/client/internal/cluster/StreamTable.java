package io.puffinwal.client.internal.cluster;

import io.puffinwal.protocol.message.Message;
import io.puffinwal.runtime.rpc.NodeChannel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Maps stream ids to their handlers by array index. Not thread-safe.
 *
 * <pre>
 * streamId = reuseCount:38  index:24  1:1
 * </pre>
 *
 * <p>An id is never issued twice, so a late response cannot reach a later user of its index.
 */
public final class StreamTable {
  /** Receives the messages of one stream. */
  public interface Handler {
    void handleStreamMessage(NodeChannel channel, Message message);
  }

  private static final int INDEX_BITS = 24;
  private static final long REUSE_INCREMENT = 2L << INDEX_BITS;

  private final IntArrayList freeIndexes = new IntArrayList();
  private @Nullable Handler[] handlers = new Handler[16];
  private long[] streamIds = new long[16];
  private int indexCount;

  /** Returns a new stream id whose messages go to {@code handler}. */
  public long register(Handler handler) {
    int index = freeIndexes.isEmpty() ? addIndex() : freeIndexes.popInt();
    handlers[index] = handler;
    return streamIds[index];
  }

  /** Drops all further messages of the stream. Does nothing if it is not registered. */
  public void unregister(long streamId) {
    int index = getIndex(streamId);
    if (streamIds[index] == streamId) {
      handlers[index] = null;
      streamIds[index] += REUSE_INCREMENT;
      freeIndexes.add(index);
    }
  }

  /** Returns the handler of the stream, or null if it is not registered. */
  public @Nullable Handler findHandler(long streamId) {
    int index = getIndex(streamId);
    return index < indexCount && streamIds[index] == streamId ? handlers[index] : null;
  }

  void dispatch(NodeChannel channel, long streamId, Message message) {
    Handler handler = findHandler(streamId);
    if (handler != null) {
      handler.handleStreamMessage(channel, message);
    }
  }

  private int addIndex() {
    if (indexCount == 1 << INDEX_BITS) {
      throw new IllegalStateException("Too many writers and subscriptions: limit=" + indexCount);
    }
    if (indexCount == handlers.length) {
      handlers = Arrays.copyOf(handlers, 2 * indexCount);
      streamIds = Arrays.copyOf(streamIds, 2 * indexCount);
    }
    streamIds[indexCount] = 2L * indexCount + 1;
    return indexCount++;
  }

  private static int getIndex(long streamId) {
    return (int) (streamId >>> 1) & ((1 << INDEX_BITS) - 1);
  }
}
