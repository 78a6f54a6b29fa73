package io.puffinwal.ownership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.RecordPosition;
import io.puffinwal.ownership.internal.io.Chunk;
import io.puffinwal.ownership.internal.io.Message;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The format of a snapshot log. A snapshot is one message, whose tag is its end sequence. A
 * position record precedes it, unless its epoch is unknown or release 0.4.0 has saved it.
 *
 * <pre>
 * position record: a chunk with the tag 2^63-1 and the index 0
 * body:            endSequence:int64 epoch:int64 openTimeMillis:int64 zeros
 * </pre>
 *
 * <p>Release 0.4.0 loads the last complete message, which must therefore never be a position
 * record. Before a snapshot of one chunk, that record is in the same atomic batch. Before a longer
 * one, it is the first chunk of a message that is never completed.
 */
final class SnapshotLog {
  private static final long POSITION_TAG = Long.MAX_VALUE;
  private static final int POSITION_BYTES = 3 * Long.BYTES;

  /** A record, and its header. */
  record StoredChunk(LogRecord record, Chunk header) {
    static StoredChunk decodeRecord(LogRecord record) {
      return new StoredChunk(record, Chunk.decodeHeader(record.payload()));
    }

    long getFirstSequence() {
      return record.sequence() - header.index();
    }

    boolean isPositionRecord() {
      return header.tag() == POSITION_TAG;
    }
  }

  /** A complete snapshot. {@code startSequence} is that of its position record, if it has one. */
  record StoredSnapshot(long startSequence, StoredChunk lastChunk, RecordPosition position) {}

  private SnapshotLog() {}

  static byte[] encodePosition(RecordPosition position, boolean isInBatch) {
    ByteBuffer body = ByteBuffer.allocate(isInBatch ? POSITION_BYTES : Chunk.BODY_BYTES + 1);
    body.putLong(position.endSequence());
    body.putLong(position.epoch());
    body.putLong(position.openTimeMillis());
    return Chunk.encodeRecord(new Message(POSITION_TAG, body.array()), 0);
  }

  static CompletableFuture<StoredChunk> readChunk(LogReader reader, long sequence) {
    return reader
        .readRecords(sequence, sequence + 1, 1)
        .thenApply(records -> StoredChunk.decodeRecord(records.get(0)));
  }

  /** Searches backwards, and skips the messages of interrupted saves. */
  static CompletableFuture<Optional<StoredSnapshot>> findLatestSnapshot(
      LogReader reader, long startSequence, long endSequence) {
    if (endSequence <= startSequence) {
      return completedFuture(Optional.empty());
    }
    return readChunk(reader, endSequence - 1)
        .thenCompose(
            chunk -> {
              if (chunk.getFirstSequence() < startSequence) {
                throw new IllegalStateException(
                    "Snapshot log was truncated inside a snapshot: log=%s startSequence=%d"
                        .formatted(reader.getName(), startSequence));
              }
              return chunk.header().isLast()
                  ? readPosition(reader, startSequence, chunk).thenApply(Optional::of)
                  : findLatestSnapshot(reader, startSequence, chunk.getFirstSequence());
            });
  }

  private static CompletableFuture<StoredSnapshot> readPosition(
      LogReader reader, long startSequence, StoredChunk lastChunk) {
    long firstSequence = lastChunk.getFirstSequence();
    long endSequence = lastChunk.header().tag();
    var withoutPosition =
        new StoredSnapshot(firstSequence, lastChunk, RecordPosition.ofSequence(endSequence));
    if (firstSequence == startSequence) {
      return completedFuture(withoutPosition);
    }
    return readChunk(reader, firstSequence - 1)
        .thenApply(
            chunk -> {
              ByteBuffer body =
                  ByteBuffer.wrap(chunk.record().payload()).position(chunk.header().bodyOffset());
              // An interrupted save can leave a position record before the snapshot of another.
              return chunk.isPositionRecord() && body.getLong() == endSequence
                  ? new StoredSnapshot(
                      firstSequence - 1,
                      lastChunk,
                      new RecordPosition(
                          endSequence, body.getLong(), body.getLong(), LogRecord.UNKNOWN_HISTORY))
                  : withoutPosition;
            });
  }
}
