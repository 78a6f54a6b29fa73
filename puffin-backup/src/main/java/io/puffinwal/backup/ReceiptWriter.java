package io.puffinwal.backup;

import io.puffinwal.backup.format.Receipt;
import io.puffinwal.backup.format.Timeline;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.client.EventConsumer;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps one {@link Receipt} of an instance's uploads in the store. Thread-safe. */
final class ReceiptWriter {
  private final ObjectStore store;
  private final String directory;
  private final AtomicLongArray uploadCounts = new AtomicLongArray(EventConsumer.SLOT_COUNT);

  // Guarded by this.
  private @Nullable Receipt storedReceipt;
  private @Nullable String storedKey;

  ReceiptWriter(ObjectStore store, Timeline timeline) {
    this.store = store;
    directory = timeline.getReceiptDirectory();
  }

  /** Even a stale upload proves that the chain has its number. */
  void recordUpload(int shardIndex, long number) {
    uploadCounts.accumulateAndGet(shardIndex, number + 1, Math::max);
  }

  /** Replaces the receipt if it is outdated. A failure may leave an old one, which stays true. */
  synchronized void writeReceipt() throws IOException {
    List<Long> counts =
        IntStream.range(0, uploadCounts.length()).mapToObj(uploadCounts::get).toList();
    var receipt = new Receipt(counts);
    if (receipt.equals(storedReceipt) || counts.stream().allMatch(count -> count == 0)) {
      return;
    }
    String previousKey = storedKey;
    String key = directory + UUID.randomUUID();
    receipt.createReceipt(store, key);
    storedReceipt = receipt;
    storedKey = key;
    if (previousKey != null) {
      store.deleteObject(previousKey);
    }
  }
}
