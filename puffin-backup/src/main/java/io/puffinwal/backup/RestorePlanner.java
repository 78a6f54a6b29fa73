package io.puffinwal.backup;

import static java.util.stream.Collectors.toSet;

import io.puffinwal.backup.LogPlanner.PlannedLog;
import io.puffinwal.backup.format.StoredConsumer;
import io.puffinwal.backup.format.UploadSummary;
import io.puffinwal.backup.read.ConcurrentRequests;
import io.puffinwal.backup.read.MissingPartException;
import io.puffinwal.backup.read.PartChecker;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.backup.read.ShardView;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.ownership.internal.group.SnapshotLogNames;
import io.puffinwal.ownership.internal.group.SnapshotLogNames.Abbreviation;
import io.puffinwal.restore.SourceConsumer;
import io.puffinwal.restore.SourceLog;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the range of each log, and the cursor of each consumer, at one time. */
final class RestorePlanner {
  /** Few shards at once, so that their manifests stay in the cache. */
  private static final int SHARD_CONCURRENCY = 2;

  private static final int LOG_CONCURRENCY = 32;

  private record ShardPlan(List<PlannedLog> logs, List<RestoredSnapshot> snapshots) {}

  private final long timeMillis;
  private final String logPrefix;
  private final Collection<StoredConsumer> consumers;

  private RestorePlanner(long timeMillis, String logPrefix, Collection<StoredConsumer> consumers) {
    this.timeMillis = timeMillis;
    this.logPrefix = logPrefix;
    this.consumers = consumers;
  }

  /** See {@link Backup#planRestore}. */
  static RestorePoint planRestore(
      List<ShardReader> wholeShards, @Nullable Instant time, String logPrefix) throws IOException {
    List<ShardReader> shards = wholeShards.stream().map(ShardReader::reopenBeforeGap).toList();
    while (true) {
      try {
        return planShards(shards, time, logPrefix);
      } catch (MissingPartException e) {
        shards = shards.stream().map(shard -> shard.reopenBeforePart(e)).toList();
      }
    }
  }

  private static RestorePoint planShards(
      List<ShardReader> shards, @Nullable Instant time, String logPrefix) throws IOException {
    TimeRange range = TimeRange.readRange(shards);
    if (time == null || time.toEpochMilli() > range.watermarkMillis()) {
      checkNoGap(shards, range);
    }
    long timeMillis = time == null ? range.watermarkMillis() : time.toEpochMilli();
    checkTime(range, timeMillis);
    var planner =
        new RestorePlanner(timeMillis, logPrefix, listConsumers(shards, timeMillis, logPrefix));
    ObjectStore store = shards.getFirst().getStore();
    List<ShardPlan> plans =
        ConcurrentRequests.mapAll(
            store, shards, SHARD_CONCURRENCY, shard -> shard.runQuery(planner::planShard));
    var snapshots =
        new SnapshotIndex(plans.stream().flatMap(plan -> plan.snapshots.stream()).toList());
    List<PlannedLog> logs = new ArrayList<>();
    ConcurrentRequests.mapAll(
            store,
            IntStream.range(0, shards.size()).boxed().toList(),
            SHARD_CONCURRENCY,
            index ->
                shards
                    .get(index)
                    .runQuery(view -> planner.fitLogs(view, plans.get(index).logs, snapshots)))
        .forEach(logs::addAll);
    // Retention may have advanced meanwhile.
    checkTime(TimeRange.readRange(shards), timeMillis);
    Set<String> digests =
        logs.stream().map(log -> SnapshotLogNames.computeDigest(log.log().name())).collect(toSet());
    logs.removeIf(planned -> planner.isForeignSnapshotLog(planned.log().name(), digests));
    Map<String, SourceConsumer> consumersByName = new TreeMap<>();
    planner.consumers.forEach(
        last -> consumersByName.put(last.name(), describeConsumer(last, logs)));
    return new RestorePoint(
        shards,
        Instant.ofEpochMilli(timeMillis),
        logs.stream().map(PlannedLog::log).toList(),
        List.copyOf(consumersByName.values()),
        logs.stream()
            .filter(PlannedLog::hasFutureChange)
            .map(planned -> planned.log().name())
            .sorted()
            .toList(),
        logs.stream()
            .map(PlannedLog::log)
            .filter(log -> snapshots.findSnapshotOutsideRange(log) != null)
            .map(SourceLog::name)
            .sorted()
            .toList());
  }

  /** A restore that ends before a gap loses the later records, so the caller must name its time. */
  private static void checkNoGap(List<ShardReader> shards, TimeRange range) throws IOException {
    List<String> missingKeys =
        ShardReader.queryAll(shards, view -> Optional.ofNullable(view.getCatalog().missingKey()))
            .stream()
            .flatMap(Optional::stream)
            .toList();
    if (!missingKeys.isEmpty()) {
      throw new BackupException(
          "An object or the run with it is missing: key=%s shardCount=%d. %s Nothing was changed."
              .formatted(
                  missingKeys.getFirst(),
                  missingKeys.size(),
                  range.isEmpty()
                      ? "No time can be restored without it."
                      : "To restore the history before it, pass --until %s or an earlier time."
                          .formatted(Instant.ofEpochMilli(range.watermarkMillis()))));
    }
  }

