package io.puffinwal.backup;

import static io.puffinwal.backup.ModelCluster.CLOCK_ERROR_MILLIS;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.backup.ModelLog.Cause;
import io.puffinwal.backup.ModelLog.Entry;
import io.puffinwal.client.LogRecord;
import io.puffinwal.restore.RestoreSource;
import io.puffinwal.restore.SourceConsumer;
import io.puffinwal.restore.SourceLog;
import io.puffinwal.restore.SourceRecord;
import java.io.IOException;
import java.util.Map;

/** Compares a restore point with the true history of a {@link ModelCluster}. */
final class RestoreOracle {
  private final ModelCluster cluster;
  private final RestorePoint point;
  private final long timeMillis;
  private final Map<String, SourceLog> logsByName;

  RestoreOracle(ModelCluster cluster, RestorePoint point) {
    this.cluster = cluster;
    this.point = point;
    timeMillis = point.getTime().toEpochMilli();
    logsByName = point.listLogs().stream().collect(toMap(SourceLog::name, log -> log));
  }

  void checkRestore() throws IOException {
    for (ModelLog log : cluster.logs) {
      checkCompleteness(log);
      SourceLog restored = logsByName.get(log.name);
      if (restored != null) {
        checkRecords(log, restored);
        checkSnapshot(log, restored);
        checkConsumer(log, restored);
      }
    }
  }

  private long getRestoredEnd(ModelLog log) {
    SourceLog restored = logsByName.get(log.name);
    return restored == null ? 0 : restored.endSequence();
  }

  private void checkCompleteness(ModelLog log) {
    if (log.creationMillis < timeMillis) {
      assertThat(logsByName)
          .as("log=%s existed at time=%d", log.name, timeMillis)
          .containsKey(log.name);
    }
    long expectedEnd =
        log.entries.stream()
            .filter(entry -> entry.record().timestampMillis() <= timeMillis)
            .filter(entry -> entry.commitMillis() < timeMillis + CLOCK_ERROR_MILLIS)
            .mapToLong(entry -> entry.record().sequence() + 1)
            .max()
            .orElse(0);
    assertThat(getRestoredEnd(log))
        .as("end of log=%s at time=%d", log.name, timeMillis)
        .isGreaterThanOrEqualTo(expectedEnd);
  }

  /**
   * A restored record of the next creation takes the preceding deletion along. That record was
   * accepted by the restored time plus the clock error, so the deletion must be too.
   */
  private boolean startsAtCreation(ModelLog log, SourceLog restored, long sequence) {
    return sequence < restored.endSequence()
        && log.creationSequences.contains(sequence)
        && sequence <= log.getTruncationPoint(timeMillis + CLOCK_ERROR_MILLIS);
  }

  private void checkRecords(ModelLog log, SourceLog restored) throws IOException {
    assertThat(
            startsAtCreation(log, restored, restored.truncationPoint())
                ? 0
                : restored.truncationPoint())
        .as("truncation point of log=%s at time=%d", log.name, timeMillis)
        .isLessThanOrEqualTo(log.getTruncationPoint(timeMillis));
    assertThat(log.findBoundary(restored.firstSequence())).isEqualTo(restored.firstSequence());
    assertThat(log.findBoundary(restored.endSequence())).isEqualTo(restored.endSequence());
    RestoreSource.RecordReader records = point.openRecords(restored, restored.firstSequence());
    for (long sequence = restored.firstSequence(); sequence < restored.endSequence(); sequence++) {
      Entry entry = log.getEntry(sequence);
      LogRecord expected = entry.record();
      SourceRecord actual = records.readRecord();
      assertThat(actual.payload()).isEqualTo(expected.payload());
      assertThat(actual.endsBatch()).isEqualTo(expected.endsBatch());
      assertThat(actual.timestampMillis())
          .isEqualTo(expected.timestampMillis())
          .isLessThanOrEqualTo(timeMillis);
      if (entry.commitMillis() < timeMillis) {
        assertThat(restored.lastEpoch()).isGreaterThanOrEqualTo(expected.epoch());
      }
      Cause cause = entry.cause();
      if (cause != null) {
        assertThat(getRestoredEnd(cause.log()))
            .as("cause of log=%s sequence=%d at time=%d", log.name, sequence, timeMillis)
            .isGreaterThanOrEqualTo(cause.endSequence());
      }
    }
  }

  private void checkSnapshot(ModelLog log, SourceLog restored) {
    if (log.snapshotLog != null && restored.truncationPoint() > 0) {
      if (point.listLogsWithUnusableSnapshots().contains(log.name)) {
        // Only a truncation before the backup's start can have removed every earlier snapshot.
        Entry first = log.snapshotLog.getEntry(log.snapshotLog.truncationAtBackupStart);
        assertThat(log.truncationAtBackupStart).isPositive();
        assertThat(first.record().timestampMillis())
            .as("first snapshot of log=%s", log.name)
            .isGreaterThan(timeMillis);
        return;
      }
      SourceLog snapshots = requireNonNull(logsByName.get(log.snapshotLog.name));
      assertThat(snapshots.endSequence()).isGreaterThan(snapshots.truncationPoint());
      Cause state = requireNonNull(log.snapshotLog.getEntry(snapshots.endSequence() - 1).cause());
      assertThat(state.endSequence())
          .as("snapshot of log=%s at time=%d", log.name, timeMillis)
          .isBetween(restored.truncationPoint(), restored.endSequence());
    }
  }

  private void checkConsumer(ModelLog log, SourceLog restored) {
    if (cluster.consumerRegistrationMillis > timeMillis
        || !log.name.startsWith("ledger/")
        || restored.isDeleted()) {
      return;
    }
    assertThat(point.listConsumers())
        .extracting(SourceConsumer::name)
        .filteredOn(name -> !(cluster.hasJobConsumers && name.startsWith("job-")))
        .containsExactly(ModelCluster.CONSUMER_NAME);
    // The backup lacks a record that was truncated before it started and has been released since.
    long maxFirstSequence =
        Math.max(
            Math.max(log.getApplicationCursor(timeMillis), log.truncationAtBackupStart),
            log.getTruncationPoint(cluster.consumerRegistrationMillis));
    long maxCursor =
        startsAtCreation(log, restored, restored.firstSequence())
            ? Math.max(maxFirstSequence, restored.firstSequence())
            : maxFirstSequence;
    for (SourceConsumer consumer : point.listConsumers()) {
      // A job has committed nothing, so it must receive every record that was not truncated.
      boolean isJob = !consumer.name().equals(ModelCluster.CONSUMER_NAME);
      assertThat(consumer.cursorsByLogName().get(log.name))
          .as("cursor of consumer=%s in log=%s at time=%d", consumer.name(), log.name, timeMillis)
          .isBetween(restored.firstSequence(), isJob ? restored.truncationPoint() : maxCursor);
    }
  }
}
