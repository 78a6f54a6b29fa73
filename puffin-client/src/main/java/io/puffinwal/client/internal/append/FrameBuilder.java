package io.puffinwal.client.internal.append;

import io.netty.buffer.ByteBuf;
import io.puffinwal.client.AppendCallback;
import io.puffinwal.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The unsent frames of one stream. Application threads copy records into empty frames that the
 * event loop has supplied, so the loop bounds their memory, and stops them by supplying none. Only
 * {@link #tryAddRecord} may be called outside the event loop.
 */
final class FrameBuilder {
  private static final int MIN_FRAME_BYTES = 16 << 10;
  private static final int MAX_FRAME_BYTES = 128 << 10;

  /** Smaller records fill a frame's arrays before its buffer. */
  private static final int MIN_BYTES_PER_RECORD = 128;

  private static final int SUPPLIED_FRAME_COUNT = 4;

  private final EventLoop loop;
  private final FlushTrigger trigger;
  private final SendBudget budget;
  private final IntFunction<ByteBuf> allocator;
  private final ArrayDeque<Frame> reusableFrames = new ArrayDeque<>();

  /** Follows the size of the flushes, because a loop may have a stream for every partition. */
  private int frameBytes = MIN_FRAME_BYTES;

  private long maxFlushBytesOfTick;

  // Guarded by this.
  private final ArrayDeque<Frame> emptyFrames = new ArrayDeque<>();
  private @Nullable Frame firstFrame;
  private @Nullable Frame openFrame;
  private long nextSequence;

  FrameBuilder(
      EventLoop loop, FlushTrigger trigger, SendBudget budget, IntFunction<ByteBuf> allocator) {
    this.loop = loop;
    this.trigger = trigger;
    this.budget = budget;
    this.allocator = allocator;
  }

  /** Copies a record into a frame, or returns false if none has space. Allocates nothing. */
  synchronized boolean tryAddRecord(
      Frame.Source source,
      long sequence,
      byte[] payload,
      int offset,
      int length,
      long timestampMillis,
      int crc,
      AppendCallback callback) {
    Frame frame = findFrame(length);
    if (frame != null) {
      frame.addRecord(
          source,
          sequence,
          payload,
          offset,
          length,
          timestampMillis,
          crc,
          callback,
          frame.openedNanos);
    }
    return frame != null;
  }

  /**
   * Copies {@code first}, for which it may allocate a frame, and as many of its successors below
   * {@code endSequence} as fit. Returns their count. It allocates nothing after the first copy.
   */
  int addRecords(Frame.Source source, PendingAppend first, long endSequence) {
    int count = tryAddRecords(source, first, endSequence);
    while (count == 0) {
      int capacityBytes = computeNextCapacity(frameBytes, getOpenFrameCapacity());
      addEmptyFrame(Math.max(capacityBytes, first.bodyBytes + Frame.OVERHEAD_BYTES));
      count = tryAddRecords(source, first, endSequence);
    }
    return count;
  }

  /** May allocate a frame. */
  void addTruncation(Frame.Truncation truncation) {
    while (!tryAddTruncation(truncation)) {
      addEmptyFrame(computeNextCapacity(frameBytes, getOpenFrameCapacity()));
    }
  }

  private synchronized boolean tryAddTruncation(Frame.Truncation truncation) {
    Frame frame = findFrame(0);
    if (frame != null) {
      frame.addTruncation(truncation);
    }
    return frame != null;
  }

  private synchronized int tryAddRecords(
      Frame.Source source, PendingAppend first, long endSequence) {
    int count = 0;
    for (PendingAppend append = first;
        append != null && append.sequence < endSequence;
        append = append.next) {
      Frame frame = findFrame(append.bodyBytes);
      if (frame == null) {
        break;
      }
      frame.addAppend(source, append);
      count++;
    }
    return count;
  }

  private @Nullable Frame findFrame(int payloadBytes) {
    return openFrame != null && openFrame.hasSpace(payloadBytes)
        ? openFrame
        : openNextFrame(payloadBytes);
  }

  /**
   * Returns the capacity that follows {@code previousBytes}, which is 0 at the start of a flush. A
   * loop may have single records in flight on a thousand streams, and {@link #MIN_FRAME_BYTES} for
   * each of them would exhaust the direct memory.
   */
  static int computeNextCapacity(int frameBytes, int previousBytes) {
    return frameBytes > MIN_FRAME_BYTES
        ? frameBytes
        : Math.min(frameBytes, Math.max(frameBytes / 16, 4 * previousBytes));
  }

  private synchronized int getOpenFrameCapacity() {
    return openFrame == null ? 0 : openFrame.getCapacityBytes();
  }

  /** Returns the sequence after the last frame that has a record. */
  synchronized long getEndSequence() {
    return nextSequence;
  }

  /** Removes the unsent frames, and returns the first of their list. Allocates nothing. */
  synchronized @Nullable Frame takeFrames() {
    Frame first = firstFrame;
    firstFrame = null;
    openFrame = null;
    long flushBytes = 0;
    for (Frame frame = first; frame != null; frame = frame.next) {
      flushBytes += Math.max(frame.getSizeBytes(), frame.getRecordCount() * MIN_BYTES_PER_RECORD);
    }
    maxFlushBytesOfTick = Math.max(maxFlushBytesOfTick, flushBytes);
    while (frameBytes < Math.min(2 * flushBytes, MAX_FRAME_BYTES)) {
      frameBytes *= 2;
    }
    return first;
  }

  /** Lets application threads add records until the next flush. */
  void supplyFrames() {
    for (int count = countEmptyFrames();
        count < SUPPLIED_FRAME_COUNT && budget.permitsEmptyFrame();
        count++) {
      addEmptyFrame(frameBytes);
    }
  }

  /** Releases the empty frames. */
  synchronized void withdrawFrames() {
    while (!emptyFrames.isEmpty()) {
      releaseBuffer(emptyFrames.removeFirst());
    }
  }

  /** Takes back a frame whose records are committed or returned. */
  void recycleFrame(Frame frame) {
    frame.next = null;
    releaseBuffer(frame);
    if (reusableFrames.size() < 2 * SUPPLIED_FRAME_COUNT) {
      reusableFrames.addFirst(frame);
    }
  }

  /** Releases what the last tick did not need. Returns true if that tick had no record. */
  boolean trimMemory() {
    boolean isIdle = maxFlushBytesOfTick == 0;
    if (isIdle) {
      withdrawFrames();
      reusableFrames.clear();
    }
    if (8 * maxFlushBytesOfTick < frameBytes) {
      frameBytes = Math.max(MIN_FRAME_BYTES, frameBytes / 2);
    }
    maxFlushBytesOfTick = 0;
    return isIdle;
  }

  private void releaseBuffer(Frame frame) {
    budget.addFrameBytes(-frame.getCapacityBytes());
    frame.releaseBuffer();
  }

  private synchronized int countEmptyFrames() {
    return emptyFrames.size();
  }

  private void addEmptyFrame(int capacityBytes) {
    int maxRecordCount = Math.min(frameBytes, capacityBytes) / MIN_BYTES_PER_RECORD;
    Frame frame = reusableFrames.pollFirst();
    if (frame == null || frame.getMaxRecordCount() < maxRecordCount) {
      frame = new Frame(capacityBytes > frameBytes ? 1 : maxRecordCount);
    }
    frame.attachBuffer(allocator.apply(capacityBytes));
    budget.addFrameBytes(frame.getCapacityBytes());
    synchronized (this) {
      emptyFrames.addFirst(frame);
    }
  }

  private @Nullable Frame openNextFrame(int payloadBytes) {
    if (openFrame != null) {
      trigger.requestImmediateFlush();
    }
    Frame frame = emptyFrames.peekFirst();
    if (frame == null || !frame.hasSpace(payloadBytes)) {
      return null;
    }
    frame.openedNanos = loop.getNanoTime();
    frame.sequence = nextSequence++;
    emptyFrames.removeFirst();
    if (openFrame == null) {
      firstFrame = frame;
    } else {
      openFrame.next = frame;
    }
    openFrame = frame;
    return frame;
  }
}
