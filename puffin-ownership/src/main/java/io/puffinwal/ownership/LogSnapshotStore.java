package io.puffinwal.ownership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.ownership.internal.group.GroupLogNames;
import io.puffinwal.ownership.internal.io.Chunk;
import io.puffinwal.ownership.internal.io.Message;
import io.puffinwal.ownership.internal.io.MessageAssembler;
import io.puffinwal.ownership.internal.io.MessageWriter;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;

/**
 * Keeps each snapshot as one message, whose tag is its end sequence, in a log of its own.
 *
 * <p>A save opens that log, which fences every other save, and appends only if the last complete
 * message is older. The ends of the complete messages therefore increase. It truncates only below a
 * complete message, so an interrupted save leaves the previous snapshot intact. Thread-safe.
 */
final class LogSnapshotStore implements SnapshotStore {
  private static final int PAGE_BYTES = 4 << 20;

  /** The last record of a complete message. */
  private record LastChunk(LogRecord record, Chunk header) {
    long getFirstSequence() {
      return record.sequence() - header.index();
    }
  }

  private final PuffinClient client;
  private final String prefix;
  private final Executor executor;
  private final LongAdder pageCount = new LongAdder();

  /** {@code executor} copies the snapshots, which would delay the client's I/O threads. */
  LogSnapshotStore(PuffinClient client, String groupName, Executor executor) {
    this.client = client;
    this.executor = executor;
    prefix = "_snapshots/" + groupName + "/";
  }

  @Override
  public CompletableFuture<Void> saveSnapshot(String logName, Snapshot snapshot) {
    return client
        .openWriter(getSnapshotLog(logName))
        .thenCompose(
            writer ->
                appendUnlessSuperseded(writer, snapshot)
                    .thenCompose(writer::truncateLog)
                    .whenComplete((result, failure) -> writer.close()));
  }

  @Override
  public CompletableFuture<Optional<Snapshot>> loadSnapshot(String logName) {
    LogReader reader = client.openReader(getSnapshotLog(logName));
    return reader
        .getRange()
        .thenCompose(
            range ->
                findLastChunk(reader, range.startSequenceInclusive(), range.endSequenceExclusive()))
        .thenComposeAsync(
            last ->
                last.isEmpty()
                    ? completedFuture(Optional.<Snapshot>empty())
                    : readChunks(
                        reader, new MessageAssembler(), last.get().getFirstSequence(), last.get()),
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

  /** Returns the first sequence of the latest snapshot. */
  private CompletableFuture<Long> appendUnlessSuperseded(LogWriter writer, Snapshot snapshot) {
    try {
      // A restore to some time must not have a snapshot without the records that it covers.
      writer.raiseTimestamp(snapshot.timestampMillis());
    } catch (IllegalArgumentException e) {
      // A log with future timestamps still needs its snapshots, and its opens warn of those.
    }
    return findLastChunk(
            client.openReader(writer.getName()),
            writer.getStartSequence(),
            writer.getSettledEndSequence())
        .thenComposeAsync(
            last ->
                last.isPresent() && last.get().header().tag() >= snapshot.endSequence()
                    ? completedFuture(last.get().getFirstSequence())
                    : new MessageWriter(writer, executor)
                        .appendMessage(new Message(snapshot.endSequence(), snapshot.state())),
            executor);
  }

  /** Searches backwards, and skips the messages of interrupted saves. */
  private static CompletableFuture<Optional<LastChunk>> findLastChunk(
      LogReader reader, long startSequence, long endSequence) {
    if (endSequence <= startSequence) {
      return completedFuture(Optional.empty());
    }
    return reader
        .readRecords(endSequence - 1, endSequence, 1)
        .thenCompose(
            records -> {
              LogRecord record = records.get(0);
              LastChunk last = new LastChunk(record, Chunk.decodeHeader(record.payload()));
              if (last.getFirstSequence() < startSequence) {
                throw new IllegalStateException(
                    "Snapshot log was truncated inside a snapshot: log=%s startSequence=%d"
                        .formatted(reader.getName(), startSequence));
              }
              return last.header().isLast()
                  ? completedFuture(Optional.of(last))
                  : findLastChunk(reader, startSequence, last.getFirstSequence());
            });
  }

  private CompletableFuture<Optional<Snapshot>> readChunks(
      LogReader reader, MessageAssembler assembler, long nextSequence, LastChunk last) {
    if (nextSequence < last.record().sequence()) {
      return reader
          .readRecords(nextSequence, last.record().sequence(), PAGE_BYTES)
          .thenComposeAsync(
              (List<LogRecord> records) -> {
                pageCount.increment();
                records.forEach(record -> assembler.addRecord(record.payload()));
                return readChunks(reader, assembler, nextSequence + records.size(), last);
              },
              executor);
    }
    pageCount.increment();
    Message message = assembler.addRecord(last.record().payload());
    if (message == null) {
      throw new IllegalStateException("Snapshot lacks a record: log=" + reader.getName());
    }
    return completedFuture(Optional.of(new Snapshot(message.tag(), message.body())));
  }
}
