package io.puffinwal.client.internal.append;

import java.util.BitSet;

/** What one zone's voter has been sent on a stream, and what it has answered. Not thread-safe. */
final class Voter {
  /** Nothing is retained for a voter: it misses the frames that commit before it is sent them. */
  enum State {
    /** Is sent each frame at once. */
    REPLICATE,
    /** Is disconnected, or its send queue is full. It resumes with the frames then in flight. */
    SKIP,
    /** Has answered that it does not vote. It is sent one frame per tick until it accepts one. */
    PROBE
  }

  State state = State.REPLICATE;

  /** The member whose acknowledgements the zone's bit in each frame stands for. */
  long memberId;

  /** The highest generation of those acknowledgements. */
  long generation;

  /** The first frame that the voter has yet to be sent. */
  long nextSequence;

  /** The sequence after the last frame that the voter has answered. */
  long answeredEnd;

  /** Other voters had reached this sequence at {@link #expectedTick}. */
  long expectedEnd;

  long expectedTick;

  /** A reader may wait at the voter for the commit of the frames below this sequence. */
  long subscribedEnd;

  /** The end of the last commit watermark that the voter was sent. */
  long announcedEnd;

  /** Whether the voter has reported a gap that no retransmission has covered yet. */
  boolean hasGap;

  /** The tick of the last retransmission or probe. */
  long resendTick = -1;

  /** The stream's end at the last retransmission. Earlier frames may be answered twice. */
  long resendEnd = -1;

  /** A lost binding is refused as a gap, so this set need not be exact. */
  final BitSet boundSlots = new BitSet();
}
