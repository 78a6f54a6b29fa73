package io.puffinwal.bench.history.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.Event.Anomaly;
import io.puffinwal.bench.history.Event.RangeEnded;
import io.puffinwal.bench.history.Event.ReadKind;
import io.puffinwal.bench.history.Event.RecordsRead;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.HistoryReader;
import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.bench.history.Rule;
import io.puffinwal.client.LogRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordedReadTest {
  private static final String LOG = "log";

  @TempDir Path directory;

  @Test
  void writesOneRangePerEpoch() throws IOException {
    assertThat(recordRead(createRecord(1, 5), createRecord(1, 6), createRecord(3, 7)))
        .containsExactlyInAnyOrder(
            new RecordsRead(1, 5, 7, ReadKind.RANGE),
            new RecordsRead(3, 7, 8, ReadKind.RANGE),
            new RangeEnded(8, 8));
  }

  @Test
  void detectsFlippedBit() throws IOException {
    LogRecord record = createRecord(1, 5);
    record.payload()[0] ^= 1;

    assertThat(findViolatedRules(record)).containsExactly(Rule.P1);
  }

  @Test
  void detectsBytesOfAnotherEpochSequenceOrLog() throws IOException {
    assertThat(
            findViolatedRules(
                new LogRecord(5, 1, Payloads.createPayload(LOG, 2, 5)),
                new LogRecord(6, 1, Payloads.createPayload(LOG, 1, 7)),
                new LogRecord(7, 1, Payloads.createPayload("other", 1, 7))))
        .containsExactly(Rule.P1, Rule.P1, Rule.P1);
  }

  @Test
  void detectsGapDuplicateAndRecordBeyondTheRange() throws IOException {
    assertThat(findViolatedRules(createRecord(1, 7), createRecord(1, 7), createRecord(1, 8)))
        .containsExactly(Rule.P2, Rule.P2, Rule.P2);
  }

  private List<Rule> findViolatedRules(LogRecord... records) throws IOException {
    return recordRead(records).stream()
        .filter(Anomaly.class::isInstance)
        .map(event -> ((Anomaly) event).rule())
        .toList();
  }

  /** Delivers {@code records} to a read of [5, 8). */
  private List<Event> recordRead(LogRecord... records) throws IOException {
    try (var history = new HistoryWriter(directory)) {
      var log = new RecordedLog(LOG, null, history, Duration.ofSeconds(1));
      var read = new RecordedRead(log, ReadKind.RANGE, 5, 8);
      read.onNext(List.of(records));
      read.onComplete();
    }
    return HistoryReader.readDirectory(directory).stream().map(HistoryEntry::event).toList();
  }

  private static LogRecord createRecord(long epoch, long sequence) {
    return new LogRecord(sequence, epoch, Payloads.createPayload(LOG, epoch, sequence));
  }
}
