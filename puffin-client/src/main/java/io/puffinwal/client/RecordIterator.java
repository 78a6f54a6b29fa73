package io.puffinwal.client;

import java.util.Iterator;

/**
 * A replay for blocking code. One thread iterates; any thread may close it.
 *
 * <p>{@link #hasNext} and {@link #next} wait for the next page. {@code hasNext} returns false only
 * after the whole range; otherwise both throw:
 *
 * <ul>
 *   <li>the failure of the {@linkplain LogReader#replayRecords replay}, at this and every later
 *       call;
 *   <li>{@link ClosedException} after {@link #close} or an interrupt, whose status stays set;
 *   <li>{@link IllegalStateException} instead of waiting on an I/O thread.
 * </ul>
 */
public interface RecordIterator extends Iterator<LogRecord>, AutoCloseable {
  /** Stops the replay and releases its read-ahead. Idempotent; does not wait. */
  @Override
  void close();
}
