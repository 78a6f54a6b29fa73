package io.puffinwal.backup.upload;

/** The cluster's records do not continue the stored ones, so the timeline cannot go on. */
public final class DiscontinuityException extends Exception {
  private static final long serialVersionUID = 1;

  DiscontinuityException(String message) {
    super(message);
  }

  static DiscontinuityException describeGap(String logName, long startSequence, long endSequence) {
    return new DiscontinuityException(
        "The cluster has released records that the backup lacks: log=%s sequences=[%d,%d)."
            .formatted(logName, startSequence, endSequence));
  }
}
