package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.StreamFiles;
import io.puffinwal.storage.stream.StreamId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadBufferTest {
  private final StoreFixture fixture =
      new StoreFixture(1, StoreFixture.SMALL_SETTINGS.withCacheBytes(1 << 20), 100);

  @Test
  void releasesTheResultUnlessTheCallbackRetainsIt() {
    StoredLog log = writeColdLogs(1, 10).getFirst();
    List<RecordBatch> results = new ArrayList<>();

    startRead(log, new RequestScope(), results::add);
    startRead(
        log,
        new RequestScope(),
        batch -> results.add(new RecordBatch(0, 10, batch.data().retain())));
    fixture.loop.runFor(Duration.ofSeconds(1));

    assertThat(results).extracting(batch -> batch.data().refCnt()).containsExactly(0, 1);
    fixture.assertContent(log.getId(), results.getLast());
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 300})
  void neverTakesTheRecordsOfAMissingRangeFromAReusedBuffer(int remainingBytes) {
    StoredLog log = writeColdLogs(1, 10).getFirst();
    Extent chunk = ((IndexedLog) log).getExtent(0);
    String fileName = StreamId.JOURNAL.getFileName(0);
    Map<String, Long> fileSizes =
        remainingBytes < 0 ? Map.of() : Map.of(fileName, chunk.offset() + remainingBytes);
    byte[] buffer = new byte[chunk.length()];
    Arrays.fill(buffer, (byte) 1);
    List<Disk.Read> reads = new ArrayList<>();

    new StreamFiles(StreamId.JOURNAL, fixture.settings.fileBytes(), fileSizes)
        .addReads(chunk.offset(), buffer.length, buffer, 0, reads);

    int readBytes = Math.max(0, remainingBytes);
    assertThat(reads.stream().mapToInt(Disk.Read::length).sum()).isEqualTo(readBytes);
    assertThat(Arrays.copyOfRange(buffer, readBytes, buffer.length)).isNotEmpty().containsOnly(0);
  }

  @Test
  void returnsScatteredRecordsWholeFromMemoryAndInPartsFromTheDisk() {
    StoredLog log = fixture.getOrCreateLog(0);
    for (int count = 0; count < 2500; count++) {
      fixture.appendRecords(log, 1);
    }
    fixture.waitUntilDurable();
    assertThat(fixture.readRecords(log, 0, 2500, 1 << 20).count()).isEqualTo(2500);

    fixture.restartAfterPowerLoss();

    assertThat(fixture.readRecords(fixture.getOrCreateLog(0), 0, 2500, 1 << 20).count())
        .isBetween(100, 512);
    assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(0))).isEqualTo(2500);
  }

  @Test
  void loadsQueuedReadsTogetherAndNothingForACancelledOne() {
    List<StoredLog> logs = writeColdLogs(20, 1);
    List<Integer> loadSizes = new ArrayList<>();
    fixture.isStalled =
        (method, arguments) -> {
          if (method.equals("readBlocking")) {
            loadSizes.add(((List<?>) arguments.getFirst()).size());
          }
          return false;
        };
    RequestScope cancelledScope = new RequestScope();
    List<Integer> recordCounts = new ArrayList<>();

    for (int index = 0; index < logs.size(); index++) {
      startRead(
          logs.get(index),
          index < 5 ? cancelledScope : new RequestScope(),
          batch -> recordCounts.add(batch.count()));
    }
    cancelledScope.close();
    fixture.loop.runFor(Duration.ofSeconds(1));

    assertThat(loadSizes).containsExactly(15);
    assertThat(recordCounts).hasSize(20).filteredOn(count -> count == 1).hasSize(15);
  }

  private void startRead(StoredLog log, RequestScope scope, Consumer<RecordBatch> callback) {
    fixture.store.readRecords(log, 0, 10, 1 << 20, SchedulingGroup.BULK, scope, callback);
  }

  private List<StoredLog> writeColdLogs(int logCount, int recordCount) {
    IntStream.range(0, logCount)
        .forEach(number -> fixture.appendRecords(fixture.getOrCreateLog(number), recordCount));
    fixture.waitUntilDurable();
    fixture.restartAfterPowerLoss();
    return fixture.store.listLogs();
  }
}
