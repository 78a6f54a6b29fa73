package io.puffinwal.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.testkit.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The backup of {@code analytics/} has stopped, and an owner group of another prefix continues. */
@Tag("slow")
class ForeignSnapshotTest {
  private static final String SNAPSHOT_LOG = "_snapshots/ledger/ledger/0";

  @Test
  @ExpectedToFail(
      value = "KI-480: by default, a backup registers a consumer of all snapshot logs",
      withExceptions = AssertionError.class)
  void backupWithDefaultSettingsHoldsNoSnapshotOfOtherLogs() throws IOException {
    assertThat(countHeldSnapshots(BackupSettings.createDefault("analytics/"))).isZero();
  }

  @Test
  void backupWithASnapshotPrefixHoldsNoSnapshotOfOtherLogs() throws IOException {
    var settings =
        new BackupSettings("analytics/", "_snapshots/reports/", null, Duration.ofSeconds(1), null);

    assertThat(countHeldSnapshots(settings)).isZero();
  }

  private static long countHeldSnapshots(BackupSettings settings) throws IOException {
    try (TestCluster cluster = TestCluster.start();
        PuffinClient client =
            cluster.createClientBuilder().setOperationTimeout(Duration.ofMinutes(1)).build()) {
      var store = new MemoryStore(new ConcurrentSkipListMap<>());
      BackupInstance.start(client, cluster.getClusterId(), store, settings).close();
      LogWriter writer = client.openWriter(SNAPSHOT_LOG).join();
      writer.truncateLog(writer.appendRecord(new byte[100]).join() + 1).join();
      return client.listLogCursors(SNAPSHOT_LOG).join().stream()
          .mapToLong(ConsumerCursor::getHeldRecordCount)
          .sum();
    }
  }
}
