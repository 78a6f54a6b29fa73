package io.puffinwal.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames. A frame within one read is decoded in place; the bytes of a
 * frame that spans reads are copied once, into a buffer of its size. Not thread-safe.
 */
final class FrameReader {
  /** The messages that are decoded before the first of them is handled. */
  private static final int MAX_BATCH_COUNT = 64;

  private final ByteBufAllocator allocator;
  private final Consumer<List<Message>> onBatch;
  private final Frames.Handler handler;
  private final Frames.Handler batchCollector = this::addToBatch;
  private final List<Message> batch = new ArrayList<>();
  private final long[] requestIds = new long[MAX_BATCH_COUNT];
  private @Nullable ByteBuf partialFrame;

  /** {@code onBatch} sees consecutive messages before {@code handler} gets each of them. */
  FrameReader(ByteBufAllocator allocator, Consumer<List<Message>> onBatch, Frames.Handler handler) {
    this.onBatch = onBatch;
    this.allocator = allocator;
    this.handler = handler;
  }

  /**
   * Consumes all of {@code in}, which the caller still owns.
   *
   * @throws MalformedDataException if a frame is invalid
   */
  void readFrames(ByteBuf in) {
    while (in.isReadable()) {
      if (partialFrame != null) {
        continuePartialFrame(partialFrame, in);
      } else if (!readBatch(in)) {
        int length = in.readableBytes() < Frames.HEADER_BYTES ? Frames.HEADER_BYTES : getLength(in);
        partialFrame = allocator.directBuffer(length).writeBytes(in);
      }
    }
  }

  /** Returns the memory that is held for an incomplete frame. */
  int getBufferBytes() {
    return partialFrame == null ? 0 : partialFrame.capacity();
  }

  /** Removes the bytes of the incomplete frame, which may be none. The caller releases them. */
  ByteBuf takePartialFrame() {
    ByteBuf frame = partialFrame == null ? Unpooled.EMPTY_BUFFER : partialFrame;
    partialFrame = null;
    return frame;
  }

  void releaseBuffer() {
    if (partialFrame != null) {
      partialFrame.release();
      partialFrame = null;
    }
  }

  /** Handles the next complete frames, and returns false if there is none. */
  private boolean readBatch(ByteBuf in) {
    try {
      boolean hasFrame = true;
      while (hasFrame && batch.size() < MAX_BATCH_COUNT) {
        hasFrame = Frames.readFrame(in, batchCollector);
      }
      return !batch.isEmpty();
    } finally {
      // The frames before a malformed one are handled too.
      deliverBatch();
    }
  }

  private void addToBatch(long requestId, Message message) {
    requestIds[batch.size()] = requestId;
    batch.add(message);
  }

  private void deliverBatch() {
    try {
      if (batch.size() > 1) {
        onBatch.accept(batch);
      }
      for (int index = 0; index < batch.size(); index++) {
        handler.handleMessage(requestIds[index], batch.get(index));
      }
    } finally {
      batch.clear();
    }
  }

  private void continuePartialFrame(ByteBuf frame, ByteBuf in) {
    frame.writeBytes(in, Math.min(in.readableBytes(), frame.writableBytes()));
    if (frame.isWritable()) {
      return;
    }
    if (Frames.readFrame(frame, handler)) {
      releaseBuffer();
    } else {
      // The buffer held only the header, which readFrame has now validated.
      frame.capacity(getLength(frame));
    }
  }

  private static int getLength(ByteBuf frame) {
    return Frames.HEADER_BYTES + frame.getInt(frame.readerIndex());
  }
}
