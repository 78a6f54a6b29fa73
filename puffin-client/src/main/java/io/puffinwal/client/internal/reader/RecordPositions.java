package io.puffinwal.client.internal.reader;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.ReadPosition;
import io.puffinwal.protocol.LogPosition;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.List;

/** R26: derives the positions of readers, and compares them with a log's entry. */
public final class RecordPositions {
  private RecordPositions() {}

  /** Returns the position after {@code records}, which must not be empty. */
  public static LogPosition getEndPosition(List<LogRecord> records) {
    LogRecord last = records.get(records.size() - 1);
    return new LogPosition(last.historyNumber(), last.epoch(), last.sequence() + 1);
  }

  /** Returns the position after the records below {@code endSequence} that {@code entry} lists. */
  public static ReadPosition findPosition(MetadataEntry entry, long endSequence) {
    LogPosition position = entry.findPosition(endSequence);
    return new ReadPosition(
        endSequence,
        position.epoch(),
        position.historyNumber(),
        entry.findOpening(endSequence - 1).timeMillis());
  }

  /** Returns true if the records before the epoch of {@code entry} include {@code position}. */
  public static boolean isSettled(MetadataEntry entry, ReadPosition position) {
    long endSequence = position.endSequence();
    if (endSequence > entry.epochStartSequence()) {
      return false;
    }
    // R13: a restore writes the records in other epochs, and expires those of its source.
    if (position.historyNumber() == LogRecord.UNKNOWN_HISTORY
        || position.epoch() < entry.history().oldestResolvableEpoch()) {
      return true;
    }
    // A fork, or a loss at feature level 5, repeats an epoch under one history number.
    ReadPosition listed = findPosition(entry, endSequence);
    return entry.containsPosition(
            new LogPosition(position.historyNumber(), position.epoch(), endSequence))
        && isEqualIfKnown(position.epoch(), listed.epoch())
        && isEqualIfKnown(position.openTimeMillis(), listed.openTimeMillis());
  }

  private static boolean isEqualIfKnown(long left, long right) {
    return left == right || left == 0 || right == 0;
  }
}
