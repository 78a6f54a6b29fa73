package io.puffinwal.restore;

import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeExpiredException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RecordIterator;
import io.puffinwal.protocol.metadatalog.Reservation;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Compares one log of the cluster with its source, and then completes it. Not thread-safe. */
final class LogRestorer {
  /** R28: the cluster refuses a timestamp that is further ahead of its time. */
  private static final long MAX_TIMESTAMP_LEAD_MILLIS = 2000;

  /** A wait of this length makes the restore truncate what it can, in case a limit is its cause. */
  private static final Duration STALL_CHECK_INTERVAL = Duration.ofMillis(200);

  private final PuffinClient client;
  private final RestoreSource source;
  private final SourceLog log;
  private final ConsumerRestorer consumers;
  private final RestoreSettings settings;

  /** Null if the log is absent or deleted in the cluster. */
  private @Nullable LogRange existingRange;

  LogRestorer(
      PuffinClient client,
      RestoreSource source,
      SourceLog log,
      ConsumerRestorer consumers,
      RestoreSettings settings) {
    this.client = client;
    this.source = source;
    this.log = log;
    this.consumers = consumers;
    this.settings = settings;
  }

  /**
   * Fails unless the log was never created, was deleted at its source's first sequence, or is a
   * prefix of its source. Changes nothing.
   *
   * @param clusterMillis the cluster's time, against which it checks the log's timestamps
   */
  void verifyTarget(long clusterMillis) throws IOException {
    if (!settings.capsTimestamps()
        && log.lastTimestampMillis() > clusterMillis + MAX_TIMESTAMP_LEAD_MILLIS) {
      throw new RestoreException(
          "log=%s has a record from the future: time=%s clusterTime=%s. Nothing was changed. Check the nodes' clocks, or pass --cap-timestamps to give such records the current time."
              .formatted(
                  log.name(),
                  Instant.ofEpochMilli(log.lastTimestampMillis()),
                  Instant.ofEpochMilli(clusterMillis)));
    }
    LogRange range;
    try {
      range = client.openReader(log.name()).getRange().join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof LogNotFoundException absence) {
        absence.getDeletedEndSequence().ifPresent(this::verifyDeletedEnd);
        return;
      }
      throw e;
    }
    long startSequence = range.startSequenceInclusive();
    if (startSequence < log.firstSequence()
        || startSequence > log.truncationPoint()
        || range.endSequenceExclusive() > log.endSequence()
        || !hasSourceRecords(startSequence, range.endSequenceExclusive())) {
      throw new RestoreException(
          "log=%s exists with other records than its source: sequences=[%d,%d) sourceSequences=[%d,%d). Nothing was changed. Restore into another cluster, or select other logs."
              .formatted(
                  log.name(),
                  startSequence,
                  range.endSequenceExclusive(),
                  log.truncationPoint(),
                  log.endSequence()));
    }
    consumers.verifyHeldRecords(log, startSequence);
    existingRange = range;
  }

  private void verifyDeletedEnd(long endSequence) {
    if (endSequence != log.firstSequence()) {
      throw new RestoreException(
          "log=%s was deleted earlier in this cluster, or did not exist at the time of an earlier restore, so it continues at sequence=%d, but sourceSequences=[%d,%d). Nothing was changed. Restore into another cluster, or select other logs."
              .formatted(log.name(), endSequence, log.firstSequence(), log.endSequence()));
    }
  }

  private boolean hasSourceRecords(long startSequence, long endSequence) throws IOException {
    try (RecordIterator stored =
            client.openReader(log.name()).iterateRecords(startSequence, endSequence);
        RestoreSource.RecordReader records = source.openRecords(log, startSequence)) {
      while (stored.hasNext()) {
        LogRecord actual = stored.next();
        SourceRecord expected = records.readRecord();
        boolean hasSourceTimestamp =
            settings.capsTimestamps()
                ? actual.timestampMillis() <= expected.timestampMillis()
                : actual.timestampMillis() == expected.timestampMillis();
        if (!hasSourceTimestamp
            || actual.endsBatch() != expected.endsBatch()
            || !Arrays.equals(actual.payload(), expected.payload())) {
          return false;
        }
      }
    }
    return true;
  }

  /** Completes the log and its cursors, after {@link #verifyTarget} and the consumers' opens. */
  void restoreLog() throws IOException {
    if (isRestored()) {
      consumers.commitCursors(log, log.endSequence());
      return;
    }
    // One open does everything, because another could consume an application's next token.
    try (LogWriter writer = client.openWriter(log.name()).join()) {
      verifySettledRecords(writer.getSettledEndSequence());
      appendRecords(writer, writer.getSettledEndSequence());
      if (log.isDeleted()) {
        writer.deleteLog().join();
      } else {
        truncateCommittedRecords(writer);
      }
    }
  }

  /** An open can commit appends that an interrupted restore had left pending. */
  private void verifySettledRecords(long settledEndSequence) throws IOException {
    long sequence =
        existingRange == null ? log.firstSequence() : existingRange.endSequenceExclusive();
    if (settledEndSequence != sequence
        && (settledEndSequence < sequence
            || settledEndSequence > log.endSequence()
            || !hasSourceRecords(sequence, settledEndSequence))) {
      throw new RestoreException(
          "Another writer has changed log=%s since the restore compared it: endSequence=%d expectedEndSequence=%d. Stop the applications, and restore into another cluster."
              .formatted(log.name(), settledEndSequence, sequence));
    }
  }

  /** Commits the cursors and then the truncation, each as far as the records are committed. */
  private void truncateCommittedRecords(LogWriter writer) {
    long committedEndSequence = writer.getCommittedEndSequence();
    consumers.commitCursors(log, committedEndSequence);
    long startSequence = Math.min(committedEndSequence, log.truncationPoint());
    if (startSequence > writer.getStartSequence()) {
      writer.truncateLog(startSequence).join();
    }
  }

  /** A restored log is not opened again, because an open can consume the next fencing token. */
  private boolean isRestored() {
    if (existingRange == null) {
      return log.isDeleted() && isReserved(log.lastEpoch());
    }
    return !log.isDeleted()
        && existingRange.startSequenceInclusive() == log.truncationPoint()
        && existingRange.endSequenceExclusive() == log.endSequence()
        && isReserved(client.describeLog(log.name()).join().segments().getLast().epoch());
  }

  /**
   * R13: returns true if the log has a reservation for the source's last epoch or a later one. Only
   * a reservation expires the log's {@code currentEpoch}.
   */
  private boolean isReserved(long currentEpoch) {
    long epoch = Math.max(currentEpoch, Reservation.encodeSourceEpoch(log.lastEpoch()) - 1);
    return client
        .resolveAppend(log.name(), epoch, log.endSequence())
        .handle(
            (_, failure) ->
                (failure instanceof CompletionException ? failure.getCause() : failure)
                    instanceof OutcomeExpiredException)
        .join();
  }

  private void appendRecords(LogWriter writer, long startSequence) throws IOException {
    try (RestoreSource.RecordReader records = source.openRecords(log, startSequence)) {
      List<byte[]> batch = new ArrayList<>();
      for (long sequence = startSequence; sequence < log.endSequence(); sequence++) {
        SourceRecord record = records.readRecord();
        batch.add(record.payload());
        if (record.endsBatch()) {
          while (!tryAppendBatch(writer, batch, record.timestampMillis())) {
            waitForCluster(writer, writer.waitForBatchCapacity(batch));
          }
          batch.clear();
        } else if (sequence + 1 == log.endSequence()
            || batch.size() == LogWriter.MAX_BATCH_RECORD_COUNT) {
          throw new RestoreException(
              "The source of log=%s has a batch without an end, which was not restored: startSequence=%d"
                  .formatted(log.name(), sequence + 1 - batch.size()));
        }
      }
    }
    waitForCluster(writer, writer.waitForCommit());
  }

  /** Throws the failure of a writer that has stopped. */
  private boolean tryAppendBatch(LogWriter writer, List<byte[]> batch, long timestampMillis) {
    try {
      var _ = importBatch(writer, batch, timestampMillis).getNow(0L);
      return true;
    } catch (BackpressureException e) {
      return false;
    }
  }

  /** Single records need no feature level. */
  private CompletableFuture<Long> importBatch(
      LogWriter writer, List<byte[]> batch, long timestampMillis) {
    try {
      return batch.size() == 1
          ? writer.importRecord(batch.getFirst(), timestampMillis)
          : writer.importBatch(batch, timestampMillis);
    } catch (IllegalArgumentException e) {
      if (!settings.capsTimestamps()) {
        throw e;
      }
      // R28: an append gets the cluster's time, from which this machine's clock may differ.
      return batch.size() == 1 ? writer.appendRecord(batch.getFirst()) : writer.appendBatch(batch);
    }
  }

  /** The source's truncated records did not count towards its limits, so a stall truncates them. */
  private void waitForCluster(LogWriter writer, CompletableFuture<Void> future) {
    long committedEndSequence = writer.getCommittedEndSequence();
    long progressNanos = System.nanoTime();
    while (!waitForCompletion(future, STALL_CHECK_INTERVAL)) {
      if (writer.getStartSequence()
          < Math.min(writer.getCommittedEndSequence(), log.truncationPoint())) {
        truncateCommittedRecords(writer);
      }
      if (writer.getCommittedEndSequence() > committedEndSequence) {
        committedEndSequence = writer.getCommittedEndSequence();
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > settings.commitTimeout().toNanos()) {
        throw new RestoreException(
            "log=%s committed no record within timeoutMillis=%d. %s Then repeat the restore."
                .formatted(
                    log.name(),
                    settings.commitTimeout().toMillis(),
                    writer
                        .getStorageFullCause()
                        .map(Throwable::getMessage)
                        .orElse("Check 'cluster health'.")));
      }
    }
  }

  /** Returns false after {@code timeout}, and throws the failure of {@code future}. */
  private static boolean waitForCompletion(CompletableFuture<Void> future, Duration timeout) {
    return future
        .thenApply(_ -> true)
        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }
}
