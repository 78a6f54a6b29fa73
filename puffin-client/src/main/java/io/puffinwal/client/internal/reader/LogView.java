package io.puffinwal.client.internal.reader;

import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.cluster.TombstoneGenerations;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * What a reader knows about a log.
 *
 * @param entry the latest metadata entry, which need not be committed
 * @param metadataLogCommit a committed position of the metadata log
 * @param startSequence a committed truncation point
 * @param endSequence all records below it are committed
 * @param isEndExact whether the end includes every append acknowledged before the query began
 * @param confirmedTombstoneGeneration see {@link TombstoneGenerations}
 */
@RecordBuilder
public record LogView(
    MetadataEntry entry,
    Position metadataLogCommit,
    boolean isDeleted,
    long startSequence,
    long endSequence,
    boolean isEndExact,
    long confirmedTombstoneGeneration)
    implements LogViewBuilder.With {

  private static final Comparator<MetadataEntry> OPEN_SEGMENT_ORDER =
      Comparator.comparingLong(MetadataEntry::epoch)
          .thenComparingLong(LogView::getOpenSegmentNumber);

  LogRange getRange() {
    return new LogRange(entry.epoch(), startSequence, endSequence);
  }

  /** Returns why the record at {@code sequence} can never be read, or null. */
  @Nullable PuffinException findReadFailure(LogName name, long sequence) {
    return findReadFailure(name, sequence, startSequence);
  }

  /** The same, for a reader that may read from {@code firstSequence} on. */
  @Nullable PuffinException findReadFailure(LogName name, long sequence, long firstSequence) {
    if (isDeleted) {
      return new LogNotFoundException(name.toString());
    }
    return sequence < firstSequence
        ? new TruncatedException(name.toString(), sequence, firstSequence)
        : null;
  }

  LogView withStart(long start) {
    return withStartSequence(Math.max(startSequence, start)).withEnd(start, isEndExact);
  }

  LogView withEnd(long end, boolean isExact) {
    return withEndSequence(Math.max(endSequence, end)).withIsEndExact(isExact);
  }

  /**
   * Merges a query result that proves less of the metadata log, because an unfinished open can make
   * a proof unrepeatable. The result is ignored only if its open segment precedes this view's.
   */
  LogView withConfirmation(LogView result) {
    int order = OPEN_SEGMENT_ORDER.compare(result.entry, entry);
    if (order < 0) {
      return this;
    }
    return new LogView(
        order == 0 ? entry : result.entry,
        metadataLogCommit,
        isDeleted,
        Math.max(startSequence, result.startSequence),
        Math.max(endSequence, result.endSequence),
        false,
        Math.max(confirmedTombstoneGeneration, result.confirmedTombstoneGeneration));
  }

  /** A deletion follows every segment of its epoch. */
  private static long getOpenSegmentNumber(MetadataEntry entry) {
    Segment segment = entry.findOpenSegment();
    return segment == null ? Long.MAX_VALUE : segment.ordinal();
  }

  /**
   * Adopts a pushed entry. The confirmed tombstone generation remains valid for its segment, which
   * had no committed successor when that tombstone generation was confirmed.
   */
  LogView withCommittedEntry(MetadataEntry newEntry, Position position) {
    return new LogView(
        newEntry,
        position,
        newEntry.isDeleted(),
        Math.max(startSequence, newEntry.truncationPoint()),
        Math.max(endSequence, newEntry.getKnownEndSequence()),
        false,
        confirmedTombstoneGeneration);
  }
}
