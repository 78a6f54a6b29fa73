package io.puffinwal.client.internal.append;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frames of one stream that have pending entries, oldest first. Not thread-safe. */
final class FrameWindow implements Iterable<Frame> {
  private final AppendContext context;
  private final FrameBuilder builder;
  private final Long2ObjectLinkedOpenHashMap<Frame> frames = new Long2ObjectLinkedOpenHashMap<>();

  /** Taken from the builder but not yet added, so that a failed allocation loses none. */
  private @Nullable Frame takenFrames;

  private long endSequence;
  private long capacityBytes;

  FrameWindow(AppendContext context, FrameBuilder builder) {
    this.context = context;
    this.builder = builder;
  }

  /** Adds the builder's frames. If it throws, a further call continues. */
  void takeFrames() {
    addTakenFrames();
    takenFrames = builder.takeFrames();
    addTakenFrames();
  }

  private void addTakenFrames() {
    for (Frame frame = takenFrames; frame != null; frame = takenFrames) {
      frames.put(frame.sequence, frame);
      endSequence = frame.sequence + 1;
      capacityBytes += frame.getCapacityBytes();
      context.trigger().recordSent(frame.getRecordCount());
      takenFrames = frame.next;
      frame.next = null;
    }
  }

  /** Returns the sequence of the oldest frame, or {@link #getEndSequence} if there is none. */
  long getStartSequence() {
    return frames.isEmpty() ? endSequence : frames.firstLongKey();
  }

  long getEndSequence() {
    return endSequence;
  }

  @Nullable Frame findFrame(long sequence) {
    return frames.get(sequence);
  }

  @Nullable Frame findFirstFrame() {
    return frames.isEmpty() ? null : frames.get(frames.firstLongKey());
  }

  @Nullable Frame findLastFrame() {
    return frames.isEmpty() ? null : frames.get(frames.lastLongKey());
  }

  boolean isMemoryExhausted() {
    return context.sendBudget().areFramesExhausted(capacityBytes);
  }

  /** Gives the buffers back to {@link SendBudget}. {@link MemoryBudget} bounds what remains. */
  void compactFrames() {
    for (Frame frame : this) {
      int byteCount = frame.getCapacityBytes();
      if (byteCount > 0) {
        frame.compactMemory();
        capacityBytes -= byteCount;
        context.sendBudget().addFrameBytes(-byteCount);
      }
    }
  }

  /** Tells the flush trigger, once, that no acknowledgement of {@code frame} is outstanding. */
  void finishRoundTrip(Frame frame) {
    if (!frame.isMeasured) {
      frame.isMeasured = true;
      context.trigger().recordSettled(frame.getRecordCount());
    }
  }

  /** {@code isCommitted} is true if the watermark covers the frame. */
  void removeFrame(Frame frame, boolean isCommitted) {
    frames.remove(frame.sequence);
    capacityBytes -= frame.getCapacityBytes();
    finishRoundTrip(frame);
    if (!frame.getTruncations().isEmpty()) {
      // A task, because the caller may be one of the segments.
      List<Frame.Truncation> truncations = List.copyOf(frame.getTruncations());
      context
          .cluster()
          .getLoop()
          .execute(() -> truncations.forEach(each -> each.onDone().accept(isCommitted)));
    }
    builder.recycleFrame(frame);
  }

  @Override
  public Iterator<Frame> iterator() {
    return frames.values().iterator();
  }
}
