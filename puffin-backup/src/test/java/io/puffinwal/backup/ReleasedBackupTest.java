package io.puffinwal.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.puffinwal.client.LogRecord;
import io.puffinwal.restore.SourceConsumer;
import io.puffinwal.restore.SourceLog;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A checked-in store that {@code backup start} of release 0.4.0 wrote, with the run lengths 4 and
 * 8. Never regenerate it. Each payload is LOG@SEQUENCE.
 *
 * <p>The consumers "all" and "archive" have the empty prefix, and "warehouse" and "audit" have the
 * prefix "ledger/". The source had opened "archive" with internal logs, and "audit" with the cap
 * exemption. Release 0.4.0 stored neither flag.
 */
@Timeout(300)
class ReleasedBackupTest {
  private static final String SNAPSHOT_LOG = "_snapshots/accounts/ledger/held";
  private static final HeadHash HEAD =
      HeadHash.parseHead(
          "1-1799609958139-82f5390d22b7d4116f424ff74a2b6c0712d43e73c08512e37025a337d178689e");

  private final MemoryStore store = new MemoryStore();

  @BeforeEach
  void loadStore() throws IOException {
    try (var archive = new ZipFile("src/test/resources/backup-0.4.0.zip")) {
      for (ZipEntry entry : Collections.list(archive.entries())) {
        store.objects.put(entry.getName(), archive.getInputStream(entry).readAllBytes());
      }
    }
  }

  @Test
  void verifiesWithTheSameHeadHash() throws IOException {
    Verification verification = Backup.open(store).verifyObjects(List.of(HEAD), null, _ -> {});

    assertThat(verification.problems()).isEmpty();
    assertThat(verification.head()).isEqualTo(HEAD);
  }

  @Test
  void readsTruncatedAndDeletedRecords() throws IOException {
    Backup backup = Backup.open(store);

    assertThat(backup.iterateRecords("ledger/held"))
        .toIterable()
        .map(ReleasedBackupTest::decodePayload)
        .isEqualTo(IntStream.range(0, 10).mapToObj(index -> "ledger/held@" + index).toList());
    assertThat(backup.iterateRecords("ledger/deleted")).toIterable().hasSize(3);
  }

  @Test
  void plansTheRangesOfItsWatermark() throws IOException {
    assertThat(Backup.open(store).planRestore(null, "").listLogs())
        .extracting(
            SourceLog::name,
            SourceLog::truncationPoint,
            SourceLog::endSequence,
            SourceLog::isDeleted)
        .containsExactlyInAnyOrder(
            tuple(SNAPSHOT_LOG, 2L, 3L, false),
            tuple("ledger/batch", 0L, 2L, false),
            tuple("ledger/deleted", 3L, 3L, true),
            tuple("ledger/held", 8L, 10L, false),
            tuple("ledger/truncated", 4L, 6L, false));
  }

  @Test
  void infersInternalLogsFromTheStoredCursors() throws IOException {
    assertThat(Backup.open(store).planRestore(null, "").listConsumers())
        .extracting(
            SourceConsumer::name,
            SourceConsumer::includesInternalLogs,
            consumer -> consumer.cursorsByLogName().get(SNAPSHOT_LOG))
        .containsExactly(
            tuple("all", false, null),
            tuple("archive", true, 1L),
            tuple("audit", false, null),
            tuple("warehouse", false, null));
  }

  private static String decodePayload(LogRecord record) {
    return new String(record.payload(), UTF_8);
  }
}
