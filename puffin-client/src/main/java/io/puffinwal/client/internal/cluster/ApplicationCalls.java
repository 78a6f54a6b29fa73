package io.puffinwal.client.internal.cluster;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Isolates the client's I/O threads from the application code that they call. Thread-safe. */
public final class ApplicationCalls {
  private static final Logger LOG = LoggerFactory.getLogger(ApplicationCalls.class);
  private static final ThreadLocal<Boolean> IS_IO_THREAD = new ThreadLocal<>();

  private ApplicationCalls() {}

  /** Marks the current thread as the I/O thread of a client. */
  public static void markIoThread() {
    IS_IO_THREAD.set(true);
  }

  /** Returns true on an I/O thread of any client. */
  public static boolean isIoThread() {
    return IS_IO_THREAD.get() != null;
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
