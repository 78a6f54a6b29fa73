package io.puffinwal.backup;

import io.puffinwal.backup.compact.Compactor;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.format.Timeline;
import io.puffinwal.backup.read.BrokenChainException;
import io.puffinwal.backup.store.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compacts the shards of one instance, a few at a time. Thread-safe. */
final class CompactionScheduler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionScheduler.class);

  /** Each thread holds its inputs' windows, and two copies of a part. */
  private static final long HEAP_BYTES_PER_THREAD = 1L << 30;

  private static final int MAX_THREAD_COUNT = 4;
  private static final Duration EXPIRY_LIFETIME = Duration.ofMinutes(1);

  /** Expired history stays for up to this fraction of the retention. */
  private static final int RETENTION_STEP_DIVISOR = 10;

  private final ObjectStore store;
  private final Timeline timeline;
  private final @Nullable Duration retention;
  private final IntPredicate isOwned;
  private final Consumer<BrokenChainException> onBrokenChain;
  private final Set<Integer> scheduledIndexes = ConcurrentHashMap.newKeySet();
  private final LongAdder failureCount = new LongAdder();
  private final ExecutorService executor =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD, 1, MAX_THREAD_COUNT),
          Thread.ofPlatform().daemon().name("puffin-backup-compaction-", 0).factory());

  // Guarded by this.
  private Compactor.Expiry expiry = Compactor.Expiry.NEVER;
  private long expiryNanos = System.nanoTime() - EXPIRY_LIFETIME.toNanos();

  CompactionScheduler(
      ObjectStore store,
      Timeline timeline,
      @Nullable Duration retention,
      IntPredicate isOwned,
      Consumer<BrokenChainException> onBrokenChain) {
    this.store = store;
    this.timeline = timeline;
    this.retention = retention;
    this.isOwned = isOwned;
    this.onBrokenChain = onBrokenChain;
  }

  /** Takes every step that is due in the shard. After a failure, the next call tries again. */
  void scheduleShard(int shardIndex) {
    if (!executor.isShutdown() && scheduledIndexes.add(shardIndex)) {
      executor.execute(() -> compactShard(shardIndex));
    }
  }

  long getFailureCount() {
    return failureCount.sum();
  }

  /** Interrupts the running steps, which is as safe as a crash. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void compactShard(int shardIndex) {
    var compactor = new Compactor(new Shard(store, timeline, shardIndex), Compactor.Limits.DEFAULT);
    try {
      while (isOwned.test(shardIndex) && compactor.runStep(computeExpiry())) {
        LOG.debug("Took a step of compaction: shard={}", shardIndex);
      }
    } catch (BrokenChainException e) {
      onBrokenChain.accept(e);
    } catch (IOException | RuntimeException e) {
      if (!executor.isShutdown()) {
        failureCount.increment();
        LOG.warn(
            "Cannot compact a shard, which keeps its objects: shard={} cause={}",
            shardIndex,
            e.toString());
      }
    } finally {
      scheduledIndexes.remove(shardIndex);
    }
  }

  /**
   * Measures the age from the watermark of all shards. Neither a wrong clock nor a stalled shard
   * can then expire the last time that can be restored.
   */
  private synchronized Compactor.Expiry computeExpiry() throws IOException {
    if (retention != null && System.nanoTime() - expiryNanos >= EXPIRY_LIFETIME.toNanos()) {
      Instant watermark = new Backup(store, timeline).readStatus().watermark();
      if (watermark != null) {
        expiry =
            new Compactor.Expiry(
                watermark.toEpochMilli() - retention.toMillis(),
                retention.toMillis() / RETENTION_STEP_DIVISOR);
      }
      expiryNanos = System.nanoTime();
    }
    return expiry;
  }
}
