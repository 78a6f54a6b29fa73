package io.puffinwal.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.puffinwal.backup.format.Sha256;
import io.puffinwal.backup.format.Timeline;
import io.puffinwal.backup.read.ConcurrentRequests;
import io.puffinwal.backup.read.Receipts;
import io.puffinwal.backup.read.RunVerifier;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.backup.read.ShardVerifier;
import io.puffinwal.backup.read.ShardView;
import io.puffinwal.backup.read.StateHasher;
import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.client.LogRecord;
import java.io.IOException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Verifies the receipts, the shards and the head hashes of one timeline. */
final class BackupVerifier {
  /** Each shard holds a few blocks and windows. */
  private static final int MAX_CONCURRENCY = 8;

  private final ObjectStore store;
  private final Timeline timeline;
  private final List<ShardReader> shards;
  private final List<String> problems = new ArrayList<>();
  private final Map<String, Long> lateSequencesByLogName = new ConcurrentSkipListMap<>();

  private BackupVerifier(ObjectStore store, Timeline timeline, List<ShardReader> shards) {
    this.store = store;
    this.timeline = timeline;
    this.shards = shards;
  }

  /** {@code shards} must not have listed their runs yet. */
  static Verification verifyObjects(
      ObjectStore store,
      Timeline timeline,
      List<ShardReader> shards,
      List<HeadHash> earlierHeads,
      @Nullable Duration retention,
      LongConsumer onBytesRead)
      throws IOException {
    Receipts receipts = Receipts.readReceipts(store, timeline);
    var verifier =
        new BackupVerifier(
            store,
            timeline,
            shards.stream().map(shard -> shard.reopenWithReceipts(receipts)).toList());
    verifier.problems.addAll(receipts.listProblems());
    verifier.verifyShards(earlierHeads, onBytesRead);
    return verifier.problems.isEmpty()
        ? verifier.verifyHeads(earlierHeads, retention)
        : new Verification(timeline.number(), verifier.problems, null, null, Map.of());
  }

  private void verifyShards(List<HeadHash> earlierHeads, LongConsumer onBytesRead)
      throws IOException {
    var listener =
        new RunVerifier.Listener() {
          @Override
          public void handleBlock(long sizeBytes) {
            onBytesRead.accept(sizeBytes);
          }

          @Override
          public void handleRecord(String logName, LogRecord record, long watermarkMillis) {
            for (HeadHash head : earlierHeads) {
              if (record.timestampMillis() <= head.watermarkMillis()
                  && head.watermarkMillis() <= watermarkMillis) {
                lateSequencesByLogName.merge(logName, record.sequence(), Math::min);
              }
            }
          }
        };
    ConcurrentRequests.mapAll(
            store,
            shards,
            MAX_CONCURRENCY,
            shard -> {
              try {
                ShardVerifier.verifyShard(shard, listener);
                return Optional.<String>empty();
              } catch (DamagedObjectException e) {
                return Optional.of(String.valueOf(e.getMessage()));
              }
            })
        .forEach(problem -> problem.ifPresent(problems::add));
  }

  private Verification verifyHeads(List<HeadHash> earlierHeads, @Nullable Duration retention)
      throws IOException {
    long watermarkMillis = TimeRange.readRange(shards).watermarkMillis();
    List<HeadHash> changedHeads = new ArrayList<>();
    for (HeadHash head : earlierHeads) {
      if (head.watermarkMillis() <= watermarkMillis
          && !computeHead(head.watermarkMillis(), /* coversState= */ false).equals(head)
          && !computeHead(head.watermarkMillis(), /* coversState= */ true).equals(head)) {
        changedHeads.add(head);
      }
    }
    HeadHash newHead =
        watermarkMillis == 0
            ? null
            : computeHead(
                watermarkMillis, /* coversState= */ retention != null || readExpiryMillis() > 0);
    // An expiry during those computations invalidates the hashes that it has passed.
    long expiryMillis = readExpiryMillis();
    // No upload's hash covers a base, so a forger could pass off a rewritten history as an expired
    // one.
    if (!earlierHeads.isEmpty() && expiryMillis > computeHorizonMillis(retention)) {
      problems.add(
          "History has expired that the stated retention would have kept: expiryTime=%s retention=%s"
              .formatted(
                  Instant.ofEpochMilli(expiryMillis), retention == null ? "none" : retention));
    }
    for (HeadHash head : earlierHeads) {
      if (head.watermarkMillis() > watermarkMillis) {
        problems.add(
            "The backup has lost history, because it ends before the head hash: head=%s watermark=%s"
                .formatted(head, Instant.ofEpochMilli(watermarkMillis)));
      } else if (head.watermarkMillis() <= expiryMillis) {
        problems.add(
            "Retention has removed the history of the head hash: head=%s expiryTime=%s"
                .formatted(head, Instant.ofEpochMilli(expiryMillis)));
      } else if (changedHeads.contains(head)) {
        problems.add("The history differs from the head hash: head=" + head);
      }
    }
    return new Verification(
        timeline.number(),
        problems,
        problems.isEmpty() && watermarkMillis > expiryMillis ? newHead : null,
        expiryMillis == 0 ? null : Instant.ofEpochMilli(expiryMillis),
        lateSequencesByLogName);
  }

  private long readExpiryMillis() throws IOException {
    return Collections.max(ShardReader.queryAll(shards, ShardView::getExpiryMillis));
  }

  /** Lists the shards again, because a query may have moved to a view with a later expiry. */
  private long computeHorizonMillis(@Nullable Duration retention) throws IOException {
    if (retention == null) {
      return 0;
    }
    long watermarkMillis =
        TimeRange.readRange(shards.stream().map(ShardReader::reopenShard).toList())
            .watermarkMillis();
    return Math.max(
        0, Math.min(watermarkMillis, System.currentTimeMillis()) - retention.toMillis());
  }

  /**
   * Without retention, the uploads' hashes cover everything. With {@code coversState}, the result
   * also covers the records that an expiry keeps, and reads them again.
   */
  private HeadHash computeHead(long watermarkMillis, boolean coversState) throws IOException {
    MessageDigest digest = Sha256.createDigest();
    ConcurrentRequests.mapAll(
            store,
            shards,
            MAX_CONCURRENCY,
            shard ->
                coversState
                    ? StateHasher.computeHash(shard, watermarkMillis)
                    : shard.runQuery(
                        view -> view.findUploadsAround(watermarkMillis).getLast().hash()))
        .forEach(hash -> digest.update(hash.getBytes(US_ASCII)));
    return new HeadHash(
        timeline.number(), watermarkMillis, HexFormat.of().formatHex(digest.digest()));
  }
}
