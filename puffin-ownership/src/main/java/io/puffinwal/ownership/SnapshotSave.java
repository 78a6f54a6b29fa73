package io.puffinwal.ownership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.QuotaExceededException;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.StorageFullException;
import io.puffinwal.ownership.SnapshotLog.StoredChunk;
import io.puffinwal.ownership.SnapshotLog.StoredSnapshot;
import io.puffinwal.ownership.internal.io.Chunk;
import io.puffinwal.ownership.internal.io.Message;
import io.puffinwal.ownership.internal.io.MessageWriter;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;

/**
 * One save to a {@link SnapshotLog}, by a writer whose open has fenced every other save.
 *
 * <p>It appends unless the last complete snapshot has a greater end, so those ends never decrease.
 * It never truncates that snapshot before its own is complete, so an interruption loses nothing.
 * The records of an interrupted save therefore stay until a later one completes. A save continues
 * them if they equal its own first records, so that it needs no space for a second attempt.
 */
final class SnapshotSave {
  static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** A save that lacks space must not keep the member's other logs from their snapshots. */
  private static final int MAX_REFUSED_CHECK_COUNT = 3;

  private final LogWriter writer;
  private final LogReader reader;
  private final Snapshot snapshot;
  private final Executor executor;
  private final Executor checkExecutor;
  private final Message message;
  private final int positionRecordCount;
  private final int chunkCount;
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();

  /** {@code checkExecutor} runs each task after {@link #CHECK_INTERVAL}. */
  SnapshotSave(
      LogWriter writer,
      LogReader reader,
      Snapshot snapshot,
      Executor executor,
      Executor checkExecutor) {
    this.writer = writer;
    this.reader = reader;
    this.snapshot = snapshot;
    this.executor = executor;
    this.checkExecutor = checkExecutor;
    message = new Message(snapshot.endSequence(), snapshot.state());
    positionRecordCount = snapshot.epoch() == 0 ? 0 : 1;
    chunkCount = Chunk.countChunks(snapshot.state().length);
  }

  /** Returns a future with false if a later snapshot is stored. It closes the writer. */
  CompletableFuture<Boolean> start() {
    var unused =
        SnapshotLog.findLatestSnapshot(
                reader, writer.getStartSequence(), writer.getSettledEndSequence())
            .thenComposeAsync(this::saveUnlessSuperseded, executor)
            .whenComplete(
                (isStored, failure) -> {
                  if (failure == null) {
                    result.complete(isStored);
                  } else {
                    result.completeExceptionally(TaskScope.unwrapFailure(failure));
                  }
                });
    scheduleCheck(writer, result, checkExecutor, 0, 0);
    return result.whenComplete((isStored, failure) -> writer.close());
  }

  /** It is static, so that a pending check does not keep a saved snapshot in memory. */
  private static void scheduleCheck(
      LogWriter writer,
      CompletableFuture<Boolean> result,
      Executor checkExecutor,
      int checkCount,
      int refusedCheckCount) {
    long committedEndSequence = writer.getCommittedEndSequence();
    checkExecutor.execute(
        () -> {
          Optional<StorageFullException> refusal =
              writer
                  .getStorageFullCause()
                  .filter(
                      cause ->
                          !(cause instanceof QuotaExceededException quota && quota.isRateLimit()))
                  .filter(cause -> writer.getCommittedEndSequence() == committedEndSequence);
          if (refusal.isPresent() && refusedCheckCount + 1 >= MAX_REFUSED_CHECK_COUNT) {
            result.completeExceptionally(refusal.get());
          } else if (checkCount >= StoreCaller.TIMEOUT.dividedBy(CHECK_INTERVAL)) {
            result.completeExceptionally(
                new TimeoutException(
                    "Saving a snapshot timed out: log=%s timeout=%s"
                        .formatted(writer.getName(), StoreCaller.TIMEOUT)));
          } else if (!result.isDone()) {
            scheduleCheck(
                writer,
                result,
                checkExecutor,
                checkCount + 1,
                refusal.isPresent() ? refusedCheckCount + 1 : 0);
          }
        });
  }

