package io.puffinwal.client.internal.append;

import java.util.BitSet;

/** What one zone's voter has been sent on a stream, and what it has answered. Not thread-safe. */
final class VoterProgress {
  /** The member whose acknowledgements the zone's bit in each frame stands for. */
  long memberId;

  /** The highest generation of those acknowledgements. */
  long generation;

  /** The sequence after the last frame that the voter has answered. */
  long answeredEnd;

  /** A reader may wait at the voter for the commit of the frames below this sequence. */
  long subscribedEnd;

  /** The end of the last commit watermark that the voter was sent. */
  long announcedEnd;

  /** A lost binding is refused as a gap, so this set need not be exact. */
  final BitSet boundSlots = new BitSet();

  final DeferredFrames deferredFrames;

  /** The connection that carries the frames; 0 is the route's channel. */
  int channelIndex;

  long nextHedgeNanos = Long.MIN_VALUE;

  VoterProgress(SendBudget budget) {
    deferredFrames = new DeferredFrames(budget);
  }
}
