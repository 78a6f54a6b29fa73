package io.puffinwal.client.internal.cluster;

import io.puffinwal.protocol.message.Message;
import io.puffinwal.runtime.rpc.NodeChannel;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * Maps the ids of subscriptions to their handlers. Ids are odd, as {@link NodeChannel} requires.
 * None is issued twice, so a late response cannot reach a later subscription. Not thread-safe.
 */
public final class StreamTable {
  /** Receives the messages of one stream. */
  public interface Handler {
    void handleStreamMessage(NodeChannel channel, Message message);
  }

  private final Long2ObjectMap<Handler> handlers = new Long2ObjectOpenHashMap<>();
  private long lastStreamId = -1;

  /** Returns a new stream id whose messages go to {@code handler}. */
  public long register(Handler handler) {
    lastStreamId += 2;
    handlers.put(lastStreamId, handler);
    return lastStreamId;
  }

  /** Drops all further messages of the stream. Does nothing if it is not registered. */
  public void unregister(long streamId) {
    handlers.remove(streamId);
  }

  void dispatch(NodeChannel channel, long streamId, Message message) {
    Handler handler = handlers.get(streamId);
    if (handler != null) {
      handler.handleStreamMessage(channel, message);
    }
  }
}
