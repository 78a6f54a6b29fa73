package io.puffinwal.server.replica;

import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.server.session.Session;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
  private final Session session;
  private final long streamId;
  private final Partition partition;

  /** In the order of execution. The first one waits for a comparison of its duplicate records. */
  private final ArrayDeque<PendingAck> unreleasedAcks = new ArrayDeque<>(1);

  private long memberId;
  private long generation;
  private long acceptedStart;
  private long acceptedEnd;
  private @Nullable PendingAck lastPending;

  FrameAcknowledger(NodeContext context, Session session, long streamId, Partition partition) {
    this.context = context;
    this.session = session;
    this.streamId = streamId;
    this.partition = partition;
  }

  /** Returns the acknowledgement of a frame that the current task executes. */
  PendingAck startAck(ResolvedFrame frame) {
    PendingAck ack = new PendingAck(frame);
    unreleasedAcks.add(ack);
    return ack;
  }

  private void releaseAcks() {
    while (!unreleasedAcks.isEmpty() && unreleasedAcks.getFirst().holdCount == 0) {
      PendingAck ack = unreleasedAcks.removeFirst();
      // R17: an acknowledgement belongs to the member and the generation that executed the frame.
      if (memberId != ack.ackMemberId || generation != ack.ackGeneration) {
        memberId = ack.ackMemberId;
        generation = ack.ackGeneration;
        acceptedStart = acceptedEnd;
      }
      ack.start = ack.end - 1 == acceptedEnd ? acceptedStart : ack.end - 1;
      acceptedStart = ack.refusals.isEmpty() ? ack.start : ack.end;
      acceptedEnd = ack.end;
      ack.writeOffset = context.store().getWriteOffset();
      enqueueAck(ack);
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

  /** Is sent once every hold on it, including the initial one, is released and it is durable. */
  final class PendingAck implements Runnable {
    private final long ackMemberId = partition.getMemberId();
    private final long ackGeneration = partition.getGeneration();
    private final long end;
    private final List<FrameAck.Refusal> refusals = new ArrayList<>();
    private long arrivalNanos = context.loop().getNanoTime();
    private int holdCount = 1;
    private long start;
    private long writeOffset;
    private boolean hasSubscribers;
    private @Nullable PendingAck next;

    private PendingAck(ResolvedFrame frame) {
      end = frame.sequence + 1;
      hasSubscribers = frame.hasSubscribers();
    }

    void addRefusal(FrameAck.Refusal refusal) {
      refusals.add(refusal);
    }

    /** Returns true if each of the frame's {@code entryCount} entries has {@link Result#FULL}. */
    boolean areAllRefusedAsFull(int entryCount) {
      return refusals.size() == entryCount
          && refusals.stream().allMatch(refusal -> refusal.response().result() == Result.FULL);
    }

    void addHold() {
      holdCount++;
    }

    void releaseHold() {
      holdCount--;
      releaseAcks();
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
