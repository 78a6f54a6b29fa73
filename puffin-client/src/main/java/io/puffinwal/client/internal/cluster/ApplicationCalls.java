package io.puffinwal.client.internal.cluster;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Isolates the client's I/O threads from the application code that they call. Thread-safe. */
public final class ApplicationCalls {
  private static final Logger LOG = LoggerFactory.getLogger(ApplicationCalls.class);
  private static final ThreadLocal<Boolean> IS_IO_THREAD = new ThreadLocal<>();
  private static final ThreadLocal<Boolean> IS_IN_QUEUED_CALLBACK = new ThreadLocal<>();

  private ApplicationCalls() {}

  /** Marks the current thread as the I/O thread of a client. */
  public static void markIoThread() {
    IS_IO_THREAD.set(true);
  }

  /** Returns true on an I/O thread of any client. */
  public static boolean isIoThread() {
    return IS_IO_THREAD.get() != null;
  }

  /** Throws on an I/O thread, where {@code alternative} replaces the blocking {@code method}. */
  public static void checkNotIoThread(String method, String alternative) {
    if (isIoThread()) {
      throw new IllegalStateException(
          "%s on an I/O thread would deadlock the client: thread=%s. The call had no effect. Use %s, or call it on another thread."
              .formatted(method, Thread.currentThread().getName(), alternative));
    }
  }

  /** Runs a callback of the callback executor, and logs what it throws. */
  public static void runQueuedCallback(Runnable callback) {
    try {
      boolean wasInCallback = isInQueuedCallback();
      IS_IN_QUEUED_CALLBACK.set(true);
      try {
        callback.run();
      } finally {
        // After a removal, each callback would allocate a new entry of the thread's map.
        IS_IN_QUEUED_CALLBACK.set(wasInCallback);
      }
    } catch (Throwable thrown) {
      logThrowable("Callback threw an exception: thread={}", Thread.currentThread(), thrown);
    }
    clearInterrupt();
  }

  /** Returns true during {@link #runQueuedCallback}. */
  public static boolean isInQueuedCallback() {
    return Boolean.TRUE.equals(IS_IN_QUEUED_CALLBACK.get());
  }

  /** Clears an interrupt that application code left, which the next callback would receive. */
  public static void clearInterrupt() {
    if (Thread.currentThread().isInterrupted() && isIoThread()) {
      Thread.interrupted();
    }
  }

  /** Logs {@code thrown}. Never throws. {@code format} has one placeholder, for {@code subject}. */
  public static void logThrowable(String format, Object subject, Throwable thrown) {
    try {
      LOG.error(format, subject, thrown);
    } catch (Throwable loggingFailure) {
      // Logging allocates, and calls the application's logger and the methods of its exception.
    }
  }
}