  private CompletableFuture<Boolean> saveUnlessSuperseded(Optional<StoredSnapshot> latest) {
    if (latest.isPresent()) {
      StoredSnapshot stored = latest.get();
      boolean isEqual = snapshot.epoch() != 0 && stored.position().equals(snapshot.getPosition());
      if (isEqual || stored.position().endSequence() > snapshot.endSequence()) {
        return writer.truncateLog(stored.startSequence()).thenApply(truncated -> isEqual);
      }
    }
    long partialStartSequence =
        latest
            .map(stored -> stored.lastChunk().record().sequence() + 1)
            .orElse(writer.getStartSequence());
    return findStartSequence(partialStartSequence)
        .thenCompose(
            startSequence ->
                truncateLog(latest.map(StoredSnapshot::startSequence).orElse(startSequence))
                    .thenComposeAsync(truncated -> appendRecords(startSequence), executor)
                    .thenCompose(appended -> truncateLog(startSequence)))
        .thenApply(truncated -> true);
  }

  private CompletableFuture<?> truncateLog(long startSequence) {
    return startSequence > writer.getStartSequence()
        ? writer.truncateLog(startSequence)
        : completedFuture(true);
  }

  /** Returns the start of the interrupted save that this one continues, or else the log's end. */
  private CompletableFuture<Long> findStartSequence(long partialStartSequence) {
    long endSequence = writer.getSettledEndSequence();
    if (partialStartSequence == endSequence || chunkCount == 1) {
      return completedFuture(endSequence);
    }
    return SnapshotLog.readChunk(reader, endSequence - 1)
        .thenCompose(
            (StoredChunk last) -> {
              long startSequence =
                  last.getFirstSequence() - (last.isPositionRecord() ? 0 : positionRecordCount);
              return startSequence < partialStartSequence || last.header().index() >= chunkCount
                  ? completedFuture(endSequence)
                  : compareRecords(startSequence, startSequence)
                      .thenApply(areEqual -> areEqual ? startSequence : endSequence);
            });
  }

  private CompletableFuture<Boolean> compareRecords(long startSequence, long nextSequence) {
    long endSequence = writer.getSettledEndSequence();
    if (nextSequence == endSequence) {
      return completedFuture(true);
    }
    return reader
        .readRecords(nextSequence, endSequence, LogSnapshotStore.PAGE_BYTES)
        .thenComposeAsync(
            (List<LogRecord> records) -> {
              for (LogRecord record : records) {
                int index = (int) (record.sequence() - startSequence);
                if (!Arrays.equals(record.payload(), encodeRecord(index))) {
                  return completedFuture(false);
                }
              }
              return compareRecords(startSequence, nextSequence + records.size());
            },
            executor);
  }

  private byte[] encodeRecord(int index) {
    return index < positionRecordCount
        ? SnapshotLog.encodePosition(snapshot.getPosition(), /* isInBatch= */ chunkCount == 1)
        : Chunk.encodeRecord(message, index - positionRecordCount);
  }

  private CompletableFuture<Long> appendRecords(long startSequence) {
    try {
      // A restore to some time must not have a snapshot without the records that it covers.
      writer.raiseTimestamp(snapshot.timestampMillis());
    } catch (IllegalArgumentException e) {
      // A log with future timestamps still needs its snapshots, and its opens warn of those.
    }
    if (chunkCount == 1 && positionRecordCount == 1) {
      return appendBatch(List.of(encodeRecord(0), encodeRecord(1)));
    }
    int storedCount = (int) (writer.getSettledEndSequence() - startSequence);
    return new MessageWriter(writer, executor)
        .appendRecords(storedCount, positionRecordCount + chunkCount, this::encodeRecord);
  }

  private CompletableFuture<Long> appendBatch(List<byte[]> records) {
    try {
      return writer.appendBatch(records);
    } catch (BackpressureException e) {
      return writer
          .waitForBatchCapacity(records)
          .thenComposeAsync(available -> appendBatch(records), executor);
    } catch (RequestRefusedException e) {
      // Feature level 5 has no batches, so the snapshot is saved without its position.
      return new MessageWriter(writer, executor).appendMessage(message);
    }
  }
}
