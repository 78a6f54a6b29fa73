package io.puffinwal.server.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Subscribe;
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.AsyncSemaphore.Permit;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.session.Session;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Buffers the pushes of coalesced subscriptions, so that a log's records share a message and a
 * connection's messages share a socket write; see journal/coalesced-pushes.md. Not thread-safe.
 *
 * <p>Invariant: the buffered records are reserved from the connection buffers. Records without a
 * reservation are sent at once.
 */
final class PushCoalescer {
  /** A flush ends at this size, because acknowledgements share the loop and the link with it. */
  private static final int FLUSH_BYTES = 64 << 10;

  /** Above this size, a connection's oldest pushes are sent before their deadline. */
  private static final int MAX_SESSION_BYTES = 1 << 20;

  /** Separates the flushes of pushes that have the same deadline. */
  private static final long MIN_FLUSH_INTERVAL_NANOS = 1_000_000;

  private static final int PART_OVERHEAD_BYTES = 64;
  private static final int PERMIT_BYTES = 256 << 10;

  private final EventLoop loop;
  private final AsyncSemaphore bufferMemory;
  private final ArrayDeque<Permit> permits = new ArrayDeque<>();
  private long totalBytes;

  PushCoalescer(EventLoop loop, AsyncSemaphore bufferMemory) {
    this.loop = loop;
    this.bufferMemory = bufferMemory;
  }

  SessionQueue createQueue(Session session) {
    return new SessionQueue(session);
  }

  /** Takes at most a quarter of the memory, which is half of what the tails' group may hold. */
  private boolean tryReserveBytes(int byteCount) {
    if (totalBytes + byteCount > getReservedBytes()) {
      Permit permit =
          getReservedBytes() + PERMIT_BYTES <= bufferMemory.getCapacity() / 4
              ? bufferMemory.tryAcquirePermit(SchedulingGroup.TAIL, PERMIT_BYTES)
              : null;
      if (permit == null) {
        return false;
      }
      permits.add(permit);
    }
    totalBytes += byteCount;
    return true;
  }

  private void releaseBytes(int byteCount) {
    totalBytes -= byteCount;
    while (getReservedBytes() - PERMIT_BYTES >= totalBytes) {
      permits.remove().release();
    }
  }

  private long getReservedBytes() {
    return (long) permits.size() * PERMIT_BYTES;
  }

  /** The buffers of one connection that have records, in the order of their deadlines. */
  final class SessionQueue {
    private final Session session;
    private final SequencedSet<PushBuffer> buffers = new LinkedHashSet<>();
    private int sessionBytes;
    private boolean isTimerPending;

    private SessionQueue(Session session) {
      this.session = session;
    }

    PushBuffer createBuffer(long requestId) {
      return new PushBuffer(this, requestId);
    }

    /** Reserves {@code byteCount}. A shortage shortens the delay, and keeps the writes large. */
    private boolean tryMakeSpace(int byteCount) {
      if (sessionBytes + byteCount <= MAX_SESSION_BYTES && tryReserveBytes(byteCount)) {
        return true;
      }
      flushOldestBuffers();
      return tryReserveBytes(byteCount);
    }

    private void flushOldestBuffers() {
      int remainingBytes = Math.max(0, sessionBytes - FLUSH_BYTES);
      while (sessionBytes > remainingBytes) {
        buffers.getFirst().flushRecords();
      }
    }

    private void scheduleTimer() {
      if (!isTimerPending && !buffers.isEmpty()) {
        isTimerPending = true;
        loop.schedule(
            Math.max(MIN_FLUSH_INTERVAL_NANOS, computeRemainingNanos()),
            () -> loop.executeInGroup(SchedulingGroup.TAIL, this::handleTimer));
      }
    }

    private void handleTimer() {
      isTimerPending = false;
      if (!buffers.isEmpty() && computeRemainingNanos() <= 0) {
        flushOldestBuffers();
      }
      scheduleTimer();
    }

    private long computeRemainingNanos() {
      return buffers.getFirst().deadlineNanos - loop.getNanoTime();
    }
  }

  /** The unsent records of one subscription. They must be flushed before any other response. */
  final class PushBuffer {
    private final SessionQueue queue;
    private final long requestId;
    private List<ByteBuf> parts = List.of();
    private long firstIndex;
    private int recordCount;
    private int chargedBytes;
    private long deadlineNanos;

    private PushBuffer(SessionQueue queue, long requestId) {
      this.queue = queue;
      this.requestId = requestId;
    }

    /**
     * Returns false if the caller must send {@code records} itself. They follow the buffered ones,
     * and their memory needs no release and never changes.
     */
    boolean tryAddRecords(RecordBatch records) {
      int byteCount = PART_OVERHEAD_BYTES + records.getSizeBytes();
      if (byteCount >= FLUSH_BYTES || !queue.tryMakeSpace(byteCount)) {
        return false;
      }
      if (chargedBytes == 0) {
        parts = new ArrayList<>();
        firstIndex = records.firstIndex();
        deadlineNanos = loop.getNanoTime() + Subscribe.MAX_COALESCING_DELAY.toNanos();
        queue.buffers.add(this);
        queue.scheduleTimer();
      }
      parts.add(records.data());
      recordCount += records.count();
      chargedBytes += byteCount;
      queue.sessionBytes += byteCount;
      if (chargedBytes >= FLUSH_BYTES) {
        flushRecords();
      }
      return true;
    }

    void flushRecords() {
      if (chargedBytes > 0) {
        RecordBatch records =
            new RecordBatch(
                firstIndex,
                recordCount,
                Unpooled.wrappedUnmodifiableBuffer(parts.toArray(new ByteBuf[0])));
        // First, because a response can close the session and remove its subscriptions.
        discardRecords();
        queue.session.setResponseGroup(SchedulingGroup.TAIL);
        queue.session.respond(requestId, new Records(Result.OK, records));
      }
    }

    void discardRecords() {
      if (chargedBytes > 0) {
        queue.buffers.remove(this);
        queue.sessionBytes -= chargedBytes;
        releaseBytes(chargedBytes);
        parts = List.of();
        recordCount = 0;
        chargedBytes = 0;
      }
    }
  }
}
