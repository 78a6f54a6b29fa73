package io.puffinwal.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.puffinwal.backup.ModelLog.Cause;
import io.puffinwal.backup.ModelLog.Entry;
import io.puffinwal.backup.upload.SourceCluster;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerDescription;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.ownership.internal.io.Chunk;
import io.puffinwal.ownership.internal.io.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster and its application: credits that follow debits, snapshots that precede truncations,
 * deletions, stalled writers, one consumer, and clocks that are wrong by up to their bound.
 */
final class ModelCluster implements SourceCluster {
  /** The logs use only the first slots, which keeps a run short. */
  static final int SHARD_COUNT = 3;

  static final long CLOCK_ERROR_MILLIS = 1600;
  static final String CONSUMER_NAME = "warehouse";
  private static final String SNAPSHOT_PREFIX = "_snapshots/group/";
  private static final long CLOCK_JUMP_MILLIS = 1_000_000_000;
  private static final int MAX_RAISE_MILLIS = 5000;
  private static final long JOB_INTERVAL_MILLIS = 500;
  private static final int CONCURRENT_JOB_COUNT = 6;
  private static final int SNAPSHOTTED_LOG_COUNT = 4;
  private static final List<String> LOG_NAMES =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(index -> "ledger/" + index)
          .filter(name -> EventConsumer.computeSlot(name) < SHARD_COUNT)
          .filter(name -> EventConsumer.computeSlot(SNAPSHOT_PREFIX + name) < SHARD_COUNT)
          .limit(SNAPSHOTTED_LOG_COUNT + 2)
          .toList();

  final List<ModelLog> logs = new ArrayList<>();
  long nowMillis = 1_000_000;
  long consumerRegistrationMillis = Long.MAX_VALUE;
  boolean isBackupRegistered;
  boolean hasFaults = true;

  /** Whether the writers of the logs that get deleted may have a clock that is days ahead. */
  boolean datesLogsInFuture;

  /** Whether the logs with snapshots may be dated seconds ahead, and rarely days. */
  boolean raisesTimestamps;

  /** Whether short jobs register overlapping consumers, whose cursors the backup never samples. */
  boolean hasJobConsumers;

  private final Random random;
  private final List<ModelLog> applicationLogs = new ArrayList<>();

  ModelCluster(Random random) {
    this.random = random;
    for (String name : LOG_NAMES) {
      var log = new ModelLog(name);
      logs.add(log);
      applicationLogs.add(log);
      if (applicationLogs.size() <= SNAPSHOTTED_LOG_COUNT) {
        log.snapshotLog = new ModelLog(SNAPSHOT_PREFIX + name);
        logs.add(log.snapshotLog);
      }
    }
  }

  ModelLog getLog(String name) {
    return logs.stream().filter(log -> log.name.equals(name)).findFirst().orElseThrow();
  }

  void registerBackup() {
    isBackupRegistered = true;
    logs.forEach(log -> log.truncationAtBackupStart = log.getTruncationPoint(nowMillis));
  }

  void advanceTime() {
    nowMillis += 1 + random.nextInt(60);
    for (ModelLog log : logs) {
      while (!log.pendingEntries.isEmpty()
          && log.pendingEntries.element().commitMillis() <= nowMillis) {
        Entry entry = log.pendingEntries.remove();
        log.entries.add(new Entry(entry.record(), entry.cause(), nowMillis));
      }
    }
  }

  void runApplication() {
    ModelLog log = applicationLogs.get(random.nextInt(applicationLogs.size()));
    int choice = random.nextInt(100);
    if (!log.isOpen() || choice < 5) {
      if (choice < 10) {
        openLog(log);
      }
    } else if (choice < 30) {
      if (raisesTimestamps && log.snapshotLog != null && random.nextInt(10) == 0) {
        long leadMillis =
            random.nextInt(20) == 0 ? CLOCK_JUMP_MILLIS : random.nextInt(MAX_RAISE_MILLIS);
        log.lastTimestampMillis = Math.max(log.lastTimestampMillis, nowMillis + leadMillis);
      }
      appendBatch(log, null, 1 + random.nextInt(3));
    } else if (choice < 55) {
      ModelLog debited = applicationLogs.get(random.nextInt(applicationLogs.size()));
      // A cause from the future would date its effect's log in the future too.
      boolean isFuture =
          debited.getEndSequence() > 0
              && debited.entries.getLast().record().timestampMillis()
                  > nowMillis + CLOCK_ERROR_MILLIS;
      appendBatch(log, isFuture ? null : new Cause(debited, debited.getEndSequence()), 1);
    } else if (choice < 80) {
      removeRecords(log, /* startsSnapshot= */ choice < 63);
    } else if (choice < 90) {
      runConsumer(log);
    } else {
      releaseRecords(logs.get(random.nextInt(logs.size())));
    }
  }

  @Override
  public CompletableFuture<List<ConsumerDescription>> listConsumers() {
    if (hasFaults && random.nextInt(20) == 0) {
      return failedFuture(new UnavailableException("Injected failure"));
    }
    List<ConsumerDescription> consumers = new ArrayList<>();
    if (hasConsumer()) {
      consumers.add(new ConsumerDescription(7, CONSUMER_NAME, "ledger/", "owner", false));
    }
    for (int index = 0; hasJobConsumers && index < CONCURRENT_JOB_COUNT; index++) {
      long id = nowMillis / JOB_INTERVAL_MILLIS - index;
      consumers.add(new ConsumerDescription(id, "job-" + id, "ledger/", "owner", false));
    }
    return completedFuture(consumers);
  }

