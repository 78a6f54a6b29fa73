package io.puffinwal.server.replica;

import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.server.session.Session;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Acknowledges the frames of one stream once they are durable (R1), with one message per group
 * commit where possible. Not thread-safe.
 *
 * <p>Invariant: the member {@code memberId}, at {@code generation}, has accepted every append of
 * the frames [acceptedStart, acceptedEnd).
 */
final class FrameAcknowledger {
  private final NodeContext context;
  private final long streamId;
  private final Partition partition;
  private long memberId;
  private long generation;
  private long acceptedStart;
  private long acceptedEnd;
  private @Nullable PendingAck lastPending;

  FrameAcknowledger(NodeContext context, long streamId, Partition partition) {
    this.context = context;
    this.streamId = streamId;
    this.partition = partition;
  }

  /** Acknowledges the frame again and returns true if it is known to have been accepted wholly. */
  boolean tryAcknowledgeDuplicate(Session session, long sequence) {
    updateMembership();
    if (sequence >= acceptedEnd || sequence < acceptedStart) {
      return false;
    }
    // The frame's replicas are not looked up again, so any of them may have a subscriber.
    enqueueAck(
        new PendingAck(
            session, acceptedStart, acceptedEnd, true, List.of(), context.loop().getNanoTime()));
    return true;
  }

  /** Acknowledges a frame that the current task has executed. */
  void acknowledgeFrame(
      Session session, ResolvedFrame frame, List<FrameAck.Refusal> refusals, long arrivalNanos) {
    updateMembership();
    long start = frame.sequence == acceptedEnd ? acceptedStart : frame.sequence;
    long end = frame.sequence + 1;
    if (end > acceptedEnd) {
      acceptedStart = refusals.isEmpty() ? start : end;
      acceptedEnd = end;
    }
    enqueueAck(new PendingAck(session, start, end, frame.hasSubscribers(), refusals, arrivalNanos));
  }

  /** R17: an acknowledgement belongs to the member and the generation that executed the frame. */
  private void updateMembership() {
    if (memberId != partition.getMemberId() || generation != partition.getGeneration()) {
      memberId = partition.getMemberId();
      generation = partition.getGeneration();
      acceptedStart = acceptedEnd;
    }
  }

  private void enqueueAck(PendingAck ack) {
    if (lastPending != null) {
      lastPending.next = ack;
    }
    lastPending = ack;
    context.durability().runWhenDurable(ack);
  }

  private static int toMicros(long nanos) {
    return Math.clamp(nanos / 1000, 0, Integer.MAX_VALUE);
  }

  private final class PendingAck implements Runnable {
    private final long ackMemberId = memberId;
    private final long ackGeneration = generation;
    private final long writeOffset = context.store().getWriteOffset();
    private final Session session;
    private final long start;
    private final long end;
    private final List<FrameAck.Refusal> refusals;
    private boolean hasSubscribers;
    private long arrivalNanos;
    private @Nullable PendingAck next;

    PendingAck(
        Session session,
        long start,
        long end,
        boolean hasSubscribers,
        List<FrameAck.Refusal> refusals,
        long arrivalNanos) {
      this.session = session;
      this.start = start;
      this.end = end;
      this.hasSubscribers = hasSubscribers;
      this.refusals = refusals;
      this.arrivalNanos = arrivalNanos;
    }

    @Override
    public void run() {
      PendingAck successor = next;
      // A promoted ack that kept this link would keep all later ones alive in young collections.
      next = null;
      if (successor == null) {
        lastPending = null;
      } else if (isSupersededBy(successor)) {
        successor.hasSubscribers |= hasSubscribers;
        successor.arrivalNanos = arrivalNanos;
        return;
      }
      sendAck();
    }

    private boolean isSupersededBy(PendingAck successor) {
      return successor.writeOffset <= context.store().getDurableOffset()
          && successor.session.equals(session)
          && refusals.isEmpty()
          && successor.start <= start
          && successor.end >= end;
    }

    private void sendAck() {
      long queueNanos = Math.max(0, context.store().getLastCommitStartNanos() - arrivalNanos);
      long diskNanos = context.loop().getNanoTime() - arrivalNanos - queueNanos;
      context.metrics().recordAppendStages(queueNanos, diskNanos);
      session.sendNotice(
          new FrameAck(
              streamId,
              ackMemberId,
              ackGeneration,
              start,
              end,
              toMicros(queueNanos),
              toMicros(diskNanos),
              hasSubscribers,
              refusals));
    }
  }
}
