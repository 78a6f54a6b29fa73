package io.puffinwal.backup.format;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.puffinwal.client.LogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes one run, log by log in the order of their names. Not thread-safe. */
public final class RunWriter implements AutoCloseable {
  private static final int COMPRESSION_LEVEL = 1;

  /** A record's header, and its share of the frame. */
  private static final int MAX_RECORD_OVERHEAD_BYTES = 64;

  private final Shard shard;
  private final RunId id;
  private final int targetPartBytes;
  private final UUID attemptId = UUID.randomUUID();
  private final ZstdCompressCtx compressor = new ZstdCompressCtx();
  private final List<LogIndex> logs = new ArrayList<>();
  private final List<Block> blocks = new ArrayList<>();
  private final Encoder block = new Encoder();
  private final Encoder part = new Encoder();
  private int partCount;

  // The records in block.
  private @Nullable LogRecord firstRecord;
  private @Nullable LogRecord lastRecord;

  /**
   * Creates a writer that stores a part whenever it holds {@code targetPartBytes} of blocks.
   *
   * @param expectedBytes of all blocks, so that the buffer need not grow by copying
   */
  public RunWriter(Shard shard, RunId id, int targetPartBytes, long expectedBytes) {
    this.shard = shard;
    this.id = id;
    this.targetPartBytes = targetPartBytes;
    compressor.setLevel(COMPRESSION_LEVEL);
    part.reserveBytes(
        (int)
            Math.min(
                Zstd.compressBound(expectedBytes),
                (long) targetPartBytes + Block.MAX_DECODED_BYTES));
  }

  /** Returns about the size of {@code record} in a block that does not compress. */
  public static int estimateBytes(LogRecord record) {
    return record.payload().length + MAX_RECORD_OVERHEAD_BYTES;
  }

  /** Adds a record of the log that the next {@link #finishLog} names. */
  public void addRecord(StoredRecord stored) throws IOException {
    LogRecord record = stored.record();
    if (lastRecord != null
        && (record.sequence() != lastRecord.sequence() + 1
            || block.getSizeBytes() >= Block.TARGET_DECODED_BYTES)) {
      finishBlock();
    }
    firstRecord = firstRecord == null ? record : firstRecord;
    lastRecord = record;
    stored.encodeHeader(block).writeBytes(record.payload());
  }

  public void finishLog(String name, LogTail tail, List<LogVersion> versions) throws IOException {
    if (lastRecord != null) {
      finishBlock();
    }
    logs.add(new LogIndex(name, tail, List.copyOf(versions), List.copyOf(blocks)));
    blocks.clear();
  }

  /** Stores the run's own object, which makes the run visible. Returns false if it exists. */
  public boolean publishRun(String previousHash, List<UploadSummary> uploads) throws IOException {
    var manifest = new Manifest(shard, id, previousHash, uploads, logs, attemptId, partCount, 0);
    boolean hasConsumerFlags =
        uploads.stream()
            .flatMap(upload -> upload.consumers().stream())
            .anyMatch(StoredConsumer::hasFlags);
    return shard
        .store()
        .createObject(
            shard.getKey(id),
            Envelope.encodeObject(manifest.encodeContent(), part, hasConsumerFlags));
  }

  @Override
  public void close() {
    compressor.close();
  }

  private void finishBlock() throws IOException {
    if (part.getSizeBytes() >= targetPartBytes) {
      // Only a retry of this request can have created the key.
      shard.store().createObject(shard.getPartKey(id, attemptId, partCount++), part.toByteArray());
      part.clearBytes();
    }
    int decodedBytes = block.getSizeBytes();
    int maxBytes = (int) Zstd.compressBound(decodedBytes);
    ByteBuffer output = part.reserveBytes(maxBytes);
    int offset = output.position();
    int sizeBytes =
        compressor.compressByteArray(
            part.getArray(), offset, maxBytes, block.getArray(), 0, decodedBytes);
    output.position(offset + sizeBytes);
    blocks.add(
        new Block(
            requireNonNull(firstRecord).sequence(),
            requireNonNull(lastRecord).sequence() + 1,
            firstRecord.timestampMillis(),
            lastRecord.timestampMillis(),
            partCount,
            offset,
            sizeBytes,
            decodedBytes,
            Block.computeCrc(part.getArray(), offset, sizeBytes)));
    block.clearBytes();
    firstRecord = null;
    lastRecord = null;
  }
}
