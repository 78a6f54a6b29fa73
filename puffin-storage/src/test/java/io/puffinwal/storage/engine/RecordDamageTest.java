package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.InspectionReport;
import io.puffinwal.storage.StoredLog;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecordDamageTest {
  private final StoreFixture fixture = new StoreFixture(1, StoreFixture.SMALL_SETTINGS, 200);
  private StoredLog log;

  @BeforeEach
  void writeRecordsAndDamageOne() {
    for (int batch = 0; batch < 5; batch++) {
      fixture.appendRecords(fixture.getOrCreateLog(0), 10);
      fixture.waitUntilDurable();
    }
    fixture.restartAfterPowerLoss();
    fixture.loop.runFor(Duration.ofSeconds(1));
    log = fixture.getOrCreateLog(0);
    fixture.damageBytes(fixture.records.createPayload(log.getId(), 13));
  }

  @Test
  void losesOnlyTheDamagedRecordAndAcceptsItsRepair() {
    assertThat(fixture.readRecords(log, 0, 50, 1 << 20).count()).isEqualTo(13);
    assertThat(fixture.readRecords(log, 13, 50, 1 << 20).count()).isZero();
    assertThat(fixture.readRecords(log, 14, 50, 1 << 20).count()).isEqualTo(36);
    assertThat(fixture.damagedLogIds).containsExactly(log.getId());
    assertThat(log.getState()).isEqualTo(TestRecords.createState(0, 50));

    fixture.store.write(log, log.getState(), fixture.records.createBatch(log.getId(), 13, 14));
    fixture.waitUntilDurable();
    fixture.restartAfterPowerLoss();

    assertThat(fixture.store.hasLostState()).isFalse();
    assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(0))).isEqualTo(50);
  }

  @Test
  void findsDamageByScrubbing() {
    fixture.loop.runFor(fixture.settings.scrubInterval().plusMinutes(1));

    assertThat(fixture.damagedLogIds).containsExactly(log.getId());
    assertThat(log.findMissingIndex(0)).isEqualTo(13);
    assertThat(log.findStoredIndex(13)).isEqualTo(14);
  }

  @Test
  void findsDamageByInspection() throws IOException {
    fixture.disk.getContent("manifest-a")[0] ^= 1;

    InspectionReport report = Inspector.inspectDisk(fixture.disk.open(fixture.loop));

    assertThat(report.recordCount()).isEqualTo(49);
    assertThat(report.damagedRecordCount()).isEqualTo(1);
    assertThat(report.hasLostState()).isFalse();
    assertThat(report.problems())
        .satisfiesExactly(
            problem -> assertThat(problem).contains("manifest"),
            problem -> assertThat(problem).contains("log-0", "[13,14)"));
  }
}
