package io.puffinwal.client.internal.writer;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.StreamTable;
import io.puffinwal.protocol.message.AppendBatch;
import io.puffinwal.protocol.message.AppendBatchResponse;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.runtime.rpc.NodeChannel;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the frames of one event loop's appenders, each once for all voters, and distributes the
 * batched responses. Consecutive entries for one route share an {@link AppendBatch}, which the
 * adding task must {@link #flushBatch flush}. Not thread-safe.
 */
final class AppendSender implements StreamTable.Handler {
  static final int ALL_ZONES = -1;

  /** A node copies a frame that spans two socket reads, so a batch stays well below one. */
  private static final int FULL_BATCH_BYTES = 64 << 10;

  private final StreamTable streams;
  private final AppendPrefetcher prefetcher;
  private final long batchStreamId;
  private final ByteBuf recordBuffer = Unpooled.buffer(0);
  private final ByteBuf frameBuffer = Unpooled.buffer(0);

  /** The route of the last message, and of the batch in {@link #frameBuffer} if it has entries. */
  private @Nullable Route lastRoute;

  private int batchEntryCount;
  private long reconnectCount;

  AppendSender(StreamTable streams, AppendPrefetcher prefetcher) {
    this.streams = streams;
    this.prefetcher = prefetcher;
    batchStreamId = streams.register(this);
  }

  /** Returns a number that changes when a voter of {@code route} may have lost its bindings. */
  long getBindingVersion(Route route) {
    return reconnectCount + route.getMembership().generation();
  }

  void recordReconnect() {
    reconnectCount++;
  }

  /** Returns the shared buffer for the records of one message. */
  ByteBuf clearRecordBuffer() {
    return recordBuffer.clear();
  }

  /** Where routes alternate, each batch would have one entry, which costs more than a message. */
  boolean acceptsEntry(Route route) {
    return route == lastRoute;
  }

  /** Returns the buffer to which the caller must write one entry, for a route that is accepted. */
  ByteBuf startEntry() {
    if (batchEntryCount == AppendBatch.MAX_ENTRY_COUNT
        || frameBuffer.writerIndex() >= FULL_BATCH_BYTES) {
      flushBatch();
    }
    if (batchEntryCount++ == 0) {
      AppendBatch.startFrame(
          frameBuffer.clear(), batchStreamId, requireNonNull(lastRoute).getPartition());
    }
    return frameBuffer;
  }

  void flushBatch() {
    if (batchEntryCount > 0) {
      Frames.finishFrame(frameBuffer, 0);
      sendFrame(requireNonNull(lastRoute), ALL_ZONES);
      batchEntryCount = 0;
    }
  }

  /** Sends {@code message}, after all earlier entries, to the zones in {@code zoneMask}. */
  void sendMessage(Route route, int zoneMask, long streamId, Message message) {
    flushBatch();
    lastRoute = route;
    Frames.writeFrame(frameBuffer.clear(), streamId, message);
    sendFrame(route, zoneMask);
  }

  /** Ignores a failure: the appenders' probes find out which of them it concerns. */
  @Override
  public void handleStreamMessage(NodeChannel channel, Message message) {
    if (message instanceof AppendBatchResponse batch) {
      prefetcher.prefetchAcknowledgements(streams, batch);
      for (int index = 0; index < batch.getEntryCount(); index++) {
        if (streams.findHandler(batch.getStreamId(index)) instanceof SegmentAppender appender) {
          appender.handleStreamMessage(channel, batch.expandEntry(index, appender.getEpoch()));
        }
      }
    }
  }

  private void sendFrame(Route route, int zoneMask) {
    for (int zoneIndex = 0; zoneIndex < route.getZoneCount(); zoneIndex++) {
      NodeChannel channel = route.getChannel(zoneIndex);
      // A disconnected voter gets the records in flight when it reconnects.
      if (channel != null
          && (zoneMask & (1 << zoneIndex)) != 0
          && channel.getLastFailure() == null) {
        channel.sendFrames(frameBuffer);
      }
    }
  }
}
