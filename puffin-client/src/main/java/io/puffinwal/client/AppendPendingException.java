package io.puffinwal.client;

import java.util.concurrent.CompletableFuture;

/**
 * A blocking append timed out or was interrupted after the writer accepted its record. The append
 * continues and may commit. Do not resubmit the record; wait for {@link #getOutcome}.
 */
public final class AppendPendingException extends PuffinException {
  private static final long serialVersionUID = 1;

  private final String logName;
  private final long epoch;
  private final long sequence;
  private final transient CompletableFuture<Long> outcome;

  /** {@code cause} is the {@code TimeoutException} or {@code InterruptedException} of the wait. */
  public AppendPendingException(
      String logName, long epoch, long sequence, CompletableFuture<Long> outcome, Throwable cause) {
    super(
        ("Append is accepted and still pending: log=%s epoch=%d sequence=%d cause=%s. Do not"
                + " resubmit the record; wait for getOutcome().")
            .formatted(logName, epoch, sequence, cause.getClass().getSimpleName()),
        cause);
    this.logName = logName;
    this.epoch = epoch;
    this.sequence = sequence;
    this.outcome = outcome;
  }

  /** Returns the log's name. */
  public String getLogName() {
    return logName;
  }

  /** Returns the epoch of the writer that accepted the append. */
  public long getEpoch() {
    return epoch;
  }

  /** Returns the sequence that the record has if it commits. */
  public long getSequence() {
    return sequence;
  }

  /**
   * Returns the future that {@link LogWriter#appendRecord(byte[])} would have returned. It is not
   * serialized; another process calls {@link PuffinClient#resolveAppend}.
   */
  public CompletableFuture<Long> getOutcome() {
    return outcome;
  }
}
