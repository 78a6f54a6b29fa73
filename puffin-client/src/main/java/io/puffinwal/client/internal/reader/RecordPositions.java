package io.puffinwal.client.internal.reader;

import io.puffinwal.client.RecordPosition;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntry;

/** Derives a {@link RecordPosition} from a log's entry, and compares one with it. */
public final class RecordPositions {
  private RecordPositions() {}

  /** Returns the position after the records below {@code endSequence} that {@code entry} lists. */
  public static RecordPosition findPosition(MetadataEntry entry, long endSequence) {
    if (endSequence > entry.epochStartSequence()) {
      return new RecordPosition(endSequence, entry.epoch(), entry.opening().timeMillis());
    }
    for (EpochHistory.Range range : entry.history().ranges()) {
      if (range.contains(endSequence - 1)) {
        return new RecordPosition(endSequence, range.epoch(), range.opening().timeMillis());
      }
    }
    return RecordPosition.ofSequence(endSequence);
  }

  /**
   * Returns false if {@code entry} lists another open for the last record of {@code position}. R13:
   * it lists none for an expired epoch or a restored record, whose epoch is not its source's.
   */
  public static boolean matchesEntry(RecordPosition position, MetadataEntry entry) {
    long endSequence = position.endSequence();
    Archive archive = entry.findArchive(each -> each.containsSequence(endSequence - 1));
    if (archive != null) {
      return position.epoch() == 0
          || archive.firstEpoch() < entry.history().oldestResolvableEpoch()
          || archive.containsEpoch(position.epoch());
    }
    RecordPosition listed = findPosition(entry, endSequence);
    return isEqualIfKnown(position.epoch(), listed.epoch())
        && isEqualIfKnown(position.openTimeMillis(), listed.openTimeMillis());
  }

  private static boolean isEqualIfKnown(long left, long right) {
    return left == right || left == 0 || right == 0;
  }
}
