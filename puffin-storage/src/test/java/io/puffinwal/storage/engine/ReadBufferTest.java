package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadBufferTest {
  private final StoreFixture fixture = new StoreFixture(1, StoreFixture.SMALL_SETTINGS, 100);

  @Test
  void reusesTheBufferOfAFinishedRead() {
    StoredLog log = writeColdLog();
    List<byte[]> arrays = new ArrayList<>();

    for (int count = 0; count < 2; count++) {
      fixture.store.readRecords(
          log,
          0,
          10,
          1 << 20,
          LogStore.ReadPriority.BULK,
          batch -> arrays.add(batch.data().array()));
      fixture.loop.runFor(Duration.ofSeconds(1));
    }

    assertThat(arrays.get(1)).isSameAs(arrays.get(0));
  }

  @Test
  void zeroesAReusedBufferSoThatAnUnreadableRangeFailsItsChecksum() {
    BufferPool pool = new BufferPool();
    byte[] buffer = pool.acquireBuffer(5000);
    Arrays.fill(buffer, (byte) 1);
    pool.releaseBuffer(buffer);

    assertThat(pool.acquireBuffer(6000)).isSameAs(buffer).startsWith(new byte[6000]);
  }

  @Test
  void returnsARangeThatTakesSeveralRoundsAsOneBatch() {
    StoredLog log = fixture.getOrCreateLog(1);
    for (int count = 0; count < 2500; count++) {
      fixture.appendRecords(log, 1);
    }
    fixture.waitUntilDurable();
    fixture.restartAfterPowerLoss();

    assertThat(fixture.readRecords(fixture.getOrCreateLog(1), 0, 2500, 1 << 20).count())
        .isEqualTo(2500);
  }

  private StoredLog writeColdLog() {
    fixture.appendRecords(fixture.getOrCreateLog(1), 10);
    fixture.waitUntilDurable();
    fixture.restartAfterPowerLoss();
    return fixture.getOrCreateLog(1);
  }
}
