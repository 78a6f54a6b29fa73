package io.puffinwal.restore;

import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeExpiredException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RecordIterator;
import io.puffinwal.protocol.metadatalog.Reservation;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compares one log of the cluster with its source, and then completes it. Not thread-safe. */
final class LogRestorer {
  /** R28: the cluster refuses a timestamp that is further ahead of its time. */
  private static final long MAX_TIMESTAMP_LEAD_MILLIS = 2000;

  private final PuffinClient client;
  private final RestoreSource source;
  private final SourceLog log;
  private final RestoreSettings settings;

  /** Null if the log is absent or deleted in the cluster. */
  private @Nullable LogRange existingRange;

  LogRestorer(PuffinClient client, RestoreSource source, SourceLog log, RestoreSettings settings) {
    this.client = client;
    this.source = source;
    this.log = log;
    this.settings = settings;
  }

  SourceLog getLog() {
    return log;
  }

  /** Fails unless the log is absent or a prefix of its source. Changes nothing. */
  void verifyTarget(ConsumerRestorer consumers) throws IOException {
    if (!settings.capsTimestamps()
        && log.lastTimestampMillis() > System.currentTimeMillis() + MAX_TIMESTAMP_LEAD_MILLIS) {
      throw new RestoreException(
          "log=%s has a record from the future: time=%s. Nothing was changed. Check this machine's clock, or pass --cap-timestamps to give such records the current time."
              .formatted(log.name(), Instant.ofEpochMilli(log.lastTimestampMillis())));
    }
    LogReader reader = client.openReader(log.name());
    LogRange range;
    try {
      range = reader.getRange().join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof LogNotFoundException) {
        return;
      }
      throw e;
    }
    long startSequence = range.startSequenceInclusive();
    if (startSequence < log.firstSequence()
        || startSequence > log.truncationPoint()
        || range.endSequenceExclusive() > log.endSequence()
        || !hasSourceRecords(reader, range)) {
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

  private boolean hasSourceRecords(LogReader reader, LogRange range) throws IOException {
    long startSequence = range.startSequenceInclusive();
    try (RecordIterator stored =
            reader.iterateRecords(startSequence, range.endSequenceExclusive());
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

  /**
   * Appends the missing records after {@link #verifyTarget}. If the log has yet to be truncated,
   * passes its open writer to {@code onUntruncated}.
   */
  void restoreRecords(Consumer<LogWriter> onUntruncated) throws IOException {
    if (isRestored()) {
      return;
    }
    LogWriter writer = client.openWriter(log.name()).join();
    long sequence =
        existingRange == null ? log.firstSequence() : existingRange.endSequenceExclusive();
    long settledEndSequence = writer.getSettledEndSequence();
    if (settledEndSequence != sequence) {
      // Only an open reveals the end of a deleted log, and that open creates it again.
      if (existingRange == null && settledEndSequence == writer.getStartSequence()) {
        writer.deleteLog().join();
      }
      throw new RestoreException(
          "log=%s continues at sequence=%d, but expectedSequence=%d. It was deleted earlier in this cluster, or an append was pending; in that case repeat the restore."
              .formatted(log.name(), settledEndSequence, sequence));
    }
    appendRecords(writer, sequence);
    if (log.isDeleted()) {
      writer.deleteLog().join();
    } else if (writer.getStartSequence() < log.truncationPoint()) {
      onUntruncated.accept(writer);
    } else {
      writer.close();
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

  private void waitForCluster(LogWriter writer, CompletableFuture<Void> future) {
    while (true) {
      long committedEndSequence = writer.getCommittedEndSequence();
      try {
        future.copy().orTimeout(settings.commitTimeout().toNanos(), TimeUnit.NANOSECONDS).join();
        return;
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof TimeoutException)) {
          throw e;
        }
      }
      if (writer.getCommittedEndSequence() == committedEndSequence) {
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
}
