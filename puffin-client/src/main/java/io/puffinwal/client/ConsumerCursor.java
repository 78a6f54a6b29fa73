package io.puffinwal.client;

/**
 * The position of one consumer in one log.
 *
 * @param sequence the sequence at which the consumer would resume
 * @param truncationPoint the first sequence that the log's owner still needs
 * @param endSequence the sequence after the log's last committed record
 */
public record ConsumerCursor(
    String consumerName, String logName, long sequence, long truncationPoint, long endSequence) {
  /** Returns the number of records that the consumer has not committed. */
  public long getLagRecordCount() {
    return Math.max(0, endSequence - sequence);
  }

  /** Returns the number of truncated records that stay on disk for this consumer. */
  public long getHeldRecordCount() {
    return Math.max(0, truncationPoint - sequence);
  }
}
