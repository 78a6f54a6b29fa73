package io.puffinwal.backup;

import static io.puffinwal.backup.ModelCluster.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.backup.compact.Compactor;
import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.format.Timeline;
import io.puffinwal.backup.read.BrokenChainException;
import io.puffinwal.backup.read.Catalog;
import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.Receipts;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.backup.read.ShardView;
import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.backup.upload.DiscontinuityException;
import io.puffinwal.backup.upload.ShardUploader;
import io.puffinwal.backup.upload.StaleUploadException;
import io.puffinwal.client.ConsumerEvent;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Runs the real uploaders, compactors and readers against a {@link ModelCluster} and a {@link
 * FaultyStore}. A pause inside a request runs the other actors from within that request.
 */
final class BackupSimulation {
  private static final int STEP_COUNT = 2500;
  private static final int MAX_PAUSE_DEPTH = 3;

  /** One instance's assignment of one shard. Several exist at once, as after a takeover. */
  private final class Uploader {
    final int shardIndex;
    final ShardUploader uploader;
    final ModelStream stream;
    final List<ConsumerEvent> events = new ArrayList<>();
    final Queue<List<ConsumerEvent>> backlog = new ArrayDeque<>();
    long resumeMillis;
    boolean isInRequest;

    Uploader(Shard shard) {
      shardIndex = shard.index();
      uploader = new ShardUploader(shard, cluster);
      stream = new ModelStream(cluster, random, shard.index());
    }
  }

  final ModelCluster cluster;
  final FaultyStore store;
  final List<Shard> shards;
  int checkedRestoreCount;
  int staleUploadCount;
  int expiredRunCount;

  /** Whether an uploader or a compactor has ended the timeline. */
  boolean isStopped;

  private final Random random;
  private final Timeline timeline;
  private final List<List<Uploader>> uploadersByShard = new ArrayList<>();
  private final List<HeadHash> heads = new ArrayList<>();

  /** A step that runs inside a request cannot throw, because the paused actor would catch that. */
  private final List<Throwable> failures = new ArrayList<>();

  private final Compactor.Limits limits;
  private final long retentionMillis;
  private final boolean hasBacklogs;
  private final ReceiptWriter receipts;

  /** Without receipts, only the cluster's cursors can prove the loss of a chain's end. */
  private final boolean writesReceipts;

  private int pauseRarity;
  private int pauseDepth;
  private int stepCount;
  private boolean hasLostObjects;

  BackupSimulation(long seed) throws IOException {
    random = new Random(new Random(seed).nextLong());
    cluster = new ModelCluster(random);
    store = new FaultyStore(random, this::pauseCaller);
    int shortRunLength = 2 + random.nextInt(5);
    timeline =
        new Timeline(
                1,
                new UUID(seed, 1),
                new UUID(seed, 2),
                "ledger/",
                LogSelection.SNAPSHOT_ROOT,
                shortRunLength,
                shortRunLength * (2 + random.nextInt(2)))
            .createTimeline(store);
    shards =
        IntStream.range(0, SHARD_COUNT).mapToObj(at -> new Shard(store, timeline, at)).toList();
    shards.forEach(_ -> uploadersByShard.add(new ArrayList<>()));
    receipts = new ReceiptWriter(store, timeline);
    hasBacklogs = seed % 3 == 0;
    cluster.datesLogsInFuture = seed % 5 < 2;
    cluster.raisesTimestamps = seed % 7 < 3;
    cluster.hasJobConsumers = seed % 11 == 4;
    writesReceipts = seed % 2 == 0;
    limits =
        new Compactor.Limits(
            200 + random.nextInt(3000),
            random.nextInt(20_000),
            seed % 4 == 3 ? 60 : Integer.MAX_VALUE);
    retentionMillis = random.nextBoolean() ? 0 : 2000 + random.nextInt(20_000);
  }

  /** Runs with faults, and then without until the backup is complete and compacted. */
  void runSimulation() throws IOException {
    startBackup();
    runSteps(STEP_COUNT);
    finishBackup();
  }

  /**
   * Like {@link #runSimulation}, but the store loses objects once. No restore may be wrong, and
   * unless the backup stops or a verification fails, the store must have every record in the end.
   */
  void runWithLoss() throws IOException {
    startBackup();
    runSteps(random.nextInt(random.nextBoolean() ? 30 : 600));
    Map<String, byte[]> olderCopy = Map.copyOf(store.objects);
    runSteps(stepCount + random.nextInt(random.nextBoolean() ? 100 : 600));
    loseObjects(olderCopy);
    runSteps(stepCount + 400);
    try {
      if (!isStopped) {
        finishBackup();
      }
    } catch (DamagedObjectException e) {
      isStopped |= e instanceof BrokenChainException;
      assertThat(verifyObjects(List.of()).problems()).as("failure=%s", e).isNotEmpty();
    }
  }

