package io.puffinwal.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;

/**
 * A blocking append timed out or was interrupted before the writer accepted its record. The record
 * has no sequence and will never be readable, so it may be submitted again.
 */
public final class AppendNotAcceptedException extends BackpressureException {
  private static final long serialVersionUID = 1;

  /** Creates the failure of an append to {@code logName}. */
  public AppendNotAcceptedException(
      String logName, Duration timeout, boolean isInterrupted, boolean isStorageFull) {
    super(
        ("Append was not accepted: log=%s timeoutMillis=%d isInterrupted=%b isStorageFull=%b. The"
                + " record is not in the log and may be submitted again.")
            .formatted(logName, MILLISECONDS.convert(timeout), isInterrupted, isStorageFull));
  }
}
