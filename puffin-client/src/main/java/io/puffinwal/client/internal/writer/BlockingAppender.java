package io.puffinwal.client.internal.writer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.puffinwal.client.AppendNotAcceptedException;
import io.puffinwal.client.AppendPendingException;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.append.AppendQueue;
import io.puffinwal.client.internal.cluster.AppendFuture;
import io.puffinwal.client.internal.cluster.ApplicationCalls;
import io.puffinwal.client.internal.cluster.ClientFuture;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The blocking appends of one writer. Each caller offers its own record, so no timeout or interrupt
 * can race with the acceptance. Thread-safe.
 */
final class BlockingAppender {
  private final LogWriter writer;
  private final WriterContext context;
  private final AppendQueue queue;

  /** Orders the callers. A monitor would pin a virtual thread during its wait. */
  private final ReentrantLock callerLock = new ReentrantLock(/* fair= */ true);

  BlockingAppender(LogWriter writer, WriterContext context, AppendQueue queue) {
    this.writer = writer;
    this.context = context;
    this.queue = queue;
  }

  /** Implements {@link LogWriter#appendRecordBlocking} for a valid {@code payload}. */
  long appendRecord(byte[] payload, Duration timeout) {
    ApplicationCalls.checkNotIoThread("appendRecordBlocking", "appendRecord");
    long deadlineNanos = System.nanoTime() + Math.max(0, NANOSECONDS.convert(timeout));
    AppendFuture outcome = new AppendFuture();
    long sequence = -1;
    try {
      sequence = offerRecord(payload, outcome, deadlineNanos);
      return outcome.waitForIoThread(deadlineNanos - System.nanoTime());
    } catch (ExecutionException e) {
      throw (PuffinException) requireNonNull(e.getCause());
    } catch (InterruptedException | TimeoutException e) {
      boolean isInterrupted = e instanceof InterruptedException;
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
      if (sequence < 0) {
        context.scheduler().getBudget().countRefusal();
      }
      throw sequence < 0
          ? new AppendNotAcceptedException(
              writer.getName(), timeout, isInterrupted, writer.isStorageFull())
          : new AppendPendingException(writer.getName(), writer.getEpoch(), sequence, outcome, e);
    }
  }

  /** Returns the accepted record's sequence. If it throws, the record was not accepted. */
  private long offerRecord(byte[] payload, AppendFuture outcome, long deadlineNanos)
      throws InterruptedException, TimeoutException, ExecutionException {
    if (!callerLock.tryLock(deadlineNanos - System.nanoTime(), NANOSECONDS)) {
      throw new TimeoutException();
    }
    try {
      while (true) {
        try {
          return context.memoryWaiters().requiresTicket(payload.length) && !queue.isStopped()
              ? offerRecordAfterOtherLogs(payload, outcome, deadlineNanos)
              : queue.appendRecord(payload, 0, payload.length, outcome);
        } catch (BackpressureException e) {
          waitForCapacity(payload.length, deadlineNanos);
        }
      }
    } finally {
      callerLock.unlock();
    }
  }

  private void waitForCapacity(int payloadBytes, long deadlineNanos)
      throws InterruptedException, TimeoutException, ExecutionException {
    checkDeadline(deadlineNanos);
    var capacity = (ClientFuture<Void>) writer.waitForCapacity(payloadBytes);
    try {
      capacity.waitForIoThread(deadlineNanos - System.nanoTime());
    } finally {
      // Removes the wait after a timeout or an interrupt.
      capacity.complete(null);
    }
  }

  /** Waits only for memory, so that a log that is full or stalled delays no other log. */
  private long offerRecordAfterOtherLogs(byte[] payload, AppendFuture outcome, long deadlineNanos)
      throws InterruptedException, TimeoutException, ExecutionException {
    try (var ticket = context.memoryWaiters().createTicket(queue, payload.length)) {
      ticket.getAdmission().waitForIoThread(deadlineNanos - System.nanoTime());
      checkDeadline(deadlineNanos);
      return queue.appendRecord(payload, 0, payload.length, outcome);
    }
  }

  private static void checkDeadline(long deadlineNanos) throws TimeoutException {
    if (deadlineNanos - System.nanoTime() <= 0) {
      throw new TimeoutException();
    }
  }
}
