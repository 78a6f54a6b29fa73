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
import io.puffinwal.client.internal.cluster.ClientFuture;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The blocking appends of one writer. Each caller offers its own record, so no timeout or interrupt
 * can race with the acceptance. No monitor is held during a wait, which would pin a virtual thread.
 * Thread-safe.
 */
final class BlockingAppender {
  private final LogWriter writer;

  /** Orders the callers. Its holder is the only one that waits for capacity. */
  private final ReentrantLock admissionLock = new ReentrantLock(/* fair= */ true);

  /** The next holder reuses an incomplete wait, so that timeouts do not accumulate waiters. */
  private @Nullable ClientFuture<Void> capacity;

  BlockingAppender(LogWriter writer) {
    this.writer = writer;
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
    if (!admissionLock.tryLock(deadlineNanos - System.nanoTime(), NANOSECONDS)) {
      throw new TimeoutException();
    }
    try {
      while (true) {
        try {
          return writer.appendRecord(payload, 0, payload.length, outcome);
        } catch (BackpressureException e) {
          waitForCapacity(payload.length, deadlineNanos - System.nanoTime());
        }
      }
    } finally {
      admissionLock.unlock();
    }
  }

  private void waitForCapacity(int payloadBytes, long timeoutNanos)
      throws InterruptedException, TimeoutException, ExecutionException {
    if (timeoutNanos <= 0) {
      throw new TimeoutException();
    }
    if (capacity == null || capacity.isDone()) {
      capacity = (ClientFuture<Void>) writer.waitForCapacity(payloadBytes);
    }
    capacity.waitForIoThread(timeoutNanos);
  }
}
