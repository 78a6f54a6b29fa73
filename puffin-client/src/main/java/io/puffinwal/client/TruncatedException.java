package io.puffinwal.client;

/** The requested record is below the log's truncation point. */
public final class TruncatedException extends PuffinException {
  private static final long serialVersionUID = 1;

  private final long startSequence;

  /** Creates the failure of a read at {@code sequence}. */
  public TruncatedException(String logName, long sequence, long startSequence) {
    super(
        "Record has been truncated: log=%s sequence=%d startSequence=%d. Read from startSequence."
            .formatted(logName, sequence, startSequence),
        null);
    this.startSequence = startSequence;
  }

  /** Returns a committed truncation point above the requested sequence. */
  public long getStartSequence() {
    return startSequence;
  }
}
