package io.puffinwal.client;

/** Another opener has claimed the log. A fenced writer never reopens by itself. */
public final class FencedException extends PuffinException {
  private static final long serialVersionUID = 1;

  private final long fencingEpoch;

  /** Creates the failure of the writer or opener at {@code epoch}. */
  public FencedException(String logName, long epoch, long fencingEpoch) {
    super(
        ("Writer is fenced: log=%s epoch=%d fencingEpoch=%d. Open the log at a higher epoch to take"
                + " it over.")
            .formatted(logName, epoch, fencingEpoch),
        null);
    this.fencingEpoch = fencingEpoch;
  }

  /** Returns a lower bound of the epoch that has claimed the log. */
  public long getFencingEpoch() {
    return fencingEpoch;
  }
}
