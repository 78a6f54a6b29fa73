package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.Wire;
import java.util.Arrays;

/**
 * Live appends or commit positions for several segments of one partition. An entry abbreviates an
 * {@link Append} of the segment's creating epoch or, if it has no records, a {@link Commit}.
 *
 * <pre>
 * batch = partition:varint  entry*
 * entry = idHash:u32  streamId:u64  confirmedTombstoneGeneration:u64  firstIndex:u64  uncommittedCount:u32
 *         recordCount:u32  record*
 * </pre>
 *
 * <p>An entry names its segment by the request id ({@code streamId}) of an earlier {@link Append}
 * on the same connection, which has bound the stream to the replica. The node answers the accepted
 * appends with one {@link AppendBatchResponse}, and each other append with an {@link
 * AppendResponse} on its stream: GAP if the stream is not bound.
 *
 * <p>A view of the frame, valid only while that is handled. Not thread-safe.
 */
public final class AppendBatch implements Message {
  /** Bounds the work for one frame, and the state that a receiver prefetches. */
  public static final int MAX_ENTRY_COUNT = 64;

  private static final int STREAM_ID = 4;
  private static final int CONFIRMED_TOMBSTONE_GENERATION = 12;
  private static final int FIRST_INDEX = 20;
  private static final int UNCOMMITTED_COUNT = 28;
  private static final int RECORD_COUNT = 32;
  private static final int ENTRY_HEADER_BYTES = 36;

  private final int partition;
  private final ByteBuf entries;

  /** The start of each entry, and the end of the last. */
  private final int[] offsets;

  private AppendBatch(int partition, ByteBuf entries, int[] offsets) {
    this.partition = partition;
    this.entries = entries;
    this.offsets = offsets;
  }

  /** Starts a frame for entries; {@link Frames#finishFrame} ends it. */
  public static void startFrame(ByteBuf out, long requestId, int partition) {
    Frames.startFrame(out, requestId, MessageType.APPEND_BATCH);
    Wire.writeVarLong(out, partition);
  }

  /** Writes an entry up to its records, which the caller writes next. */
  public static void writeEntryHeader(
      ByteBuf out,
      int idHash,
      long streamId,
      long confirmedTombstoneGeneration,
      long commitEnd,
      long firstIndex,
      int recordCount) {
    out.writeInt(idHash)
        .writeLong(streamId)
        .writeLong(confirmedTombstoneGeneration)
        .writeLong(firstIndex)
        .writeInt(Math.toIntExact(firstIndex - commitEnd))
        .writeInt(recordCount);
  }

  static AppendBatch decode(ByteBuf in) {
    int partition = Wire.readVarInt(in);
    // A slice would allocate a view for each checksum, and add an indirection to each field.
    ByteBuf entries = Unpooled.wrappedBuffer(in.nioBuffer());
    in.skipBytes(in.readableBytes());
    int[] offsets = new int[MAX_ENTRY_COUNT + 1];
    int entryCount = 0;
    while (entries.isReadable()) {
      if (entryCount == MAX_ENTRY_COUNT) {
        throw new MalformedDataException("Batch has too many entries: limit=" + MAX_ENTRY_COUNT);
      }
      skipEntry(entries);
      offsets[++entryCount] = entries.readerIndex();
    }
    return new AppendBatch(partition, entries, Arrays.copyOf(offsets, entryCount + 1));
  }

  private static void skipEntry(ByteBuf entries) {
    int offset = entries.readerIndex();
    long confirmedTombstoneGeneration = entries.getLong(offset + CONFIRMED_TOMBSTONE_GENERATION);
    long firstIndex = entries.getLong(offset + FIRST_INDEX);
    int uncommittedCount = entries.getInt(offset + UNCOMMITTED_COUNT);
    int recordCount = entries.getInt(offset + RECORD_COUNT);
    if ((entries.getLong(offset + STREAM_ID)
                | confirmedTombstoneGeneration
                | uncommittedCount
                | recordCount)
            < 0
        || firstIndex < uncommittedCount) {
      throw new MalformedDataException("Batch entry has a negative field: offset=" + offset);
    }
    RecordBatch.skipRecords(entries.skipBytes(ENTRY_HEADER_BYTES), firstIndex, recordCount);
  }

  @Override
  public MessageType getType() {
    return MessageType.APPEND_BATCH;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, partition);
    out.writeBytes(entries, 0, entries.capacity());
  }

  public int getPartition() {
    return partition;
  }

  public int getEntryCount() {
    return offsets.length - 1;
  }

  /** Returns the {@link QuorumLogId#hashCode} of the entry's segment. */
  public int getIdHash(int entryIndex) {
    return entries.getInt(offsets[entryIndex]);
  }

  public long getStreamId(int entryIndex) {
    return entries.getLong(offsets[entryIndex] + STREAM_ID);
  }

  /** Returns true for an append, and false for a commit position. */
  public boolean hasRecords(int entryIndex) {
    return offsets[entryIndex + 1] > offsets[entryIndex] + ENTRY_HEADER_BYTES;
  }

  /**
   * Returns the request that the entry stands for if its stream is bound to {@code id}. The records
   * are valid until the next call.
   */
  public QuorumLogRequest expandEntry(int entryIndex, QuorumLogId id) {
    int offset = offsets[entryIndex];
    long firstIndex = entries.getLong(offset + FIRST_INDEX);
    long commitEnd = firstIndex - entries.getInt(offset + UNCOMMITTED_COUNT);
    Position commit = commitEnd == 0 ? Position.ZERO : new Position(id.epoch(), commitEnd);
    if (!hasRecords(entryIndex)) {
      return new Commit(id, commit);
    }
    entries.setIndex(offset + ENTRY_HEADER_BYTES, offsets[entryIndex + 1]);
    RecordBatch records =
        new RecordBatch(firstIndex, entries.getInt(offset + RECORD_COUNT), entries);
    return new Append(
        id, id.epoch(), commit, entries.getLong(offset + CONFIRMED_TOMBSTONE_GENERATION), records);
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder("AppendBatch[partition=").append(partition);
    for (int index = 0; index < getEntryCount(); index++) {
      text.append(
          " #%d:%d+%d"
              .formatted(
                  getStreamId(index),
                  entries.getLong(offsets[index] + FIRST_INDEX),
                  entries.getInt(offsets[index] + RECORD_COUNT)));
    }
    return text.append(']').toString();
  }
}
