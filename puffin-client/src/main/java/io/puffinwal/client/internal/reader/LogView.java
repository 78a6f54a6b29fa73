package io.puffinwal.client.internal.reader;

import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.cluster.Eras;
import io.puffinwal.protocol.metadatalog.DirectoryEntry;
import org.jspecify.annotations.Nullable;

/**
 * What a reader knows about a log.
 *
 * @param entry the latest directory entry, which need not be committed
 * @param directoryCommit a committed position of the directory
 * @param startSequence a committed truncation point
 * @param endSequence all records below it are committed
 * @param isEndExact whether the end includes every append acknowledged before the query began
 * @param confirmedEra see {@link Eras}
 */
public record LogView(
    DirectoryEntry entry,
    Position directoryCommit,
    boolean isDeleted,
    long startSequence,
    long endSequence,
    boolean isEndExact,
    long confirmedEra) {

  LogRange getRange() {
    return new LogRange(entry.epoch(), startSequence, endSequence);
  }

  /** Returns why the record at {@code sequence} can never be read, or null. */
  @Nullable PuffinException findReadFailure(LogName name, long sequence) {
    if (isDeleted) {
      return new LogNotFoundException(name.toString());
    }
    return sequence < startSequence
        ? new TruncatedException(name.toString(), sequence, startSequence)
        : null;
  }

  LogView withEnd(long end, boolean isExact) {
    return new LogView(
        entry,
        directoryCommit,
        isDeleted,
        startSequence,
        Math.max(endSequence, end),
        isExact,
        confirmedEra);
  }

  /**
   * Adopts a pushed entry. The confirmed era remains valid for its segment, which had no committed
   * successor when that era was confirmed.
   */
  LogView withCommittedEntry(DirectoryEntry newEntry, Position position) {
    return new LogView(
        newEntry,
        position,
        newEntry.isDeleted(),
        newEntry.truncationPoint(),
        Math.max(endSequence, newEntry.getKnownEndSequence()),
        false,
        confirmedEra);
  }
}
