package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class ReplayMemoryTest {
  private static final int BATCH_BYTES = 32 << 20;

  /** Copied tails and repair can add 64 MiB to one batch while the previous write is slow. */
  @Test
  void replaysALargeBatchWithoutHoldingItsRecords() {
    StoreFixture fixture =
        new StoreFixture(
            1, StoreSettings.createDefault(256 << 20).withFileBytes(256 << 10), 200_000);
    StoredLog log = fixture.getOrCreateLog(0);
    while (fixture.store.getWriteOffset() < BATCH_BYTES) {
      fixture.appendRecords(log, 1);
    }
    fixture.waitUntilDurable();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    fixture.openStore();

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(BATCH_BYTES / 2);
    assertThat(fixture.getOrCreateLog(0).getState()).isEqualTo(log.getState());
  }
}
