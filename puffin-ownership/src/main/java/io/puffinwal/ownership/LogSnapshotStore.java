package io.puffinwal.ownership;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.ownership.SnapshotLog.StoredSnapshot;
import io.puffinwal.ownership.internal.group.SnapshotLogNames;
import io.puffinwal.ownership.internal.io.Message;
import io.puffinwal.ownership.internal.io.MessageAssembler;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Keeps the snapshots of each log in a {@link SnapshotLog} of its own. Thread-safe. */
final class LogSnapshotStore implements SnapshotStore {
  static final int PAGE_BYTES = 4 << 20;

  /** This level excludes the members that read only the legacy name of a snapshot log. */
  private static final int ABBREVIATION_FEATURE_LEVEL = 7;

  private final PuffinClient client;
  private final SnapshotLogNames names;
  private final Executor executor;
  private final Executor checkExecutor;
  private final LongAdder pageCount = new LongAdder();

  /**
   * @param executor copies the snapshots, which would delay the client's I/O threads
   * @param checkExecutor runs each task after {@link SnapshotSave#CHECK_INTERVAL}
   */
  LogSnapshotStore(
      PuffinClient client, String groupName, Executor executor, Executor checkExecutor) {
    this.client = client;
    this.executor = executor;
    this.checkExecutor = checkExecutor;
    names = new SnapshotLogNames(groupName);
  }

  @Override
  public CompletableFuture<Void> saveSnapshot(String logName, Snapshot snapshot) {
    return trySaveSnapshot(logName, snapshot).thenAccept(isStored -> {});
  }

  /** Like {@link #saveSnapshot}. Returns a future with false if a later snapshot is stored. */
  CompletableFuture<Boolean> trySaveSnapshot(String logName, Snapshot snapshot) {
    if (names.hasValidFullName(logName)) {
      return saveToLog(names.getSnapshotLog(logName), snapshot);
    }
    String legacyLog = names.getLegacySnapshotLog(logName);
    return client
        .readFeatureLevel()
        .thenCompose(
            featureLevel ->
                featureLevel < ABBREVIATION_FEATURE_LEVEL
                    ? saveToLog(legacyLog, snapshot)
                    : saveAndMigrate(legacyLog, names.getSnapshotLog(logName), snapshot));
  }

  /** Saves to {@code snapshotLog}, and then removes any records of {@code legacyLog}. */
  private CompletableFuture<Boolean> saveAndMigrate(
      String legacyLog, String snapshotLog, Snapshot snapshot) {
    return hasRecords(legacyLog)
        .thenCompose(
            hasRecords ->
                hasRecords
                    ? client
                        .openWriter(legacyLog)
                        .thenCompose(writer -> replaceLegacySnapshot(writer, snapshotLog, snapshot))
                    : saveToLog(snapshotLog, snapshot));
  }

  /**
   * The open of {@code legacyWriter} has fenced every save that has not yet seen the feature level.
   * The log is truncated, because a deletion would wait for its consumers.
   */
  private CompletableFuture<Boolean> replaceLegacySnapshot(
      LogWriter legacyWriter, String snapshotLog, Snapshot snapshot) {
    long endSequence = legacyWriter.getSettledEndSequence();
    return SnapshotLog.findLatestSnapshot(
            client.openReader(legacyWriter.getName()), legacyWriter.getStartSequence(), endSequence)
        .thenCompose(
            legacy ->
                legacy.isPresent() && legacy.get().position().endSequence() > snapshot.endSequence()
                    ? completedFuture(false)
                    : saveToLog(snapshotLog, snapshot)
                        .thenCompose(
                            isStored ->
                                legacyWriter
                                    .truncateLog(endSequence)
                                    .thenApply(truncated -> isStored)))
        .whenComplete((isStored, failure) -> legacyWriter.close());
  }

  private CompletableFuture<Boolean> hasRecords(String snapshotLog) {
    return client
        .openReader(snapshotLog)
        .getRange()
        .thenApply(range -> range.startSequenceInclusive() < range.endSequenceExclusive())
        .exceptionallyCompose(
            failure ->
                TaskScope.unwrapFailure(failure) instanceof LogNotFoundException
                    ? completedFuture(false)
                    : failedFuture(failure));
  }

  private CompletableFuture<Boolean> saveToLog(String snapshotLog, Snapshot snapshot) {
    return client
        .openWriter(snapshotLog)
        .thenCompose(
            writer ->
                new SnapshotSave(
                        writer, client.openReader(snapshotLog), snapshot, executor, checkExecutor)
                    .start());
  }

  @Override
  public CompletableFuture<Optional<Snapshot>> loadSnapshot(String logName) {
    if (names.hasValidFullName(logName)) {
      return loadFromLog(names.getSnapshotLog(logName));
    }
    // A migration truncates the legacy log last, so this order cannot miss both snapshots.
    return loadFromLog(names.getLegacySnapshotLog(logName))
        .thenCompose(
            legacy ->
                loadFromLog(names.getSnapshotLog(logName))
                    .thenApply(
                        current ->
                            Stream.concat(current.stream(), legacy.stream())
                                .max(comparingLong(Snapshot::endSequence))));
  }

  private CompletableFuture<Optional<Snapshot>> loadFromLog(String snapshotLog) {
    LogReader reader = client.openReader(snapshotLog);
    return reader
        .getRange()
        .thenCompose(
            range ->
                SnapshotLog.findLatestSnapshot(
                    reader, range.startSequenceInclusive(), range.endSequenceExclusive()))
        .thenComposeAsync(
            stored ->
                stored.isEmpty()
                    ? completedFuture(Optional.<Snapshot>empty())
                    : readChunks(
                        reader,
                        new MessageAssembler(),
                        stored.get().lastChunk().getFirstSequence(),
                        stored.get()),
            executor)
        .exceptionallyCompose(
            failure -> {
              Throwable cause = TaskScope.unwrapFailure(failure);
              if (cause instanceof TruncatedException) {
                // A later snapshot has replaced the one that was being read.
                return loadFromLog(snapshotLog);
              }
              return cause instanceof LogNotFoundException
                  ? completedFuture(Optional.empty())
                  : failedFuture(cause);
            });
  }

  /** Returns the number of pages that loads have read. */
  long getPageCount() {
    return pageCount.sum();
  }

  private CompletableFuture<Optional<Snapshot>> readChunks(
      LogReader reader, MessageAssembler assembler, long nextSequence, StoredSnapshot stored) {
    LogRecord last = stored.lastChunk().record();
    if (nextSequence < last.sequence()) {
      return reader
          .readRecords(nextSequence, last.sequence(), PAGE_BYTES)
          .thenComposeAsync(
              (List<LogRecord> records) -> {
                pageCount.increment();
                records.forEach(record -> assembler.addRecord(record.payload()));
                return readChunks(reader, assembler, nextSequence + records.size(), stored);
              },
              executor);
    }
    pageCount.increment();
    Message message = assembler.addRecord(last.payload());
    if (message == null) {
      throw new IllegalStateException("Snapshot lacks a record: log=" + reader.getName());
    }
    return completedFuture(Optional.of(new Snapshot(stored.position(), message.body(), 0)));
  }
}
