package io.puffinwal.storage.journal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.VarIntBuffer;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.storage.DiskMark;
import io.puffinwal.storage.stream.DataStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Group commit. Everything added while one batch is being written forms the next, and a batch is
 * written only when the previous one is durable. Hence a valid header proves that all earlier
 * batches were complete, which is how recovery tells damage from a torn write.
 */
public final class JournalWriter {
  /**
   * A commit costs about 0.2 ms of CPU time whatever its size. So the next one starts no earlier
   * than this long, per write of the last, after it. Below one write per this interval nothing
   * waits, and above it the interval grows to its maximum. See journal/commit-interval.md.
   */
  private static final long INTERVAL_PER_WRITE_NANOS = 6_000;

  private static final long MAX_INTERVAL_NANOS = 1_000_000;

  /** A batch of this size does not wait. */
  private static final int FULL_BATCH_BYTES = 512 << 10;

  private static final long NO_BATCH = -1;

  private final EventLoop loop;
  private final DataStream stream;
  private final long salt;
  private final Runnable onDurable;
  private final ByteBuf entries = new VarIntBuffer();
  private final ByteBuf header = Unpooled.buffer(BatchHeader.SIZE_BYTES);
  private final Runnable writeTask = this::writeBatchOrDelay;
  private List<Runnable> batchCallbacks = new ArrayList<>();
  private DiskMark durableMark;
  private long incarnation;
  private long writeOffset;
  private long batchOffset = NO_BATCH;
  private long nextCommitNanos;
  private EventLoop.@Nullable Timer delayTimer;
  private int startCount;
  private int lastHeaderCrc;

  /** Also true until {@link #startWriting}. */
  private boolean isWriting = true;

  private boolean isLastBatchEmpty = true;
  private long committedWriteCount;
  private long writeCount;
  private long lastCommitStartNanos;

  /** {@code onDurable} runs whenever the durable mark has advanced. */
  public JournalWriter(
      EventLoop loop,
      DataStream stream,
      long salt,
      JournalScanner.Result scan,
      Runnable onDurable) {
    this.loop = loop;
    this.stream = stream;
    this.salt = salt;
    nextCommitNanos = loop.getNanoTime();
    durableMark = scan.mark();
    lastHeaderCrc = scan.lastHeaderCrc();
    this.onDurable = onDurable;
    incarnation = durableMark.incarnation();
    writeOffset = durableMark.offset();
  }

  /** Releases the first batch. Both manifests must have recorded {@code newStartCount}. */
  public void startWriting(long newIncarnation, int newStartCount) {
    incarnation = newIncarnation;
    startCount = newStartCount;
    isWriting = false;
    writeBatchOrDelay();
  }

  public DiskMark getDurableMark() {
    return durableMark;
  }

  public long getWriteOffset() {
    return writeOffset;
  }

  /** Returns the number of writes that {@link #finishWrites} has counted. */
  public long getWriteCount() {
    return writeCount;
  }

  /** Returns the time at which the write of the last durable batch was submitted. */
  public long getLastCommitStartNanos() {
    return lastCommitStartNanos;
  }

  /**
   * Opens a batch unless one is open, and returns its offset. Until the current event loop task
   * ends, data may be appended to the stream and entries to {@link #getEntries}.
   */
  public long openBatch() {
    if (batchOffset == NO_BATCH) {
      batchOffset = stream.getEndOffset();

      stream.appendZeros(BatchHeader.SIZE_BYTES);
      if (!isWriting) {
        loop.execute(writeTask);
      }
    }
    return batchOffset;
  }

  /** Returns the entries of the open batch. */
  public ByteBuf getEntries() {
    return entries;
  }

  /** Advances the write offset past everything in the open batch, and returns it. */
  public long finishWrites(int count) {
    writeCount += count;
    writeOffset = stream.getEndOffset() + entries.writerIndex();
    if (delayTimer != null && writeOffset - batchOffset >= FULL_BATCH_BYTES) {
      delayTimer.cancel();
      endDelay();
    }
    return writeOffset;
  }

  /** Runs {@code callback} once everything added so far is durable. */
  public void runWhenDurable(Runnable callback) {
    openBatch();
    batchCallbacks.add(callback);
  }

  /**
   * Follows the last batch with an empty one, so that recovery cannot mistake later damage to it
   * for a torn write. Called while the journal is idle.
   */
  public void confirmLastBatch() {
    if (!isLastBatchEmpty && !isWriting) {
      openBatch();
    }
  }

  private void writeBatchOrDelay() {
    if (isWriting || delayTimer != null || batchOffset == NO_BATCH) {
      return;
    }
    long nowNanos = loop.getNanoTime();
    long batchBytes = stream.getEndOffset() + entries.writerIndex() - batchOffset;
    if (nextCommitNanos - nowNanos > 0 && batchBytes < FULL_BATCH_BYTES) {
      delayTimer = loop.schedule(nextCommitNanos - nowNanos, this::endDelay);
    } else {
      long intervalNanos = (writeCount - committedWriteCount) * INTERVAL_PER_WRITE_NANOS;
      // Unread frames cannot fill a batch, so the time that they take is predicted.
      long fillNanos =
          (long) ((double) (nowNanos - lastCommitStartNanos) * FULL_BATCH_BYTES / batchBytes);
      nextCommitNanos =
          nowNanos + Math.clamp(Math.min(intervalNanos, fillNanos), 0, MAX_INTERVAL_NANOS);
      committedWriteCount = writeCount;
      loop.deferSocketReads(nextCommitNanos);
      writeBatch(nowNanos);
    }
  }

  private void endDelay() {
    delayTimer = null;
    // The frames that other threads have queued join the batch.
    loop.execute(writeTask);
  }

  private void writeBatch(long startNanos) {
    DiskMark mark = new DiskMark(incarnation, writeOffset);
    long dataOffset = batchOffset + BatchHeader.SIZE_BYTES;
    int dataBytes = Math.toIntExact(stream.getEndOffset() - dataOffset);
    int dataCrc = stream.takeAppendedCrc();
    int entryBytes = entries.writerIndex();
    stream.appendBytes(entries, 0, entryBytes);
    lastHeaderCrc =
        new BatchHeader(
                batchOffset,
                mark,
                dataBytes,
                dataCrc,
                entryBytes,
                stream.takeAppendedCrc(),
                startCount,
                lastHeaderCrc)
            .encode(salt, header.clear());
    stream.setBytes(batchOffset, header);
    entries.clear();
    List<Runnable> callbacks = batchCallbacks;
    batchCallbacks = new ArrayList<>();
    batchOffset = NO_BATCH;
    isWriting = true;
    isLastBatchEmpty = entryBytes == 0;

    stream.flush(() -> finishBatch(mark, startNanos, callbacks));
  }

  private void finishBatch(DiskMark mark, long startNanos, List<Runnable> callbacks) {
    lastCommitStartNanos = startNanos;
    isWriting = false;
    boolean hasAdvanced = !mark.equals(durableMark);
    durableMark = mark;
    // The disk works on the next batch while the responses for this one are sent.
    writeBatchOrDelay();
    callbacks.forEach(Runnable::run);
    if (hasAdvanced) {
      onDurable.run();
    }
  }
}
