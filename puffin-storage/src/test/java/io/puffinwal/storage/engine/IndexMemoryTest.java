package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.StoreSettings;
import org.junit.jupiter.api.Test;

class IndexMemoryTest {
  private final StoreFixture fixture =
      new StoreFixture(1, StoreSettings.createDefault(4L << 30), 1000);

  @Test
  void foldsASparseLogAfter8ChunksAndADenseLogAfter32() {
    IndexedLog sparseLog = (IndexedLog) fixture.getOrCreateLog(1);
    IndexedLog denseLog = (IndexedLog) fixture.getOrCreateLog(2);
    for (int count = 0; count < 31; count++) {
      fixture.appendRecords(denseLog, 1);
    }
    assertThat(denseLog.getExtentCount()).isEqualTo(31);

    for (int count = 0; count < 31; count++) {
      fixture.appendRecords(sparseLog, 1);
      fixture.appendRecords(denseLog, 1000);
      fixture.waitUntilDurable();
    }

    assertThat(sparseLog.getExtentCount()).isEqualTo(3 + 7);
    fixture.restartAfterPowerLoss();
    assertThat(((IndexedLog) fixture.getOrCreateLog(1)).getExtentCount()).isEqualTo(3 + 7);
    assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(1))).isEqualTo(31);
  }
}
