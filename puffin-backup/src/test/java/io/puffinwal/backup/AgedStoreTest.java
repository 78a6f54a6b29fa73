package io.puffinwal.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.backup.compact.Compactor;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cost of a query in a store with many runs. */
class AgedStoreTest extends ShardFixture {
  @Test
  @ExpectedToFail(value = "KI-402: the runs have no index", withExceptions = AssertionError.class)
  void statusListsFewerObjectsThanTheShardHasRuns() throws Exception {
    int runCount = 50;
    uploadRecords(uploader, 0, (long) runCount * LONG_RUN_LENGTH);
    compactShard(Compactor.Expiry.NEVER);
    var listedCount = new AtomicInteger();
    var countingStore =
        new MemoryStore(store.objects) {
          @Override
          public List<StoredObject> listObjects(String directory, String startAfterName)
              throws IOException {
            List<StoredObject> listing = super.listObjects(directory, startAfterName);
            listedCount.addAndGet(listing.size());
            return listing;
          }
        };

    Backup.open(countingStore).readStatus();

    assertThat(listedCount).hasValueLessThan(runCount);
  }
}
