package io.puffinwal.ownership;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.ReadPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** A {@link LogState} and its position in the log. Confined to the log's serial executor. */
final class LogReplica<S extends LogState> {
  /** Makes empty records count towards a snapshot too. */
  private static final int RECORD_OVERHEAD_BYTES = 32;

  private final S state;
  private long nextSequence;

  /** That of the loaded snapshot. A tail that starts there cannot verify it. */
  private ReadPosition loadedPosition = ReadPosition.ofSequence(0);

  /** The position after the last page. */
  private ReadPosition readPosition = ReadPosition.ofSequence(0);

  private long snapshotEndSequence;
  private int snapshotBytes;
  private long appliedRecordCount;
  private long appliedBytes;

  LogReplica(S state) {
    this.state = state;
  }

  S getState() {
    return state;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Returns the end of the snapshot that was last loaded or created, or 0. */
  long getSnapshotEndSequence() {
    return snapshotEndSequence;
  }

  int getSnapshotBytes() {
    return snapshotBytes;
  }

  /** Returns the size of the records from {@code startSequence} on, by their mean size. */
  long estimateBytesSince(long startSequence) {
    return (nextSequence - startSequence) * (appliedBytes / Math.max(1, appliedRecordCount));
  }

  void loadSnapshot(Snapshot snapshot) {
    try {
      state.loadSnapshot(snapshot.openState());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    nextSequence = snapshot.endSequence();
    snapshotEndSequence = nextSequence;
    snapshotBytes = snapshot.content().length;
    loadedPosition = snapshot.getPosition();
  }

  /** Returns true if the open of {@code writer} has settled every record of this state. */
  boolean isSettledBy(LogWriter writer) {
    return writer.containsPosition(loadedPosition) && writer.containsPosition(readPosition);
  }

  Snapshot createSnapshot(LogWriter writer) throws IOException {
    Snapshot snapshot = Snapshot.create(writer.getPosition(nextSequence), state);
    snapshotEndSequence = nextSequence;
    snapshotBytes = snapshot.content().length;
    return snapshot;
  }

  void applyPage(List<LogRecord> page) {
    page.forEach(record -> applyRecord(record.sequence(), record.payload()));
    readPosition = page.get(page.size() - 1).getEndPosition();
  }

  void applyRecord(long sequence, byte[] payload) {
    if (sequence != nextSequence) {
      throw new IllegalStateException(
          "Record is out of order: sequence=%d expectedSequence=%d"
              .formatted(sequence, nextSequence));
    }
    state.applyRecord(sequence, payload);
    nextSequence++;
    appliedRecordCount++;
    appliedBytes += payload.length + RECORD_OVERHEAD_BYTES;
  }
}