  private void loseObjects(Map<String, byte[]> olderCopy) {
    hasLostObjects = true;
    heads.clear();
    String uploadDirectory = shards.get(random.nextInt(SHARD_COUNT)).getUploadDirectory();
    String shardDirectory = uploadDirectory.replace("uploads/", "");
    List<String> keys =
        store.objects.keySet().stream().filter(key -> key.startsWith(shardDirectory)).toList();
    switch (random.nextInt(4)) {
      case 0 -> keys.forEach(store.objects::remove);
      case 1 ->
          keys.stream()
              .skip(random.nextInt(keys.size() + 1))
              .limit(1)
              .forEach(store.objects::remove);
      default -> {
        store.objects.clear();
        store.objects.putAll(olderCopy);
      }
    }
    if (random.nextBoolean()) {
      uploadersByShard.forEach(List::clear);
    }
  }

  private void startBackup() {
    for (int count = random.nextInt(2) * random.nextInt(500); count > 0; count--) {
      cluster.advanceTime();
      cluster.runApplication();
    }
    cluster.registerBackup();
    store.failureRate = random.nextInt(4) * 0.004;
    pauseRarity = 100 + random.nextInt(1500);
  }

  private void runSteps(int endCount) {
    while (stepCount < endCount && !isStopped) {
      runStep();
    }
    if (!failures.isEmpty()) {
      throw new AssertionError(failures.getFirst());
    }
  }

  List<ShardReader> openShards() throws IOException {
    var cache = new ManifestCache();
    Receipts counts = Receipts.readReceipts(store, timeline);
    return shards.stream()
        .map(shard -> new ShardReader(shard, cache).reopenWithReceipts(counts))
        .toList();
  }

  Verification verifyObjects(List<HeadHash> earlierHeads) throws IOException {
    Duration retention = retentionMillis == 0 ? null : Duration.ofMillis(retentionMillis);
    return BackupVerifier.verifyObjects(
        store, timeline, openShards(), earlierHeads, retention, _ -> {});
  }

  private void pauseCaller() {
    if (pauseRarity > 0 && pauseDepth < MAX_PAUSE_DEPTH && random.nextInt(pauseRarity) == 0) {
      pauseDepth++;
      for (int count = random.nextInt(200); count > 0 && stepCount < STEP_COUNT; count--) {
        runStep();
      }
      pauseDepth--;
    }
  }

  private void runStep() {
    stepCount++;
    cluster.advanceTime();
    cluster.runApplication();
    Shard shard = shards.get(random.nextInt(SHARD_COUNT));
    int choice = random.nextInt(200);
    try {
      if (choice < 70) {
        runUploader(shard);
      } else if (choice < 100) {
        runCompactor(shard);
      } else if (choice < 103) {
        store.applyDelayedWrite();
      } else if (choice < 107) {
        checkRandomRestore();
      } else if (choice < 108) {
        checkObjects();
      } else if (choice < 110 && pauseDepth == 0 && writesReceipts) {
        receipts.writeReceipt();
      }
    } catch (IOException e) {
      boolean isLoss = hasLostObjects && e instanceof DamagedObjectException;
      if (!isLoss && !FaultyStore.FAILURE_MESSAGE.equals(e.getMessage())) {
        failures.add(e);
      }
    } catch (RuntimeException | AssertionError e) {
      failures.add(e);
    }
  }

  private void runUploader(Shard shard) throws IOException {
    List<Uploader> uploaders = uploadersByShard.get(shard.index());
    List<Uploader> running =
        uploaders.stream()
            .filter(uploader -> !uploader.isInRequest && uploader.resumeMillis <= cluster.nowMillis)
            .toList();
    if (running.isEmpty()) {
      uploaders.add(new Uploader(shard));
      return;
    }
    Uploader uploader = running.get(random.nextInt(running.size()));
    if (random.nextInt(running.size() > 1 ? 6 : 40) == 0) {
      uploaders.remove(uploader);
    } else if (random.nextInt(20) == 0) {
      uploader.resumeMillis = cluster.nowMillis + random.nextInt(15_000);
    } else {
      try {
        uploadEvents(uploader, /* commitsCursors= */ random.nextInt(3) == 0);
      } catch (StaleUploadException e) {
        staleUploadCount++;
        uploaders.remove(uploader);
      }
    }
  }

  private void uploadEvents(Uploader uploader, boolean commitsCursors)
      throws IOException, StaleUploadException {
    uploader.isInRequest = true;
    try {
      uploader.backlog.add(uploader.stream.pollEvents());
      if (hasBacklogs && cluster.hasFaults && random.nextInt(3) == 0) {
        return;
      }
      // The oldest events go first, so the progress lags behind the cluster's other responses.
      uploader.events.addAll(uploader.backlog.remove());
      receipts.recordUpload(
          uploader.shardIndex, uploader.uploader.uploadEvents(uploader.events).number());
      uploader.events.clear();
      if (commitsCursors) {
        uploader.uploader.commitCursors();
      }
    } catch (DiscontinuityException e) {
      if (!hasLostObjects) {
        throw new AssertionError("The store has lost no object.", e);
      }
      isStopped = true;
    } finally {
      uploader.isInRequest = false;
    }
  }

