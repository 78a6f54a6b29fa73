package io.puffinwal.client;

/**
 * A committed change of a log, with the log's state at that point of the consumer's stream. A
 * change needs no commit, because each assignment of a slot starts with the state of all its logs.
 *
 * @param epoch the last epoch that is known to have opened the log
 * @param tokenOffset the amount by which the log's epochs exceed its fencing tokens, which is 0
 *     unless the log was restored
 * @param truncationPoint the log is truncated below it. It is at most {@code nextSequence}
 * @param nextSequence the sequence of the log's next record in this stream
 * @param timeMillis a Unix time by which the change had happened: the time of its observation, plus
 *     the error of the consumer's clock
 */
public record LogChange(
    Kind kind,
    String logName,
    long epoch,
    long tokenOffset,
    long truncationPoint,
    long nextSequence,
    long timeMillis)
    implements ConsumerEvent {
  /** What has changed. */
  public enum Kind {
    /** The log exists. It precedes the log's records, and every assignment repeats it. */
    CREATED,

    /**
     * The log has a new epoch. Several opens may merge, and records of the epoch may precede it.
     */
    OPENED,

    /** The truncation point has risen. Several truncations may merge. */
    TRUNCATED,

    /**
     * The log was deleted after all its records. It may repeat until the log's next {@link
     * #CREATED}, and every assignment repeats it until the consumer has committed a record that
     * follows it.
     */
    DELETED
  }

  @Override
  public int getSlot() {
    return EventConsumer.computeSlot(logName);
  }
}