  @Override
  public CompletableFuture<List<ConsumerCursor>> listLogCursors(String logName) {
    if (hasFaults && random.nextInt(2) == 0) {
      return failedFuture(new UnavailableException("Injected failure"));
    }
    ModelLog log = getLog(logName);
    return completedFuture(
        List.of(new ConsumerCursor(CONSUMER_NAME, logName, getResumeSequence(log), 0, 0)));
  }

  @Override
  public CompletableFuture<Long> readCommittedSequence(String logName) {
    return completedFuture(getLog(logName).backupCursor);
  }

  @Override
  public CompletableFuture<Long> readLatestMillis() {
    return completedFuture(nowMillis);
  }

  @Override
  public void commitPages(List<LogPage> pages) {
    for (LogPage page : pages) {
      ModelLog log = getLog(page.logName());
      log.backupCursor = Math.max(log.backupCursor, page.getEndSequence());
    }
  }

  private boolean hasConsumer() {
    return consumerRegistrationMillis <= nowMillis;
  }

  private long getResumeSequence(ModelLog log) {
    return Math.max(log.storedSequence, log.getApplicationCursor(nowMillis));
  }

  private void openLog(ModelLog log) {
    if (log.pendingEntries.isEmpty()) {
      log.epoch++;
      log.creationMillis = Math.min(log.creationMillis, nowMillis);
      log.clockOffsetMillis = (random.nextInt(3) - 1) * CLOCK_ERROR_MILLIS;
      if (datesLogsInFuture
          && log.name.startsWith("ledger/")
          && log.snapshotLog == null
          && random.nextInt(4) == 0) {
        log.clockOffsetMillis = CLOCK_JUMP_MILLIS;
      }
    }
  }

  private void appendBatch(ModelLog log, @Nullable Cause cause, int recordCount) {
    long minMillis =
        cause == null || cause.endSequence() == 0
            ? 0
            : cause.log().getEntry(cause.endSequence() - 1).record().timestampMillis();
    log.lastTimestampMillis =
        Math.max(log.lastTimestampMillis, Math.max(minMillis, nowMillis + log.clockOffsetMillis));
    long commitMillis = nowMillis + (random.nextInt(30) == 0 ? random.nextInt(8000) : 0);
    for (int index = 0; index < recordCount; index++) {
      byte[] payload = new byte[random.nextInt(100)];
      random.nextBytes(payload);
      if (log.name.startsWith(SNAPSHOT_PREFIX)) {
        payload = Chunk.encodeRecord(new Message(requireNonNull(cause).endSequence(), payload), 0);
      }
      long sequence = log.getEndSequence() + log.pendingEntries.size();
      var record =
          new LogRecord(sequence, log.epoch, payload, log.lastTimestampMillis, index, recordCount);
      log.pendingEntries.add(new Entry(record, cause, commitMillis));
    }
  }

  private void removeRecords(ModelLog log, boolean startsSnapshot) {
    ModelLog snapshots = log.snapshotLog;
    long endSequence = log.getEndSequence();
    if (snapshots == null) {
      if (log.pendingEntries.isEmpty()
          && (!isBackupRegistered || Math.max(log.backupCursor, log.storedSequence) == endSequence)
          && (!hasConsumer() || getResumeSequence(log) == endSequence)) {
        log.deletedEpoch = log.epoch;
        log.deletedSequence = endSequence;
        log.lastTimestampMillis = 0;
        log.creationSequences.add(endSequence);
        log.storedSequence = endSequence;
        log.truncationsByTime.put(nowMillis, endSequence);
      }
    } else if (startsSnapshot) {
      openLog(snapshots);
      appendBatch(snapshots, new Cause(log, endSequence), 1);
    } else if (snapshots.getEndSequence() > 0) {
      Entry last = snapshots.entries.getLast();
      log.truncationsByTime.put(nowMillis, requireNonNull(last.cause()).endSequence());
      snapshots.truncationsByTime.put(nowMillis, last.record().sequence());
    }
  }

  private void runConsumer(ModelLog log) {
    if (hasConsumer()) {
      long cursor = log.findBoundary(getResumeSequence(log) + random.nextInt(15));
      log.applicationCursorsByTime.put(nowMillis, cursor);
    } else if (random.nextInt(20) == 0) {
      consumerRegistrationMillis = nowMillis;
    }
  }

  /** R26: a consumer holds only what was truncated after its registration. */
  private void releaseRecords(ModelLog log) {
    long sequence = log.getTruncationPoint(nowMillis);
    if (isBackupRegistered) {
      sequence = Math.min(sequence, Math.max(log.backupCursor, log.truncationAtBackupStart));
    }
    if (hasConsumer() && applicationLogs.contains(log)) {
      long releasedSequence = log.getTruncationPoint(consumerRegistrationMillis);
      sequence =
          Math.min(sequence, Math.max(log.getApplicationCursor(nowMillis), releasedSequence));
    }
    log.storedSequence = Math.max(log.storedSequence, sequence);
  }
}
