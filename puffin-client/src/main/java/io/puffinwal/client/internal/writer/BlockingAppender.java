package io.puffinwal.client.internal.writer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.puffinwal.client.AppendNotAcceptedException;
import io.puffinwal.client.AppendPendingException;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.append.AppendBody;
import io.puffinwal.client.internal.append.AppendQueue;
import io.puffinwal.client.internal.cluster.AppendFuture;
import io.puffinwal.client.internal.cluster.ClientFuture;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;

/**
 * The blocking appends of one writer. Each caller offers its own record, so no timeout or interrupt
 * can race with the acceptance. Thread-safe.
 */
final class BlockingAppender {
  private final LogWriter writer;
  private final WriterContext context;
  private final AppendQueue queue;
  private final IntFunction<CompletableFuture<Void>> startCapacityWait;

  /** Orders the callers. A monitor would pin a virtual thread during its wait. */
  private final ReentrantLock callerLock = new ReentrantLock(/* fair= */ true);

  BlockingAppender(
      LogWriter writer,
      WriterContext context,
      AppendQueue queue,
      IntFunction<CompletableFuture<Void>> startCapacityWait) {
    this.startCapacityWait = startCapacityWait;
    this.writer = writer;
    this.context = context;
    this.queue = queue;
  }

  /** Implements {@link LogWriter#appendRecordBlocking} for a record or a batch. */
  long appendBody(AppendBody body, Duration timeout) {
    long deadlineNanos = System.nanoTime() + Math.max(0, NANOSECONDS.convert(timeout));
    AppendFuture outcome = new AppendFuture();
    long sequence = -1;
    try {
      sequence = offerRecord(body, outcome, deadlineNanos);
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
  private long offerRecord(AppendBody body, AppendFuture outcome, long deadlineNanos)
      throws InterruptedException, TimeoutException, ExecutionException {
    if (!callerLock.tryLock(deadlineNanos - System.nanoTime(), NANOSECONDS)) {
      throw new TimeoutException();
    }
    try {
      while (true) {
        try {
          return context.memoryWaiters().requiresTicket(body.bytes().length) && !queue.isStopped()
              ? offerRecordAfterOtherLogs(body, outcome, deadlineNanos)
              : queue.appendBody(body, outcome);
        } catch (BackpressureException e) {
          waitForCapacity(body.bytes().length, deadlineNanos);
        }
      }
    } finally {
      callerLock.unlock();
    }
  }

  private void waitForCapacity(int bodyBytes, long deadlineNanos)
      throws InterruptedException, TimeoutException, ExecutionException {
    checkDeadline(deadlineNanos);
    var capacity = (ClientFuture<Void>) startCapacityWait.apply(bodyBytes);
    try {
      capacity.waitForIoThread(deadlineNanos - System.nanoTime());
    } finally {
      // Removes the wait after a timeout or an interrupt.
      capacity.complete(null);
    }
  }

  /** Waits only for memory, so that a log that is full or stalled delays no other log. */
  private long offerRecordAfterOtherLogs(AppendBody body, AppendFuture outcome, long deadlineNanos)
      throws InterruptedException, TimeoutException, ExecutionException {
    try (var ticket = context.memoryWaiters().createTicket(queue, body.bytes().length)) {
      ticket.getAdmission().waitForIoThread(deadlineNanos - System.nanoTime());
      checkDeadline(deadlineNanos);
      return queue.appendBody(body, outcome);
    }
  }

  private static void checkDeadline(long deadlineNanos) throws TimeoutException {
    if (deadlineNanos - System.nanoTime() <= 0) {
      throw new TimeoutException();
    }
  }
}
