package io.puffinwal.client;

/**
 * Identifies the records of a log below {@code endSequence}. Store it with a state that was built
 * from them, and pass it to {@link LogWriter#containsPosition} before that state is used again. A
 * sequence alone is not enough, because a false statement to {@code trust-disks} can lose records,
 * and the next writer then assigns their sequences again.
 *
 * <p>The other components are those of the last {@link LogRecord}, and name the open that wrote it.
 */
public record ReadPosition(long endSequence, long epoch, long historyNumber, long openTimeMillis) {
  /** Returns a position of which only the sequence can be verified. */
  public static ReadPosition ofSequence(long endSequence) {
    return new ReadPosition(endSequence, 0, LogRecord.UNKNOWN_HISTORY, 0);
  }
}
