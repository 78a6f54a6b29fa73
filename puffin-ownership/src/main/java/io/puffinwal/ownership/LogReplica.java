package io.puffinwal.ownership;

import io.puffinwal.client.LogRecord;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** A {@link LogState} and its position in the log. Confined to the log's serial executor. */
final class LogReplica<S extends LogState> {
  /** Makes empty records count towards a snapshot too. */
  private static final int RECORD_OVERHEAD_BYTES = 32;

  private final S state;
  private long nextSequence;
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

  long getAppliedBytes() {
    return appliedBytes;
  }

  /** Returns the size of the records from {@code startSequence} on, by their mean size. */
  long estimateBytesSince(long startSequence) {
    return (nextSequence - startSequence) * (appliedBytes / Math.max(1, appliedRecordCount));
  }

  void loadSnapshot(Snapshot snapshot) {
    try {
      state.loadSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.state())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    nextSequence = snapshot.endSequence();
    snapshotEndSequence = nextSequence;
    snapshotBytes = snapshot.state().length;
  }

  Snapshot createSnapshot(long timestampMillis) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    state.writeSnapshot(new DataOutputStream(bytes));
    snapshotEndSequence = nextSequence;
    snapshotBytes = bytes.size();
    return new Snapshot(nextSequence, bytes.toByteArray(), timestampMillis);
  }

  void applyPage(List<LogRecord> page) {
    page.forEach(record -> applyRecord(record.sequence(), record.payload()));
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
