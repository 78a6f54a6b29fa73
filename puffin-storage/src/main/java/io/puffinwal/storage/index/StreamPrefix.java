package io.puffinwal.storage.index;

import io.puffinwal.storage.stream.StreamId;

/** The bytes of {@code stream} below {@code endOffset}. */
public record StreamPrefix(StreamId stream, long endOffset) {
  public static final StreamPrefix EMPTY = new StreamPrefix(StreamId.JOURNAL, 0);

  /** Returns true if {@code extent} may depend on a byte of this prefix. */
  public boolean overlaps(Extent extent) {
    return extent.stream() == stream && extent.getLowOffset() < endOffset;
  }
}
