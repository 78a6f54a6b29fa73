package io.puffinwal.client.internal.reader;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.RecordPosition;
import io.puffinwal.protocol.LogPosition;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.List;

/** Derives a {@link RecordPosition} from a log's entry, and compares one with it. */
public final class RecordPositions {
  private RecordPositions() {}

  /** Returns the position after {@code records}, which must not be empty. */
  public static LogPosition getEndPosition(List<LogRecord> records) {
    LogRecord last = records.get(records.size() - 1);
    return new LogPosition(last.historyNumber(), last.epoch(), last.sequence() + 1);
  }

  /** Returns the position after the records below {@code endSequence} that {@code entry} lists. */
  public static RecordPosition findPosition(MetadataEntry entry, long endSequence) {
    long historyNumber = entry.findHistoryNumber(endSequence - 1);
    if (endSequence > entry.epochStartSequence()) {
      return new RecordPosition(
          endSequence, entry.epoch(), entry.opening().timeMillis(), historyNumber);
    }
    for (EpochHistory.Range range : entry.history().ranges()) {
      if (range.contains(endSequence - 1)) {
        return new RecordPosition(
            endSequence, range.epoch(), range.opening().timeMillis(), historyNumber);
      }
    }
    return new RecordPosition(endSequence, 0, 0, historyNumber);
  }

  /**
   * Returns false if another open has written the last record of {@code position}. R13: {@code
   * entry} lists none for an expired epoch or a restored record, whose epoch and history number are
   * not its source's.
   */
  public static boolean matchesEntry(
      RecordPosition position, MetadataEntry entry, boolean isClusterRestored) {
    long endSequence = position.endSequence();
    RecordPosition listed = findPosition(entry, endSequence);
    if (!isEqualIfKnown(position.epoch(), listed.epoch())) {
      return false;
    } else if (position.openTimeMillis() != 0 && listed.openTimeMillis() != 0) {
      return position.openTimeMillis() == listed.openTimeMillis();
    }
    Archive archive = entry.findArchive(each -> each.containsSequence(endSequence - 1));
    boolean isArchived =
        archive != null && archive.firstEpoch() >= entry.history().oldestResolvableEpoch();
    if (isArchived
        && position.epoch() != 0
        && !requireNonNull(archive).containsEpoch(position.epoch())) {
      return false;
    }
    boolean mayBeRestored = isClusterRestored && listed.epoch() == 0 && !isArchived;
    return position.historyNumber() == LogRecord.UNKNOWN_HISTORY
        || mayBeRestored
        || entry.containsPosition(
            new LogPosition(position.historyNumber(), position.epoch(), endSequence));
  }

  private static boolean isEqualIfKnown(long left, long right) {
    return left == right || left == 0 || right == 0;
  }
}