  private static void checkTime(TimeRange range, long timeMillis) {
    if (range.watermarkMillis() == 0) {
      throw new BackupException(
          "The backup has no watermark, because its first copy has not ended. Nothing was changed.");
    }
    if (timeMillis > range.watermarkMillis()) {
      throw new BackupException(
          "The backup is not complete through that time: time=%s watermark=%s. Nothing was changed."
              .formatted(
                  Instant.ofEpochMilli(timeMillis), Instant.ofEpochMilli(range.watermarkMillis())));
    }
    if (timeMillis < range.earliestMillis()) {
      throw new BackupException(
          "The timeline starts after that time: time=%s earliestTime=%s. Nothing was changed."
              .formatted(
                  Instant.ofEpochMilli(timeMillis), Instant.ofEpochMilli(range.earliestMillis())));
    }
  }

  /**
   * A consumer that existed at the time is in a shard's list before it or in the one after it. The
   * result is in the order of their appearance, and may have several registrations of one name.
   */
  private static Collection<StoredConsumer> listConsumers(
      List<ShardReader> shards, long timeMillis, String logPrefix) throws IOException {
    List<UploadSummary> uploads =
        ShardReader.queryAll(shards, view -> view.findUploadsAround(timeMillis)).stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingLong(UploadSummary::watermarkMillis))
            .toList();
    Map<Long, StoredConsumer> consumers = new LinkedHashMap<>();
    Set<String> unexpiredNames = new HashSet<>();
    for (UploadSummary upload : uploads) {
      for (StoredConsumer consumer : upload.consumers()) {
        // An expiry that only a later list shows may follow the time, and the backup has its
        // records.
        boolean mayExpireLater =
            consumer.isExpired()
                && upload.watermarkMillis() > timeMillis
                && unexpiredNames.contains(consumer.name());
        if (!mayExpireLater && LogSelection.isOverlapping(consumer.logPrefix(), logPrefix)) {
          consumers.put(consumer.id(), consumer);
          if (!consumer.isExpired()) {
            unexpiredNames.add(consumer.name());
          }
        }
      }
    }
    return consumers.values();
  }

  private ShardPlan planShard(ShardView view) throws IOException {
    var planner = new LogPlanner(view, timeMillis, consumers);
    List<PlannedLog> logs =
        ConcurrentRequests.mapAll(
            view.getShard().store(),
            planner.listLogNames().stream().filter(this::maySelectLog).toList(),
            LOG_CONCURRENCY,
            planner::planLog);
    List<SourceLog> sourceLogs = logs.stream().map(PlannedLog::log).toList();
    PartChecker.checkParts(view, sourceLogs);
    List<Optional<RestoredSnapshot>> snapshots =
        ConcurrentRequests.mapAll(
            view.getShard().store(),
            sourceLogs,
            LOG_CONCURRENCY,
            log -> Optional.ofNullable(planner.readSnapshot(log)));
    return new ShardPlan(logs, snapshots.stream().flatMap(Optional::stream).toList());
  }

  /** Plans each of {@code logs} again whose range does not contain its snapshot. */
  private List<PlannedLog> fitLogs(ShardView view, List<PlannedLog> logs, SnapshotIndex snapshots)
      throws IOException {
    if (logs.stream()
        .allMatch(planned -> snapshots.findSnapshotOutsideRange(planned.log()) == null)) {
      return logs;
    }
    var planner = new LogPlanner(view, timeMillis, consumers);
    List<PlannedLog> fittedLogs =
        ConcurrentRequests.mapAll(
            view.getShard().store(),
            logs,
            LOG_CONCURRENCY,
            planned -> {
              RestoredSnapshot snapshot = snapshots.findSnapshotOutsideRange(planned.log());
              if (snapshot == null) {
                return planned;
              }
              PlannedLog fitted = planner.planLog(planned.log().name(), snapshot);
              return snapshot.isOutsideRange(fitted.log()) ? planned : fitted;
            });
    PartChecker.checkParts(view, fittedLogs.stream().map(PlannedLog::log).toList());
    return fittedLogs;
  }

  private boolean maySelectLog(String name) {
    return name.startsWith(logPrefix)
        || (LogSelection.isSnapshotLog(name) && LogSelection.mayServePrefix(name, logPrefix));
  }

  private boolean isForeignSnapshotLog(String name, Set<String> digests) {
    Abbreviation abbreviation = SnapshotLogNames.parseAbbreviation(name);
    return !name.startsWith(logPrefix)
        && !LogSelection.getSubject(name).startsWith(logPrefix)
        && (abbreviation == null || !digests.contains(abbreviation.digest()));
  }

  private static SourceConsumer describeConsumer(StoredConsumer consumer, List<PlannedLog> logs) {
    Map<String, Long> cursors = new HashMap<>();
    for (PlannedLog planned : logs) {
      Long cursor = planned.cursorsByConsumerName().get(consumer.name());
      if (cursor != null) {
        cursors.put(planned.log().name(), cursor);
      }
    }
    // Release 0.4.0 stored no flags, so only its cursors show that a consumer held internal logs.
    boolean includesInternalLogs =
        consumer.includesInternalLogs()
            || (!consumer.isExpired()
                && consumer.logPrefix().isEmpty()
                && logs.stream()
                    .anyMatch(
                        planned -> planned.internalLogConsumerNames().contains(consumer.name())));
    return new SourceConsumer(
        consumer.name(),
        consumer.logPrefix(),
        consumer.principal(),
        consumer.isExpired(),
        includesInternalLogs,
        consumer.isExemptFromCap(),
        cursors);
  }
}
