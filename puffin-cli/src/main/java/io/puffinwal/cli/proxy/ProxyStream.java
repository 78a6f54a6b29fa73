package io.puffinwal.cli.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * One direction of a proxied TCP connection, on the event loop of both its channels. Bytes keep
 * their order, and so does the end of the stream. A blocked link or a slow receiver blocks the
 * sender once {@link #MAX_CHUNK_COUNT} chunks are unwritten.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The source learns of a failure from the other link.
final class ProxyStream extends ChannelInboundHandlerAdapter {
  private static final int MAX_CHUNK_COUNT = 256;

  /** Bytes to forward at {@code deliveryNanos}. An empty buffer marks the end of the stream. */
  private record Chunk(long deliveryNanos, ByteBuf bytes) {}

  private final Queue<Chunk> chunks = new ArrayDeque<>();
  private final Channel source;
  private final Channel destination;
  private final ZoneLink link;
  private int unwrittenChunkCount;

  /** Whether a call of {@link #forwardChunks} is pending. The first one follows the connection. */
  private boolean isForwardingPending = true;

  ProxyStream(Channel source, Channel destination, ZoneLink link) {
    this.source = source;
    this.destination = destination;
    this.link = link;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    addChunk((ByteBuf) message);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    addChunk(Unpooled.EMPTY_BUFFER);
  }

  /** A reset ends the stream. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  /** Writes the chunks that are due, and schedules itself for the others. */
  void forwardChunks() {
    isForwardingPending = false;
    while (!isForwardingPending && !chunks.isEmpty()) {
      long waitNanos = chunks.element().deliveryNanos() - System.nanoTime();
      if (waitNanos > 0) {
        isForwardingPending = true;
        source.eventLoop().schedule(this::forwardChunks, waitNanos, TimeUnit.NANOSECONDS);
      } else if (link.isBlocked()) {
        isForwardingPending = true;
        link.awaitUnblocked().thenRunAsync(this::forwardChunks, source.eventLoop());
      } else {
        writeChunk(chunks.remove());
      }
    }
    destination.flush();
  }

  private void addChunk(ByteBuf bytes) {
    chunks.add(new Chunk(System.nanoTime() + link.getDelayNanos(), bytes));
    addUnwrittenChunks(1);
    if (!isForwardingPending) {
      forwardChunks();
    }
  }

  private void writeChunk(Chunk chunk) {
    boolean isEnd = !chunk.bytes().isReadable();
    destination
        .write(chunk.bytes())
        .addListener(
            _ -> {
              addUnwrittenChunks(-1);
              if (isEnd) {
                destination.close();
              }
            });
  }

  private void addUnwrittenChunks(int count) {
    unwrittenChunkCount += count;
    source.config().setAutoRead(unwrittenChunkCount < MAX_CHUNK_COUNT);
  }
}
