package io.puffinwal.backup.upload;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.backup.upload.ProgressMerger.Source;
import io.puffinwal.client.SlotProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProgressMergerTest {
  private final ProgressMerger merger = new ProgressMerger(Duration.ofSeconds(1));
  private final List<Long> reportedMillis = new ArrayList<>();

  @Test
  void reportsTheLesserTimeOncePerInterval() {
    addProgress(Source.SNAPSHOTS, 10_000);
    addProgress(Source.LOGS, 10_040);
    addProgress(Source.SNAPSHOTS, 11_050);
    addProgress(Source.LOGS, 11_000);

    assertThat(reportedMillis).containsExactly(10_000L, 11_000L);
  }

  @Test
  void lateProgressDoesNotDelayTheFollowingIntervals() {
    addProgress(Source.SNAPSHOTS, 10_000);
    addProgress(Source.SNAPSHOTS, 11_000);
    addProgress(Source.LOGS, 10_000);
    addProgress(Source.LOGS, 11_000);
    addProgress(Source.SNAPSHOTS, 12_000);
    addProgress(Source.LOGS, 12_000);

    assertThat(reportedMillis).containsExactly(10_000L, 11_000L, 12_000L);
  }

  private void addProgress(Source source, long timeMillis) {
    if (merger.mergeEvent(source, new SlotProgress(0, timeMillis)) instanceof SlotProgress merged) {
      reportedMillis.add(merged.timeMillis());
    }
  }
}
