package io.puffinwal.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.puffinwal.backup.compact.Compactor.Expiry;
import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.client.ConsumerDescription;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogChange.Kind;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.SlotProgress;
import io.puffinwal.restore.SourceLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The consumer of this test never has a sample, so it may need every record of a live log. */
class ExpiredDeletionTest extends ShardFixture {
  @Override
  public CompletableFuture<List<ConsumerDescription>> listConsumers() {
    return completedFuture(List.of(new ConsumerDescription(1, "warehouse", "ledger/", "", false)));
  }

  @Test
  void deletedRecordFromTheFutureExpiresWithItsDeletion() throws Exception {
    uploader.uploadEvents(
        List.of(
            new LogChange(Kind.CREATED, LOG_NAME, 1, 0, 0, 0, 10_000),
            new LogPage(LOG_NAME, List.of(new LogRecord(0, 1, new byte[1], 1_000_000_000))),
            new LogChange(Kind.DELETED, LOG_NAME, 1, 0, 1, 1, 11_000),
            new LogChange(Kind.CREATED, LOG_NAME, 2, 0, 1, 1, 12_000),
            new LogPage(LOG_NAME, List.of(new LogRecord(1, 2, new byte[1], 13_000)))));
    for (int number = 1; number <= LONG_RUN_LENGTH; number++) {
      uploader.uploadEvents(List.of(new SlotProgress(shard.index(), 20_000 + 1000L * number)));
    }

    compactShard(new Expiry(Long.MAX_VALUE, 0));

    var reader = new ShardReader(shard, new ManifestCache());
    assertThat(RestorePlanner.planRestore(List.of(reader), null, "").listLogs())
        .extracting(SourceLog::firstSequence, SourceLog::endSequence)
        .containsExactly(tuple(1L, 2L));
    assertThat(readRecords()).extracting(LogRecord::sequence).containsExactly(1L);
  }
}
