package io.puffinwal.client;

import java.util.List;

/**
 * Identifies the records of a log below {@code endSequence} by the open that wrote the last of
 * them. Store it with a state that was built from them, and continue the read from it, or pass it
 * to {@link LogWriter#containsPosition} before that state is used again. A sequence is not enough,
 * because a false statement to {@code trust-disks} can lose records, whose sequences and epochs are
 * then assigned again.
 *
 * @param epoch the epoch of the last record, or 0 if it is unknown
 * @param openTimeMillis the Unix time of that epoch's open, or 0 if it is unknown
 * @param historyNumber that of the last record, or {@link LogRecord#UNKNOWN_HISTORY}
 */
public record RecordPosition(
    long endSequence, long epoch, long openTimeMillis, long historyNumber) {
  /** Throws {@link IllegalArgumentException} for a value that no position has. */
  public RecordPosition {
    if (endSequence < 0 || epoch < 0 || historyNumber < LogRecord.UNKNOWN_HISTORY) {
      throw new IllegalArgumentException(
          "No position has these values: endSequence=%d epoch=%d historyNumber=%d"
              .formatted(endSequence, epoch, historyNumber));
    }
  }

  /** A page that knows the open of its last record. Only the client implements it. */
  public interface DatedPage {
    /** Returns the Unix time of that open, or 0 if it is unknown. */
    long getOpenTimeMillis();
  }

  /** Returns a position of which only the sequence can be verified. */
  public static RecordPosition ofSequence(long endSequence) {
    return new RecordPosition(endSequence, 0, 0, LogRecord.UNKNOWN_HISTORY);
  }

  /**
   * Returns the position after {@code page}, which must not be empty. Only the unchanged list that
   * {@link LogReader#tailRecords} has delivered knows the time of the open.
   */
  public static RecordPosition ofPage(List<LogRecord> page) {
    LogRecord last = page.get(page.size() - 1);
    return new RecordPosition(
        last.sequence() + 1,
        last.epoch(),
        page instanceof DatedPage datedPage ? datedPage.getOpenTimeMillis() : 0,
        last.historyNumber());
  }
}
