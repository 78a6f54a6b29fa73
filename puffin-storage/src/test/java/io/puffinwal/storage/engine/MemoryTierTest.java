package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryTierTest {
  private static final StoreSettings SETTINGS =
      StoreSettings.createDefault(64 << 20).withFileBytes(64 << 10).withCacheBytes(16 << 20);
  private static final int RETAINED_RECORD_COUNT = 100;

  private final StoreFixture fixture = new StoreFixture(1, SETTINGS, 2000);
  private long allocatedBytes;
  private int diskReadCount;

  @Test
  void reusesThePagesOfReleasedFilesAndKeepsEveryLiveRecord() {
    fixture.isStalled =
        (method, arguments) -> {
          switch (method) {
            case "allocatePage" -> allocatedBytes += (int) arguments.getFirst();
            case "readBlocking" -> diskReadCount += ((List<?>) arguments.getFirst()).size();
            default -> {}
          }
          return false;
        };
    List<StoredLog> logs = IntStream.range(0, 4).mapToObj(fixture::getOrCreateLog).toList();
    while (fixture.store.getWriteOffset() < SETTINGS.cacheBytes()) {
      for (StoredLog log : logs) {
        fixture.appendRecords(log, 2);
        fixture.trimLog(log, Math.max(0, log.getState().position().end() - RETAINED_RECORD_COUNT));
      }
      fixture.loop.runFor(Duration.ofMillis(20));
    }

    assertThat(allocatedBytes).isBetween(1L, SETTINGS.checkpointBytes() * 5 / 4);
    for (StoredLog log : logs) {
      assertThat(fixture.countReadableRecords(log)).isEqualTo(RETAINED_RECORD_COUNT);
    }
    assertThat(diskReadCount).isZero();
  }
}
