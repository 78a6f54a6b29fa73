package io.puffinwal.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.backup.compact.Compactor;
import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.client.ConsumerDescription;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.SlotProgress;
import io.puffinwal.restore.SourceConsumer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer's registration through uploads, retention and the plan of a restore. */
class StoredConsumerTest extends ShardFixture {
  private static final int UPLOAD_COUNT = 2 * LONG_RUN_LENGTH;

  private final String snapshotLog =
      IntStream.range(0, 10_000)
          .mapToObj(index -> "_snapshots/group-" + index + "/" + LOG_NAME)
          .filter(name -> EventConsumer.computeSlot(name) == shard.index())
          .findFirst()
          .orElseThrow();

  private List<ConsumerDescription> registrations = List.of();

  @Override
  public CompletableFuture<List<ConsumerDescription>> listConsumers() {
    return completedFuture(registrations);
  }

  @ParameterizedTest
  @CsvSource({"false,false,1", "true,false,2", "false,true,2", "true,true,2"})
  void keepsFlagsInAFormatThatRelease040Refuses(
      boolean includesInternalLogs, boolean isExemptFromCap, int expectedFormatVersion)
      throws Exception {
    registrations =
        List.of(
            new ConsumerDescription(
                7, "feed", "", "", false, includesInternalLogs, isExemptFromCap));

    uploadRecords(uploader, 0, SHORT_RUN_LENGTH + 1);
    compactShard(Compactor.Expiry.NEVER);

    assertThat(verifyShard().problems()).isEmpty();
    assertThat(planRestore(SHORT_RUN_LENGTH).listConsumers())
        .containsExactly(
            new SourceConsumer(
                "feed",
                "",
                "",
                false,
                includesInternalLogs,
                isExemptFromCap,
                Map.of(LOG_NAME, 0L)));
    assertThat(listKeys())
        .map(store.objects::get)
        .map(object -> ByteBuffer.wrap(object).getInt(Integer.BYTES))
        .containsOnly(expectedFormatVersion);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresAndRetainsReplacedSnapshotsOnlyForAConsumerOfInternalLogs(
      boolean includesInternalLogs) throws Exception {
    registrations =
        List.of(new ConsumerDescription(7, "feed", "", "", false, includesInternalLogs, false));
    for (long sequence = 0; sequence < UPLOAD_COUNT; sequence++) {
      long timeMillis = getTimestampMillis(sequence);
      uploader.uploadEvents(
          List.of(
              new LogChange(
                  LogChange.Kind.CREATED, snapshotLog, 1, 0, sequence, sequence, timeMillis),
              new LogPage(snapshotLog, List.of(createRecord(sequence))),
              new SlotProgress(shard.index(), timeMillis + 5000)));
    }

    assertThat(planRestore(UPLOAD_COUNT - 1).listLogs().getFirst().firstSequence())
        .isEqualTo(includesInternalLogs ? 0 : UPLOAD_COUNT - 1);
    compactShard(new Compactor.Expiry(getTimestampMillis(LONG_RUN_LENGTH), 0));
    assertThat(Backup.open(store).findFirstSequence(snapshotLog))
        .isEqualTo(includesInternalLogs ? 0 : LONG_RUN_LENGTH - 1);
  }

  @Test
  void restoresAConsumerAsExpiredOnlyFromTheFirstWatermarkThatShowsItsExpiry() throws Exception {
    registrations = List.of(new ConsumerDescription(7, "feed", "ledger/", "", false));
    uploadRecords(uploader, 0, 2);
    registrations = List.of(new ConsumerDescription(8, "feed", "ledger/", "", true));
    uploadRecords(uploader, 2, 4);

    assertThat(planRestore(1).listConsumers())
        .containsExactly(new SourceConsumer("feed", "ledger/", "", false, Map.of(LOG_NAME, 0L)));
    assertThat(planRestoreAt(getTimestampMillis(2)).listConsumers())
        .containsExactly(new SourceConsumer("feed", "ledger/", "", false, Map.of(LOG_NAME, 0L)));
    assertThat(planRestoreAt(getTimestampMillis(3)).listConsumers())
        .containsExactly(new SourceConsumer("feed", "ledger/", "", true, Map.of()));
  }

  /** Plans a restore to a time shortly before the watermark of the upload {@code number}. */
  private RestorePoint planRestore(long number) throws IOException {
    return planRestoreAt(getTimestampMillis(number) + 3000);
  }

  private RestorePoint planRestoreAt(long timeMillis) throws IOException {
    return RestorePlanner.planRestore(
        List.of(new ShardReader(shard, new ManifestCache())), Instant.ofEpochMilli(timeMillis), "");
  }
}
