package io.puffinwal.backup;

import static java.util.Objects.requireNonNull;

import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.format.Timeline;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.backup.upload.DiscontinuityException;
import io.puffinwal.backup.upload.ProgressMerger;
import io.puffinwal.backup.upload.ProgressMerger.Source;
import io.puffinwal.backup.upload.ShardUploader;
import io.puffinwal.backup.upload.ShardWorker;
import io.puffinwal.backup.upload.StaleUploadException;
import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.SlotAssigned;
import io.puffinwal.client.SlotRevoked;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of the processes that write a backup. The instances of a store divide its 64 shards, and take
 * over from one that stops. Thread-safe.
 */
public final class BackupInstance implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackupInstance.class);
  private static final Duration POLL_WAIT = Duration.ofMillis(200);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_BUFFER_BYTES = 1 << 30;

  /** The heap for each shard whose chain may be read concurrently. A read uses a fraction of it. */
  private static final long HEAP_BYTES_PER_CHAIN_READ = 64 << 20;

  /** One iteration of a thread. */
  private interface Step {
    void runStep() throws InterruptedException;
  }

  private final ObjectStore store;
  private final Timeline timeline;
  private final Duration interval;
  private final ClientSource cluster;
  private final ReceiptWriter receipts;
  private final StoreProbe probe;
  private final CompactionScheduler compactions;
  private final Map<Integer, Assignment> assignments = new ConcurrentHashMap<>();
  private final List<Thread> threads = new ArrayList<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  /** An eighth of the heap, and their uploads twice as much. Further records wait on the nodes. */
  private final int bufferBytes =
      (int) Math.min(MAX_BUFFER_BYTES, Runtime.getRuntime().maxMemory() / 8);

  private final Semaphore freeBytes = new Semaphore(bufferBytes, /* fair= */ true);
  private final Semaphore chainReadPermits =
      new Semaphore(
          Math.clamp(
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CHAIN_READ,
              1,
              EventConsumer.SLOT_COUNT),
          /* fair= */ true);

  /** By slot, the token of the snapshot consumer's stream. Used only by that consumer's thread. */
  private final long[] snapshotTokens = new long[EventConsumer.SLOT_COUNT];

  /** Counts the assignments. Used only by the thread of the group. */
  private long lastToken;

  private final LongAdder uploadCount = new LongAdder();
  private final LongAdder payloadBytes = new LongAdder();
  private final LongAdder uploadFailureCount = new LongAdder();
  private final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());

  private BackupInstance(
      ObjectStore store, Timeline timeline, BackupSettings settings, ClientSource cluster) {
    this.store = store;
    this.timeline = timeline;
    this.cluster = cluster;
    interval = settings.interval();
    receipts = new ReceiptWriter(store, timeline);
    probe =
        new StoreProbe(
            store,
            interval.multipliedBy(2),
            TimelineOpener.computePollTimeout(settings),
            System::nanoTime);
    compactions =
        new CompactionScheduler(
            store, timeline, settings.retention(), assignments::containsKey, this::endTimeline);
  }

  /**
   * Checks the store, registers the backup's consumers and joins the other instances. Close the
   * result before {@code client} and {@code store}.
   *
   * @param clusterId that of the cluster of {@code client}
   * @throws BackupException if the store holds a backup that this cluster cannot continue
   * @throws CompletionException with the failure of a call of the client
   */
  public static BackupInstance start(
      PuffinClient client, UUID clusterId, ObjectStore store, BackupSettings settings)
      throws IOException {
    TimelineOpener.OpenTimeline opened =
        TimelineOpener.openTimeline(client, clusterId, store, settings);
    var instance = new BackupInstance(store, opened.timeline(), settings, opened.cluster());
    instance.startThread("logs", instance::pollLogs);
    instance.startThread("snapshots", instance::pollSnapshots);
    instance.startThread("receipts", instance::refreshReceipt);
    instance.startThread("probe", instance::probeStore);
    return instance;
  }

  public int getTimeline() {
    return timeline.number();
  }

  /** Returns the names of the two consumers that hold records for this backup. */
  public List<String> getConsumerNames() {
    return List.of(cluster.logs().getInfo().name(), cluster.snapshots().getInfo().name());
  }

  public BackupMetrics getMetrics() {
    List<Assignment> current = List.copyOf(assignments.values());
    return new BackupMetrics(
        current.size(),
        current.stream().mapToLong(assignment -> assignment.watermarkMillis).min().orElse(0),
        uploadCount.sum(),
        payloadBytes.sum(),
        uploadFailureCount.sum(),
        compactions.getFailureCount());
  }

  /**
   * Returns a future that completes at {@link #close}, or fails if this instance cannot go on. An
   * outage of the store or of the cluster does not end it.
   */
  public CompletableFuture<Void> waitForTermination() {
    return termination.copy();
  }

  /** Lets the running uploads finish, and hands the shards to the other instances. */
  @Override
  public synchronized void close() {
    termination.complete(null);
    try {
      threads.forEach(Thread::interrupt);
      for (Thread thread : threads) {
        thread.join();
      }
      assignments.values().forEach(assignment -> assignment.worker.stop());
      long deadlineNanos = System.nanoTime() + CLOSE_TIMEOUT.toNanos();
      for (Assignment assignment : assignments.values()) {
        assignment.worker.waitForStop(Duration.ofNanos(deadlineNanos - System.nanoTime()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    assignments.clear();
    cluster.logs().close();
    cluster.snapshots().close();
    compactions.close();
    writeReceipt();
  }

  private void startThread(String name, Step step) {
    Runnable loop =
        () -> {
          try {
            while (!termination.isDone()) {
              step.runStep();
            }
          } catch (Throwable e) {
            termination.completeExceptionally(e);
          }
        };
    threads.add(Thread.ofPlatform().daemon().name("puffin-backup-" + name).start(loop));
  }

  private void pollLogs() throws InterruptedException {
    // Another instance may still reach the store, and takes the shards after the poll timeout.
    if (probe.isUnanswered()
        || (!assignments.isEmpty()
            && assignments.values().stream()
                .allMatch(assignment -> assignment.worker.isRetrying()))) {
      Thread.sleep(POLL_WAIT);
      return;
    }
    for (ConsumerEvent event : cluster.logs().pollEvents(POLL_WAIT).join()) {
      int slot = event.getSlot();
      if (event instanceof SlotAssigned assigned) {
        var assignment = new Assignment(assigned, ++lastToken);
        assignments.put(slot, assignment);
        assignment.worker.start();
        cluster.snapshots().assignSlot(slot, assignment.token);
      } else if (event instanceof SlotRevoked) {
        requireNonNull(assignments.remove(slot)).worker.stop();
        cluster.snapshots().revokeSlot(slot);
      } else {
        requireNonNull(assignments.get(slot)).addEvent(Source.LOGS, event);
      }
    }
  }

  private void pollSnapshots() throws InterruptedException {
    List<ConsumerEvent> foreignEvents = new ArrayList<>();
    for (ConsumerEvent event : cluster.snapshots().pollEvents(POLL_WAIT).join()) {
      Assignment assignment = assignments.get(event.getSlot());
      if (event instanceof SlotAssigned assigned) {
        snapshotTokens[assigned.slot()] = assigned.token();
      } else if (isForeignSnapshot(event)) {
        foreignEvents.add(event);
      } else if (assignment != null && assignment.token == snapshotTokens[event.getSlot()]) {
        assignment.addEvent(Source.SNAPSHOTS, event);
      }
    }
    var _ = cluster.snapshots().commitEvents(foreignEvents);
  }

  private boolean isForeignSnapshot(ConsumerEvent event) {
    return switch (event) {
      case LogPage page -> !LogSelection.mayServePrefix(page.logName(), timeline.logPrefix());
      case LogChange change -> !LogSelection.mayServePrefix(change.logName(), timeline.logPrefix());
      default -> false;
    };
  }

  private void refreshReceipt() throws InterruptedException {
    Thread.sleep(interval);
    writeReceipt();
  }

  private void probeStore() throws InterruptedException {
    Thread.sleep(interval);
    try {
      probe.probeIfDue();
    } catch (IOException e) {
      reportStoreFailure(e);
    }
  }

  private void writeReceipt() {
    try {
      receipts.writeReceipt();
    } catch (IOException e) {
      reportStoreFailure(e);
    }
  }

  /** Stops this instance, because the cluster would release records that no restore can reach. */
  private void endTimeline(Throwable cause) {
    termination.completeExceptionally(TimelineOpener.describeEnd(timeline, cause));
  }

  private void reportStoreFailure(IOException failure) {
    if (Thread.currentThread().isInterrupted()) {
      return;
    }
    uploadFailureCount.increment();
    long nowNanos = System.nanoTime();
    long dueNanos = nextWarningNanos.get();
    if (nowNanos - dueNanos >= 0
        && nextWarningNanos.compareAndSet(dueNanos, nowNanos + WARNING_INTERVAL.toNanos())) {
      LOG.warn(
          "A request to the store has failed and will be repeated. The nodes hold the records meanwhile: {}",
          failure.toString());
    }
  }

  /** One ownership of a shard. */
  private final class Assignment implements ShardWorker.Listener {
    final SlotAssigned slot;
    final long token;
    final ShardWorker worker;
    volatile long watermarkMillis;

    /** Guarded by this. */
    private final ProgressMerger progress = new ProgressMerger(interval);

    /** Used only by the worker's thread. */
    private long compactedRunIndex = -1;

    Assignment(SlotAssigned slot, long token) {
      this.slot = slot;
      this.token = token;
      worker =
          new ShardWorker(
              new ShardUploader(new Shard(store, timeline, slot.slot()), cluster, chainReadPermits),
              freeBytes,
              interval.multipliedBy(2),
              this);
    }

    /** Waits while the buffers are full. */
    void addEvent(Source source, ConsumerEvent event) throws InterruptedException {
      int sizeBytes = Math.min(bufferBytes, ShardWorker.computeSizeBytes(event));
      if (!freeBytes.tryAcquire(sizeBytes)) {
        assignments.values().forEach(assignment -> assignment.worker.flushEvents());
        freeBytes.acquire(sizeBytes);
      }
      synchronized (this) {
        ConsumerEvent merged = progress.mergeEvent(source, event);
        if (merged == null) {
          freeBytes.release(sizeBytes);
        } else {
          worker.addEvent(merged, sizeBytes);
        }
      }
    }

    @Override
    public void handleUpload(ShardUploader.Upload upload, long uploadedBytes) {
      watermarkMillis = upload.summary().watermarkMillis();
      probe.recordWrite();
      uploadCount.increment();
      payloadBytes.add(uploadedBytes);
      receipts.recordUpload(slot.slot(), upload.number());
      long runIndex = (upload.number() + 1) / timeline.shortRunLength();
      if (runIndex != compactedRunIndex) {
        compactedRunIndex = runIndex;
        compactions.scheduleShard(slot.slot());
      }
    }

    @Override
    public void handleStoreFailure(IOException failure) {
      reportStoreFailure(failure);
    }

    @Override
    public void handleTermination(Throwable cause) {
      if (cause instanceof StaleUploadException) {
        LOG.info("Reading a shard again from its cursors. {}", cause.getMessage());
        cluster.logs().restartSlot(slot, slot.token());
      } else if (cause instanceof DiscontinuityException) {
        endTimeline(cause);
      } else {
        termination.completeExceptionally(cause);
      }
    }
  }
}
