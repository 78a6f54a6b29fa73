package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.Disk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs whose index nodes and chunks hold records of very different sizes. */
class MixedRecordSizeTest {
  private static final StoreSettings SETTINGS =
      StoreSettings.createDefault(16 << 20).withCacheBytes(0);
  private static final int HEADER_BYTES = RecordBatch.RECORD_HEADER_BYTES;
  private static final int LARGE_BYTES = 128 << 10;

  private StoreFixture fixture = new StoreFixture(1, SETTINGS, 0);

  /** A cache makes the store sort the log into the archive. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20})
  void reclaimsTrimmedLargeRecordsThatShareANodeWithSmallOnes(int cacheBytes) {
    fixture = new StoreFixture(1, SETTINGS.withCacheBytes(cacheBytes), 0);
    StoredLog log = appendLargeThenSmallRecords();
    while (!fixture.store.isFull()) {
      appendRecords(fixture.getOrCreateLog(1), 1, LARGE_BYTES);
    }

    fixture.trimLog(log, 70);
    fixture.loop.runFor(Duration.ofSeconds(5));

    assertRetainedBytes(log, 17_600, 100);
    assertThat(fixture.store.isFull()).isFalse();
    assertThat(fixture.store.getStatistics().usedBytes()).isLessThan(9 << 20);
  }

  @Test
  void correctsTheSizeThatACheckpointHasStoredUnmeasured() {
    StoredLog log = appendLargeThenSmallRecords();
    fixture.isStalled = (method, _) -> method.equals("runTask");
    fixture.trimLog(log, 70);
    fixture.loop.runFor(Duration.ofMinutes(2));
    assertThat(log.getRetainedBytes()).isGreaterThan(8 << 20);

    fixture.isStalled = (_, _) -> false;
    fixture.restartAfterPowerLoss();
    fixture.loop.runFor(Duration.ofSeconds(5));

    assertRetainedBytes(fixture.getOrCreateLog(0), 17_600, 100);
  }

  @Test
  void reclaimsTrimmedRecordsThatShareAChunkWithSmallOnes() {
    List<byte[]> payloads = new ArrayList<>(Collections.nCopies(100, new byte[0]));
    payloads.addFirst(new byte[60_000]);
    for (int logNumber = 0; !fixture.store.isFull(); logNumber++) {
      appendPayloads(fixture.getOrCreateLog(logNumber), payloads);
    }

    fixture.store.listLogs().forEach(log -> fixture.trimLog(log, 1));
    fixture.loop.runFor(Duration.ofSeconds(10));

    fixture.store.listLogs().forEach(log -> assertRetainedBytes(log, 100, 0));
    assertThat(fixture.store.isFull()).isFalse();
    assertThat(fixture.store.getStatistics().usedBytes()).isLessThan(8 << 20);
  }

  @Test
  void countsLargeRecordsThatRemainAfterSmallOnesAreTrimmed() {
    StoredLog log = fixture.getOrCreateLog(0);
    IntStream.range(0, 28).forEach(_ -> appendRecords(log, 100, 0));
    IntStream.range(0, 4).forEach(_ -> appendRecords(log, 1, LARGE_BYTES));

    fixture.trimLog(log, 2800);
    fixture.loop.runFor(Duration.ofSeconds(1));

    assertRetainedBytes(log, 4, LARGE_BYTES);
  }

  @Test
  void stopsCountingLargeRecordsOfADiscardedTail() {
    StoredLog log = fixture.getOrCreateLog(0);
    IntStream.range(0, 28).forEach(_ -> appendRecords(log, 100, 0));
    IntStream.range(0, 4).forEach(_ -> appendRecords(log, 1, LARGE_BYTES));

    Position position = new Position(2, 2800);
    fixture.writeState(
        log, TestRecords.createState(0, 0).withPromise(2, 2).withPosition(position, new byte[0]));
    fixture.loop.runFor(Duration.ofSeconds(1));

    assertRetainedBytes(log, 2800, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void loadsOneLargestRecordAtATimeWhereverAReadEnds(int smallRecordCount) {
    fixture = new StoreFixture(1, StoreSettings.createDefault(128 << 20).withCacheBytes(0), 0);
    List<StoredLog> logs = IntStream.range(0, 12).mapToObj(fixture::getOrCreateLog).toList();
    for (StoredLog log : logs) {
      appendRecords(log, smallRecordCount, 100);
      appendRecords(log, 1, Limits.MAX_RECORD_BYTES);
      IntStream.range(0, 40).forEach(_ -> appendRecords(log, 20, 100));
    }
    List<Integer> bufferSizes = new ArrayList<>();
    fixture.isStalled =
        (method, arguments) -> {
          if (method.equals("readBlocking")) {
            ((List<?>) arguments.getFirst())
                .forEach(read -> bufferSizes.add(((Disk.Read) read).destination().length));
          }
          return false;
        };

    List<Integer> recordCounts = new ArrayList<>();
    for (StoredLog log : logs) {
      fixture.store.readRecords(
          log,
          0,
          smallRecordCount + 1,
          16 << 10,
          SchedulingGroup.BULK,
          new RequestScope(),
          batch -> recordCounts.add(batch.count()));
    }
    fixture.loop.runUntil(() -> recordCounts.size() == logs.size());

    assertThat(recordCounts).containsOnly(Math.max(1, smallRecordCount));
    int maxBufferBytes = smallRecordCount == 0 ? 5 << 19 : 64 << 10;
    assertThat(bufferSizes).isNotEmpty().allMatch(sizeBytes -> sizeBytes <= maxBufferBytes);
  }

  @Test
  void reportsTheSizeOfARecordThatExceedsItsReservation() {
    StoredLog log = appendLargeThenSmallRecords();
    List<String> outcomes = new ArrayList<>();

    for (int reservedBytes : List.of(LARGE_BYTES, LARGE_BYTES + HEADER_BYTES)) {
      fixture.store.readReservedRecords(
          log,
          0,
          100,
          1000,
          reservedBytes,
          SchedulingGroup.BULK,
          new RequestScope(),
          batch -> outcomes.add("recordCount=" + batch.count()),
          requiredBytes -> outcomes.add("requiredBytes=" + requiredBytes));
      fixture.loop.runFor(Duration.ofSeconds(1));
    }

    assertThat(outcomes)
        .containsExactly("requiredBytes=" + (LARGE_BYTES + HEADER_BYTES), "recordCount=1");
  }

  private StoredLog appendLargeThenSmallRecords() {
    StoredLog log = fixture.getOrCreateLog(0);
    IntStream.range(0, 70).forEach(_ -> appendRecords(log, 1, LARGE_BYTES));
    IntStream.range(0, 1100).forEach(_ -> appendRecords(log, 16, 100));
    return log;
  }

  private void appendRecords(StoredLog log, int count, int payloadBytes) {
    appendPayloads(log, Collections.nCopies(count, new byte[payloadBytes]));
  }

  private void appendPayloads(StoredLog log, List<byte[]> payloads) {
    long endIndex = log.getState().position().end();
    fixture.store.write(
        log,
        TestRecords.createState(0, endIndex + payloads.size()),
        RecordBatch.create(log.getId(), endIndex, payloads));
    fixture.waitUntilDurable();
  }

  /** Allows for the rounding of the mean size. */
  private static void assertRetainedBytes(StoredLog log, long count, int payloadBytes) {
    long expectedBytes = count * (HEADER_BYTES + payloadBytes);
    assertThat(log.getRetainedBytes()).isBetween(expectedBytes, expectedBytes + 3 * count);
  }
}
