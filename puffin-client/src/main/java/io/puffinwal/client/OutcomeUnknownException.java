package io.puffinwal.client;

import org.jspecify.annotations.Nullable;

/**
 * The record may or may not be in the log. Once a later epoch has opened the log, {@link
 * PuffinClient#resolveAppend} gives the final answer. Do not resubmit the record before that.
 */
public final class OutcomeUnknownException extends PuffinException {
  private static final long serialVersionUID = 1;

  private final String logName;
  private final long epoch;
  private final long sequence;

  /** Creates the failure of one append; {@code cause} is why its writer stopped, if known. */
  public OutcomeUnknownException(
      String logName, long epoch, long sequence, @Nullable PuffinException cause) {
    super("", cause);
    this.logName = logName;
    this.epoch = epoch;
    this.sequence = sequence;
  }

  /** Formats the message at each call, because a close may fail millions of appends at once. */
  @Override
  public String getMessage() {
    Throwable cause = getCause();
    return ("Append outcome unknown: log=%s epoch=%d sequence=%d. Open the log at a later epoch and"
            + " resolve the append before resubmitting the record.%s")
        .formatted(logName, epoch, sequence, cause == null ? "" : " " + cause.getMessage());
  }

  /** Returns the log's name. */
  public String getLogName() {
    return logName;
  }

  /** Returns the epoch of the writer that accepted the append. */
  public long getEpoch() {
    return epoch;
  }

  /** Returns the sequence that the record has if it is committed. */
  public long getSequence() {
    return sequence;
  }
}