  private boolean runCompactor(Shard shard) throws IOException {
    Compactor.Expiry expiry = Compactor.Expiry.NEVER;
    if (retentionMillis > 0) {
      TimeRange range = TimeRange.readRange(openShards());
      expiry =
          range.isEmpty()
              ? expiry
              : new Compactor.Expiry(range.watermarkMillis() - retentionMillis, 1000);
    }
    return new Compactor(shard, limits).runStep(expiry);
  }

  private void checkRandomRestore() throws IOException {
    List<ShardReader> shards = openShards();
    TimeRange range =
        TimeRange.readRange(
            hasLostObjects ? shards.stream().map(ShardReader::reopenBeforeGap).toList() : shards);
    if (!range.isEmpty()) {
      long earliestMillis = Math.max(range.earliestMillis(), range.watermarkMillis() - 30_000);
      checkRestore(
          switch (random.nextInt(4)) {
            case 0 -> range.watermarkMillis();
            case 1 -> earliestMillis;
            default -> random.nextLong(earliestMillis, range.watermarkMillis() + 1);
          });
    }
  }

  private void checkRestore(long timeMillis) throws IOException {
    RestorePoint point = null;
    try {
      point = RestorePlanner.planRestore(openShards(), Instant.ofEpochMilli(timeMillis), "");
      new RestoreOracle(cluster, point).checkRestore();
      checkedRestoreCount++;
    } catch (IOException | BackupException e) {
      if (hasLostObjects && point == null) {
        return;
      }
      // A paused restore may fail, but only if its time has expired meanwhile.
      boolean reportsExpiry = String.valueOf(e.getMessage()).matches(".*(expired|starts after).*");
      if (!reportsExpiry || timeMillis >= TimeRange.readRange(openShards()).earliestMillis()) {
        if (e instanceof DamagedObjectException) {
          throw new AssertionError("A planned restore must not fail midway.", e);
        }
        throw e;
      }
    }
  }

  private void checkObjects() throws IOException {
    Verification verification = verifyObjects(List.copyOf(heads));
    if (hasLostObjects) {
      return;
    }
    assertThat(verification.problems())
        .allMatch(problem -> retentionMillis > 0 && problem.startsWith("Retention has removed"));
    if (verification.head() != null) {
      heads.add(verification.head());
    } else if (!heads.isEmpty()) {
      heads.removeFirst();
    }
  }

  private void finishBackup() throws IOException {
    store.failureRate = 0;
    pauseRarity = 0;
    cluster.hasFaults = false;
    long endMillis = cluster.nowMillis + 20_000;
    for (int count = 0; count < 100; count++) {
      store.applyDelayedWrite();
    }
    List<Uploader> uploaders = shards.stream().map(Uploader::new).toList();
    for (int roundCount = 0;
        TimeRange.readRange(openShards()).watermarkMillis() < endMillis;
        roundCount++) {
      assertThat(roundCount).isLessThan(1000);
      for (int count = 0; count < 50; count++) {
        cluster.advanceTime();
      }
      for (Uploader uploader : uploaders) {
        try {
          uploadEvents(uploader, /* commitsCursors= */ true);
        } catch (StaleUploadException e) {
          throw new AssertionError("The shard has one uploader.", e);
        }
      }
      if (isStopped) {
        return;
      }
    }
    for (Shard shard : shards) {
      for (int count = 0; runCompactor(shard); count++) {
        assertThat(count).isLessThan(1000);
      }
      Catalog catalog = Catalog.listRuns(shard);
      assertThat(catalog.replacedRuns()).isEmpty();
      assertThat(catalog.runs().size() - catalog.countMergedRuns())
          .isLessThan(timeline.shortRunLength());
      expiredRunCount += catalog.runs().getFirst().isBase() ? 1 : 0;
    }
    for (ModelLog log : cluster.logs) {
      assertThat(Math.max(log.backupCursor, log.storedSequence)).isEqualTo(log.getEndSequence());
      // The store has every record that was not truncated before the backup's registration.
      LogTail tail = openShards().get(log.slot).runQuery(ShardView::readLastTails).get(log.name);
      assertThat(tail == null ? log.getEndSequence() : tail.version().firstSequence())
          .as("first sequence of log=%s", log.name)
          .isLessThanOrEqualTo(log.truncationAtBackupStart);
    }
    checkObjects();
    checkRestore(TimeRange.readRange(openShards()).watermarkMillis());
    for (int count = 0; count < 5; count++) {
      checkRandomRestore();
    }
  }
}
