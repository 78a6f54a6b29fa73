package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A full store in which every fourth log survives. The read-ahead buffer has four pages. */
class SequentialCompactionTest {
  private static final StoreSettings SETTINGS =
      new StoreSettings(
          8 << 20, 64 << 10, 0, 1 << 20, Duration.ofHours(1), 32, Duration.ofHours(1));

  private final StoreFixture fixture = new StoreFixture(1, SETTINGS, 2000);
  private int recordCountPerLog;
  private int diskReadCount;

  @BeforeEach
  void fillStore() {
    while (!fixture.store.isFull()) {
      listLogs(1).forEach(log -> fixture.appendRecords(log, 1));
      fixture.waitUntilDurable();
      recordCountPerLog++;
    }
  }

  @Test
  void relocatesScatteredRecordsWithFewDiskReads() {
    fixture.isStalled =
        (method, arguments) -> {
          if (method.equals("readBlocking")) {
            diskReadCount += ((List<?>) arguments.getFirst()).size();
          }
          return false;
        };

    trimOtherLogsAndCompact();

    int archivedRecordCount = fixture.listFiles("archive-").size() * SETTINGS.fileBytes() / 1000;
    assertThat(diskReadCount).isPositive().isLessThan(archivedRecordCount / 4);
    fixture.restartAfterPowerLoss();
    assertThat(countSurvivingRecords()).isEqualTo(10L * recordCountPerLog);
    assertThat(fixture.damagedLogIds).isEmpty();
  }

  @Test
  void losesOnlyTheRecordsOfADestroyedFile() {
    Arrays.fill(fixture.disk.getContent(fixture.listFiles("journal-").get(10)), (byte) 0x55);

    trimOtherLogsAndCompact();

    long damagedCount = fixture.store.getStatistics().damagedRecordCount();
    assertThat(damagedCount).isBetween(1L, 30L);
    assertThat(countSurvivingRecords()).isEqualTo(10L * recordCountPerLog - damagedCount);
  }

  @Test
  void compactsAroundAnUnreadableFileAndKeepsItsRecords() {
    fixture.disk.setUnreadable(fixture.listFiles("journal-").get(10), 0, SETTINGS.fileBytes());

    trimOtherLogsAndCompact();

    assertThat(countSurvivingRecords()).isLessThan(10L * recordCountPerLog);
    fixture.disk.clearReadFaults();
    fixture.loop.runFor(Duration.ofSeconds(5));
    assertThat(countSurvivingRecords()).isEqualTo(10L * recordCountPerLog);
  }

  private void trimOtherLogsAndCompact() {
    List<StoredLog> survivors = listLogs(4);
    for (StoredLog log : listLogs(1)) {
      if (!survivors.contains(log)) {
        fixture.trimLog(log, log.getState().commit().end());
      }
    }
    fixture.loop.runUntil(() -> !fixture.listFiles("journal-").contains("journal-000000000020"));
  }

  private long countSurvivingRecords() {
    return listLogs(4).stream().mapToLong(fixture::countReadableRecords).sum();
  }

  private List<StoredLog> listLogs(int stride) {
    return IntStream.range(0, 40 / stride)
        .mapToObj(index -> fixture.getOrCreateLog(index * stride))
        .toList();
  }
}
