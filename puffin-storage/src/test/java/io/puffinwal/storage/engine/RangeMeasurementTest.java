package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.MeasurementPrecision;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeMeasurementTest {
  private static final StoreSettings SETTINGS =
      StoreFixture.SMALL_SETTINGS.withCapacityBytes(16 << 20).withFileBytes(64 << 10);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void measuresAnyRangeOfATrimmedLog(long seed) {
    StoreFixture fixture = new StoreFixture(seed, SETTINGS, 2000);
    StoredLog log = fixture.getOrCreateLog(0);
    for (int count = 0; count < 200; count++) {
      fixture.appendRecords(log, fixture.random.nextInt(1, 8));
      fixture.waitUntilDurable();
      if (count % 20 == 19) {
        fixture.trimLog(log, log.getState().trimIndex() + fixture.random.nextInt(20));
      }
    }

    long logEndIndex = log.getState().position().end();
    for (int count = 0; count < 50; count++) {
      long startIndex = fixture.random.nextLong(logEndIndex);
      long endIndex = fixture.random.nextLong(startIndex, logEndIndex + 1);
      long firstIndex = Math.min(Math.max(startIndex, log.getState().trimIndex()), endIndex);
      long expectedBytes =
          fixture.records.createBatch(log.getId(), firstIndex, endIndex).getSizeBytes();

      assertThat(measureRecords(fixture, startIndex, endIndex, MeasurementPrecision.EXACT))
          .isEqualTo(expectedBytes);
      assertThat(measureRecords(fixture, startIndex, endIndex, MeasurementPrecision.ROUNDED))
          .isBetween(expectedBytes, expectedBytes + 5 * (endIndex - firstIndex));
    }
  }

  @Test
  void measuresMoreRecordsThanOneTaskCovers() {
    StoreFixture fixture = new StoreFixture(1, SETTINGS, 20);
    StoredLog log = fixture.getOrCreateLog(0);
    for (int count = 0; count < 400; count++) {
      fixture.appendRecords(log, 100);
      fixture.waitUntilDurable();
    }

    assertThat(measureRecords(fixture, 0, Long.MAX_VALUE, MeasurementPrecision.EXACT))
        .isEqualTo(fixture.records.createBatch(log.getId(), 0, 40_000).getSizeBytes());
    assertThat(measureRecords(fixture, 40_000, Long.MAX_VALUE, MeasurementPrecision.EXACT))
        .isZero();
  }

  private static long measureRecords(
      StoreFixture fixture, long startIndex, long endIndex, MeasurementPrecision precision) {
    List<Long> results = new ArrayList<>();
    fixture.store.measureRecords(
        fixture.getOrCreateLog(0), startIndex, endIndex, precision, results::add);
    assertThat(results).isEmpty();
    fixture.loop.runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }
}
