package io.puffinwal.ownership;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.RecordPosition;
import io.puffinwal.ownership.internal.io.SerialExecutor;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** A {@link LogState} and its position in the log. Confined to the log's serial executor. */
final class LogReplica<S extends LogState> {
  /** Makes empty records count towards a snapshot too. */
  private static final int RECORD_OVERHEAD_BYTES = 32;

  /** A log may forget the opens before these. */
  private static final int MAX_POSITION_COUNT = 256;

  private final S state;
  private final SerialExecutor serial;

  /**
   * The last position of each open that the snapshot or a page has ended with. The latest is not
   * enough, because a tail that starts after a lost record reads valid ones.
   */
  private final List<RecordPosition> positions = new ArrayList<>();

  private long nextSequence;
  private long snapshotEndSequence;
  private int snapshotBytes;
  private long maxRecordBytes;
  private long appliedBytes;

  LogReplica(S state, SerialExecutor serial) {
    this.state = state;
    this.serial = serial;
  }

  S getState() {
    return state;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Returns the end of the snapshot that was loaded, or 0. */
  long getSnapshotEndSequence() {
    return snapshotEndSequence;
  }

  int getSnapshotBytes() {
    return snapshotBytes;
  }

  long getAppliedBytes() {
    return appliedBytes;
  }

  /** Returns an upper bound of the size of the applied records from {@code startSequence} on. */
  long computeMaxBytesSince(long startSequence) {
    return (long)
        Math.min((double) appliedBytes, (double) (nextSequence - startSequence) * maxRecordBytes);
  }

  /** Returns true if the open of {@code writer} has settled every record of this state. */
  boolean isSettledBy(LogWriter writer) {
    return positions.stream().allMatch(position -> isSettledBy(writer, position));
  }

  /**
   * A snapshot without a position is taken to have history number 0. An application's own snapshot
   * has none either, and shows its later number by a truncation, which no owner makes for a refused
   * one.
   */
  private static boolean isSettledBy(LogWriter writer, RecordPosition position) {
    boolean isOfLaterHistory =
        position.epoch() == 0
            && position.historyNumber() == 0
            && writer.getPosition(writer.getStartSequence()).historyNumber() > 0;
    return writer.containsPosition(
        isOfLaterHistory ? RecordPosition.ofSequence(position.endSequence()) : position);
  }

  void loadSnapshot(Snapshot snapshot) {
    var input =
        new DataInputStream(
            SnapshotStreams.createInput(
                snapshot.state(),
                SnapshotTrailer.computeStateBytes(snapshot),
                serial::recordProgress));
    serial.invokeCallback(
        () -> {
          try {
            state.loadSnapshot(input);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    nextSequence = snapshot.endSequence();
    snapshotEndSequence = nextSequence;
    snapshotBytes = snapshot.state().length;
    addPosition(SnapshotTrailer.readPosition(snapshot));
  }

  Snapshot createSnapshot(LogWriter writer) {
    ByteArrayOutputStream bytes = SnapshotStreams.createOutput(serial::recordProgress);
    serial.invokeCallback(
        () -> {
          try {
            state.writeSnapshot(new DataOutputStream(bytes));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    RecordPosition position = writer.getPosition(nextSequence);
    SnapshotTrailer.appendTrailer(position, bytes);
    return new Snapshot(position, bytes.toByteArray(), writer.getLastTimestampMillis());
  }

  void applyPage(List<LogRecord> page) {
    page.forEach(record -> applyRecord(record.sequence(), record.payload()));
    addPosition(RecordPosition.ofPage(page));
  }

  private void addPosition(RecordPosition position) {
    positions.removeIf(
        earlier ->
            earlier.epoch() == position.epoch()
                && earlier.historyNumber() == position.historyNumber()
                && earlier.openTimeMillis() == position.openTimeMillis());
    positions.add(position);
    if (positions.size() > MAX_POSITION_COUNT) {
      positions.remove(0);
    }
  }

  void applyRecord(long sequence, byte[] payload) {
    if (sequence != nextSequence) {
      throw new IllegalStateException(
          "Record is out of order: sequence=%d expectedSequence=%d"
              .formatted(sequence, nextSequence));
    }
    serial.invokeCallback(() -> state.applyRecord(sequence, payload));
    nextSequence++;
    maxRecordBytes = Math.max(maxRecordBytes, payload.length + RECORD_OVERHEAD_BYTES);
    appliedBytes += payload.length + RECORD_OVERHEAD_BYTES;
  }
}
