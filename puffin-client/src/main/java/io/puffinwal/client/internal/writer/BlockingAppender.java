package io.puffinwal.client.internal.writer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.puffinwal.client.AppendNotAcceptedException;
import io.puffinwal.client.AppendPendingException;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.cluster.AppendFuture;
import io.puffinwal.client.internal.cluster.ApplicationCalls;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * The blocking appends of one writer. Each caller offers its own record, so no timeout or interrupt
 * can race with the acceptance. Thread-safe.
 */
final class BlockingAppender {
  private final LogWriter writer;
  private final WriterContext context;
  private final BooleanSupplier isStopped;
  private final AdmissionQueue callers;

  BlockingAppender(LogWriter writer, WriterContext context, BooleanSupplier isStopped) {
    this.writer = writer;
    this.context = context;
    this.isStopped = isStopped;
    callers = new AdmissionQueue(writer::waitForCapacity);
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
      throw sequence < 0
          ? new AppendNotAcceptedException(
              writer.getName(), timeout, isInterrupted, writer.isStorageFull())
          : new AppendPendingException(writer.getName(), writer.getEpoch(), sequence, outcome, e);
    }
  }

  /** Returns the accepted record's sequence. If it throws, the record was not accepted. */
  private long offerRecord(byte[] payload, AppendFuture outcome, long deadlineNanos)
      throws InterruptedException, TimeoutException, ExecutionException {
    callers.acquireHead(deadlineNanos);
    try {
      while (true) {
        try {
          return context.scheduler().getBudget().isScarce(payload.length)
                  && !isStopped.getAsBoolean()
              ? offerRecordAfterOtherLogs(payload, outcome, deadlineNanos)
              : writer.appendRecord(payload, 0, payload.length, outcome);
        } catch (BackpressureException e) {
          callers.waitForCapacity(payload.length, deadlineNanos);
        }
      }
    } finally {
      callers.releaseHead();
    }
  }

  /** Waits only for memory, so that a log that is full or stalled delays no other log. */
  private long offerRecordAfterOtherLogs(byte[] payload, AppendFuture outcome, long deadlineNanos)
      throws InterruptedException, TimeoutException, ExecutionException {
    AdmissionQueue memoryWaiters = context.memoryWaiters();
    memoryWaiters.acquireHead(deadlineNanos);
    try {
      if (!context.scheduler().getBudget().hasMemory(payload.length)) {
        memoryWaiters.waitForCapacity(payload.length, deadlineNanos);
      }
      return writer.appendRecord(payload, 0, payload.length, outcome);
    } finally {
      memoryWaiters.releaseHead();
    }
  }
}
