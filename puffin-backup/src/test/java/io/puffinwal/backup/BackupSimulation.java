package io.puffinwal.backup;

import static io.puffinwal.backup.ModelCluster.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.backup.compact.Compactor;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.format.Timeline;
import io.puffinwal.backup.read.Catalog;
import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.backup.upload.DiscontinuityException;
import io.puffinwal.backup.upload.ShardUploader;
import io.puffinwal.backup.upload.StaleUploadException;
import io.puffinwal.client.ConsumerEvent;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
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
    final ShardUploader uploader;
    final ModelStream stream;
    final List<ConsumerEvent> events = new ArrayList<>();
    long resumeMillis;
    boolean isInRequest;

    Uploader(Shard shard) {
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

  private final Random random;
  private final Timeline timeline;
  private final List<List<Uploader>> uploadersByShard = new ArrayList<>();
  private final List<HeadHash> heads = new ArrayList<>();

  /** A step that runs inside a request cannot throw, because the paused actor would catch that. */
  private final List<Throwable> failures = new ArrayList<>();

  private final Compactor.Limits limits;
  private final long retentionMillis;
  private int pauseRarity;
  private int pauseDepth;
  private int stepCount;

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
    limits = new Compactor.Limits(200 + random.nextInt(3000), random.nextInt(20_000));
    retentionMillis = random.nextBoolean() ? 0 : 2000 + random.nextInt(20_000);
  }

  /** Runs with faults, and then without until the backup is complete and compacted. */
  void runSimulation() throws IOException {
    for (int count = random.nextInt(2) * random.nextInt(500); count > 0; count--) {
      cluster.advanceTime();
      cluster.runApplication();
    }
    cluster.registerBackup();
    store.failureRate = random.nextInt(4) * 0.004;
    pauseRarity = 100 + random.nextInt(1500);
    while (stepCount < STEP_COUNT) {
      runStep();
    }
    if (!failures.isEmpty()) {
      throw new AssertionError(failures.getFirst());
    }
    store.failureRate = 0;
    pauseRarity = 0;
    cluster.hasFaults = false;
    finishBackup();
  }

  List<ShardReader> openShards() {
    var cache = new ManifestCache();
    return shards.stream().map(shard -> new ShardReader(shard, cache)).toList();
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
      }
    } catch (IOException e) {
      if (!FaultyStore.FAILURE_MESSAGE.equals(e.getMessage())) {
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
      uploader.events.addAll(uploader.stream.pollEvents());
      uploader.uploader.uploadEvents(uploader.events);
      uploader.events.clear();
      if (commitsCursors) {
        uploader.uploader.commitCursors();
      }
    } catch (DiscontinuityException e) {
      throw new AssertionError("The cluster has lost no record.", e);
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
    TimeRange range = TimeRange.readRange(openShards());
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
    try {
      RestorePoint point =
          RestorePlanner.planRestore(openShards(), Instant.ofEpochMilli(timeMillis), "");
      new RestoreOracle(cluster, point).checkRestore();
      checkedRestoreCount++;
    } catch (IOException | BackupException e) {
      // A paused restore may fail, but only if its time has expired meanwhile.
      boolean reportsExpiry = String.valueOf(e.getMessage()).matches(".*(expired|starts after).*");
      if (!reportsExpiry || timeMillis >= TimeRange.readRange(openShards()).earliestMillis()) {
        throw e;
      }
    }
  }

  private void checkObjects() throws IOException {
    Verification verification = verifyObjects(List.copyOf(heads));
    assertThat(verification.problems())
        .allMatch(problem -> retentionMillis > 0 && problem.startsWith("Retention has removed"));
    if (verification.head() != null) {
      heads.add(verification.head());
    } else if (!heads.isEmpty()) {
      heads.removeFirst();
    }
  }

  private void finishBackup() throws IOException {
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
    }
    checkObjects();
    checkRestore(TimeRange.readRange(openShards()).watermarkMillis());
    for (int count = 0; count < 5; count++) {
      checkRandomRestore();
    }
  }
}
