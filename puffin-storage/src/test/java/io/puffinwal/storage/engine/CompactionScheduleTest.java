package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactionScheduleTest {
  private static final StoreSettings SETTINGS =
      StoreSettings.createDefault(8 << 20).withCacheBytes(0);

  @Test
  void compactsLittleWhileTrimsOnScheduleKeepTwoFifthsOfTheCapacityLive() {
    StoreFixture fixture = new StoreFixture(1, SETTINGS, 1000);
    List<StoredLog> logs = IntStream.range(0, 90).mapToObj(fixture::getOrCreateLog).toList();

    for (int round = 0; round < 400; round++) {
      logs.forEach(log -> fixture.appendRecords(log, 1));
      fixture.trimLog(logs.get(round % logs.size()), Math.max(0, round - 30));
      fixture.loop.runFor(Duration.ofMillis(100));
      assertThat(fixture.store.isFull()).isFalse();
    }

    assertThat(fixture.store.getStatistics().liveBytes())
        .isGreaterThan(SETTINGS.capacityBytes() * 2 / 5);
    assertThat(fixture.store.getStatistics().usedBytes())
        .isGreaterThan(SETTINGS.capacityBytes() * 2 / 3);
    // The write offset counts only the journal's bytes.
    assertThat(fixture.store.getStatistics().writtenBytes())
        .isLessThan(fixture.store.getWriteOffset() * 105 / 100);
  }
}
