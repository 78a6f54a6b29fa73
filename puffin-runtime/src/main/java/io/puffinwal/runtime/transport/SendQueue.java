package io.puffinwal.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Records;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The encoded frames of one connection that await a write, packed into a few large direct buffers.
 * An empty queue holds no buffer. Not thread-safe.
 */
final class SendQueue {
  private static final int MIN_CHUNK_BYTES = 4 << 10;
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** The space that a frame of unknown size gets before its chunk has to grow. */
  private static final int EXPECTED_FRAME_BYTES = 2 << 10;

  private final ByteBufAllocator allocator;
  private final ArrayDeque<ByteBuf> chunks = new ArrayDeque<>();
  private @Nullable ByteBuf lastChunk;
  private int nextChunkBytes = MIN_CHUNK_BYTES;
  private long sizeBytes;

  SendQueue(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void addMessage(long requestId, Message message) {
    ByteBuf chunk = reserveSpace(EXPECTED_FRAME_BYTES);
    int startOffset = chunk.writerIndex();
    if (message instanceof Records page && isWorthRetaining(page.records().data())) {
      Frames.writeFramePrefix(chunk, requestId, page);
      addChunk(page.records().data().retainedSlice());
    } else {
      Frames.writeFrame(chunk, requestId, message);
    }
    sizeBytes += chunk.writerIndex() - startOffset;
  }

  /**
   * Copies of large pages would make the pool allocate and free memory continually. But a stalled
   * receiver must not retain much more memory than its queued bytes.
   */
  private static boolean isWorthRetaining(ByteBuf data) {
    return data.readableBytes() >= Math.max(MAX_CHUNK_BYTES / 8, data.capacity() / 2);
  }

  void addFrames(ByteBuf frames) {
    int length = frames.readableBytes();
    reserveSpace(length).writeBytes(frames, frames.readerIndex(), length);
    sizeBytes += length;
  }

  /**
   * Adds whole frames, large ones without a copy, and takes over the caller's reference to them.
   */
  void addChunk(ByteBuf frames) {
    if (frames.readableBytes() < 2 * MIN_CHUNK_BYTES && !chunks.isEmpty()) {
      addFrames(frames);
      frames.release();
      return;
    }
    chunks.add(frames);
    if (lastChunk != null) {
      // The rest of that chunk stays unused, and so may that of the next.
      nextChunkBytes = Math.max(MIN_CHUNK_BYTES, Math.min(nextChunkBytes, lastChunk.writerIndex()));
    }
    lastChunk = null;
    sizeBytes += frames.readableBytes();
  }

  /** Removes at most {@code maxBytes} from a queue that is not empty. The caller releases them. */
  ByteBuf removeBytes(int maxBytes) {
    ByteBuf chunk = chunks.element();
    if (chunk.readableBytes() > maxBytes) {
      sizeBytes -= maxBytes;
      return chunk.readRetainedSlice(maxBytes);
    }
    chunks.remove();
    sizeBytes -= chunk.readableBytes();
    if (chunks.isEmpty()) {
      lastChunk = null;
      if (chunk.writerIndex() < nextChunkBytes / 8) {
        nextChunkBytes = Math.max(MIN_CHUNK_BYTES, nextChunkBytes / 2);
      }
    }
    return chunk;
  }

  void clear() {
    chunks.forEach(ByteBuf::release);
    chunks.clear();
    lastChunk = null;
    sizeBytes = 0;
  }

  private ByteBuf reserveSpace(int length) {
    ByteBuf chunk = lastChunk;
    if (chunk != null) {
      // A chunk with a retained slice is being written, and growing would move its memory.
      if (chunk.writableBytes() >= length && chunk.readerIndex() == 0) {
        return chunk;
      }
      nextChunkBytes = Math.min(MAX_CHUNK_BYTES, nextChunkBytes * 2);
    }
    chunk = allocator.directBuffer(Math.max(length, nextChunkBytes));
    chunks.add(chunk);
    lastChunk = chunk;
    return chunk;
  }
}
