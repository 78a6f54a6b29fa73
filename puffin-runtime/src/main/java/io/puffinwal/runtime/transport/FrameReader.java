package io.puffinwal.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.message.Frames;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames. A frame within one read is decoded in place; the bytes of a
 * frame that spans reads are copied once, into a buffer of its size. Not thread-safe.
 */
final class FrameReader {

  private final ByteBufAllocator allocator;

  private final Frames.Handler handler;

  private @Nullable ByteBuf partialFrame;

  FrameReader(ByteBufAllocator allocator, Frames.Handler handler) {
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
      } else if (!Frames.readFrame(in, handler)) {
        int length = in.readableBytes() < Frames.HEADER_BYTES ? Frames.HEADER_BYTES : getLength(in);
        partialFrame = allocator.directBuffer(length).writeBytes(in);
      }
    }
  }

  /** Returns the memory that is held for an incomplete frame. */
  int getBufferBytes() {
    return partialFrame == null ? 0 : partialFrame.capacity();
  }

  /**
   * Returns how many bytes to read so that the frames which they complete have at most {@code
   * maxFrameBytes} together, or are only the incomplete one.
   */
  int computeMaxReadBytes(int maxFrameBytes) {
    return partialFrame == null
        ? maxFrameBytes
        : Math.max(partialFrame.writableBytes(), maxFrameBytes - partialFrame.readableBytes());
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
