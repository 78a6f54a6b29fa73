package io.puffinwal.backup.read;

import io.puffinwal.backup.format.Receipt;
import io.puffinwal.backup.format.Timeline;
import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.backup.store.ObjectStore.StoredObject;
import io.puffinwal.client.EventConsumer;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The greatest upload count of each shard in a timeline's receipts. Thread-safe. */
public final class Receipts {
  /** A running instance may replace its receipt between each listing and its read. */
  private static final int MAX_LISTING_COUNT = 3;

  private static final int READ_CONCURRENCY = 16;

  // Guarded by this.
  private final long[] uploadCounts = new long[EventConsumer.SLOT_COUNT];
  private final Map<String, String> problemsByKey = new TreeMap<>();

  private Receipts() {}

  public static Receipts readReceipts(ObjectStore store, Timeline timeline) throws IOException {
    var receipts = new Receipts();
    Set<String> requestedKeys = new HashSet<>();
    List<String> keys = listKeys(store, timeline);
    for (int count = 0; count < MAX_LISTING_COUNT; count++) {
      List<String> unreadKeys = keys.stream().filter(requestedKeys::add).toList();
      if (!ConcurrentRequests.mapAll(
              store, unreadKeys, READ_CONCURRENCY, key -> receipts.addReceipt(store, key))
          .contains(false)) {
        break;
      }
      // An instance deletes each receipt after it has written the next.
      keys = listKeys(store, timeline);
      receipts.retainProblems(keys);
    }
    return receipts;
  }

  /** Returns one message for each receipt that is damaged. */
  public synchronized List<String> listProblems() {
    return List.copyOf(problemsByKey.values());
  }

  synchronized long getUploadCount(int shardIndex) {
    return uploadCounts[shardIndex];
  }

  private static List<String> listKeys(ObjectStore store, Timeline timeline) throws IOException {
    return store.listObjects(timeline.getReceiptDirectory(), "").stream()
        .map(StoredObject::key)
        .toList();
  }

  /** Returns false if the receipt is missing or damaged. */
  private boolean addReceipt(ObjectStore store, String key) throws IOException {
    try {
      addCounts(Receipt.readReceipt(store, key).uploadCounts());
      return true;
    } catch (DamagedObjectException e) {
      addProblem(key, String.valueOf(e.getMessage()));
      return false;
    }
  }

  private synchronized void addCounts(List<Long> counts) {
    for (int index = 0; index < Math.min(uploadCounts.length, counts.size()); index++) {
      uploadCounts[index] = Math.max(uploadCounts[index], counts.get(index));
    }
  }

  private synchronized void addProblem(String key, String problem) {
    problemsByKey.put(key, problem);
  }

  private synchronized void retainProblems(List<String> keys) {
    problemsByKey.keySet().retainAll(keys);
  }
}
