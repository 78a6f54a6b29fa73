package io.puffinwal.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.runtime.FrameBudget;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames. A frame within one read is decoded in place; the bytes of a
 * frame that spans reads are copied once, into a buffer of its size. Until the {@link FrameBudget}
 * has reserved that size, the buffer holds only the received bytes. Not thread-safe.
 */
final class FrameReader {

  private final ByteBufAllocator allocator;

  private final Frames.Handler handler;

  private FrameBudget budget = FrameBudget.UNLIMITED;

  private @Nullable ByteBuf partialFrame;

  /** The size of {@link #partialFrame} once complete, or of a header while that is incomplete. */
  private int frameBytes;

  FrameReader(ByteBufAllocator allocator, Frames.Handler handler) {
    this.allocator = allocator;
    this.handler = handler;
  }

  void setBudget(FrameBudget budget) {
    this.budget = budget;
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
        frameBytes = in.readableBytes() < Frames.HEADER_BYTES ? Frames.HEADER_BYTES : getLength(in);
        partialFrame = allocator.directBuffer(reserveCapacity(in.readableBytes())).writeBytes(in);
      }
    }
  }

  /** Returns the memory that is held for an incomplete frame. */
  int getBufferBytes() {
    return partialFrame == null ? 0 : partialFrame.capacity();
  }

  /**
   * Returns how many bytes to read so that the frames which they complete have at most {@code
   * maxFrameBytes} together, or are only the incomplete one. While frames wait for memory, a read
   * should end with the current frame, because the received bytes of a waiting frame have no
   * reservation.
   */
  int computeMaxReadBytes(int maxFrameBytes) {
    if (budget.hasWaitingFrames()) {
      return partialFrame == null ? 1 : Math.max(1, partialFrame.writableBytes());
    }
    return partialFrame == null
        ? maxFrameBytes
        : Math.max(frameBytes, maxFrameBytes) - partialFrame.readableBytes();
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
    int byteCount = Math.min(in.readableBytes(), frameBytes - frame.readableBytes());
    if (frame.capacity() < frameBytes) {
      frame.capacity(reserveCapacity(frame.readableBytes() + byteCount));
    }
    frame.writeBytes(in, byteCount);
    if (frame.readableBytes() < frameBytes) {
      return;
    }
    if (Frames.readFrame(frame, handler)) {
      releaseBuffer();
      budget.releaseFrame();
    } else {
      // The buffer held only the header, which readFrame has now validated.
      frameBytes = getLength(frame);
      frame.capacity(reserveCapacity(Frames.HEADER_BYTES));
    }
  }

  /** Returns {@link #frameBytes} if they are reserved, and otherwise {@code receivedBytes}. */
  private int reserveCapacity(int receivedBytes) {
    return budget.tryReserveFrame(frameBytes, receivedBytes) ? frameBytes : receivedBytes;
  }

  private static int getLength(ByteBuf frame) {
    return Frames.HEADER_BYTES + frame.getInt(frame.readerIndex());
  }
}
