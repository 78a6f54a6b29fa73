package io.puffinwal.ownership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.ownership.SnapshotLog.StoredSnapshot;
import io.puffinwal.ownership.internal.group.GroupLogNames;
import io.puffinwal.ownership.internal.io.Message;
import io.puffinwal.ownership.internal.io.MessageAssembler;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;

/** Keeps the snapshots of each log in a {@link SnapshotLog} of its own. Thread-safe. */
final class LogSnapshotStore implements SnapshotStore {
  static final int PAGE_BYTES = 4 << 20;

  private final PuffinClient client;
  private final String prefix;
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
    prefix = "_snapshots/" + groupName + "/";
  }

  @Override
  public CompletableFuture<Void> saveSnapshot(String logName, Snapshot snapshot) {
    return trySaveSnapshot(logName, snapshot).thenAccept(isStored -> {});
  }

  /** Like {@link #saveSnapshot}. Returns a future with false if a later snapshot is stored. */
  CompletableFuture<Boolean> trySaveSnapshot(String logName, Snapshot snapshot) {
    String snapshotLog = getSnapshotLog(logName);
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
    LogReader reader = client.openReader(getSnapshotLog(logName));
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
                return loadSnapshot(logName);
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

  /** A name that would be too long is replaced by its digest. */
  private String getSnapshotLog(String logName) {
    return (prefix + logName).getBytes(UTF_8).length <= GroupLogNames.MAX_LOG_NAME_BYTES
        ? prefix + logName
        : prefix + UUID.nameUUIDFromBytes(logName.getBytes(UTF_8));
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
