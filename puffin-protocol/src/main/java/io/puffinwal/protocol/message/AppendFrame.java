package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.RecordTrailer;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Live appends and truncations for the segments of one stream, which is one writer's sequence of
 * frames for one partition. The same bytes go to every voter. Answered by {@link FrameAck}.
 *
 * <pre>
 * frame = recordBytes:u32  partition:u32  streamId:u64  sequence:u64  committedStart:u64
 *         committedEnd:u64  confirmedTombstoneGeneration:u64  record*  entry*
 * entry = slot:u32  recordCount:u32  recordBytes:u32  uncommittedCount:u32  firstIndex:u64
 * </pre>
 *
 * <p>An entry abbreviates an {@link Append} of the creating epoch of the segment that {@link
 * BindSlots} has bound to its slot. An entry without records is a truncation (R14), whose
 * firstIndex is the truncation index and may be negative. The commit watermark states that every
 * entry of the frames [committedStart, committedEnd) is committed. A frame without entries carries
 * only the watermark, and is not acknowledged.
 *
 * <p>The frame's checksum omits the records, so a receiver must check {@link #areRecordsIntact}
 * before it uses them. A view of the frame, valid only while that is handled. Not thread-safe.
 */
public final class AppendFrame implements Message {
  /** Bounds the work for one frame. */
  public static final int MAX_ENTRY_COUNT = 4096;

  public static final int ENTRY_BYTES = 24;

  private static final int PARTITION = 4;
  private static final int STREAM_ID = 8;
  private static final int SEQUENCE = 16;
  private static final int COMMITTED_START = 24;
  private static final int COMMITTED_END = 32;
  private static final int CONFIRMED_TOMBSTONE_GENERATION = 40;
  private static final int RECORDS = 48;

  /** The request id, which is 0, and the type. */
  private static final int PREFIX_BYTES = 2;

  /** The bytes of an encoded frame before its first record. */
  public static final int HEADER_BYTES = Frames.HEADER_BYTES + PREFIX_BYTES + RECORDS;

  /**
   * The fields that a writer chooses for a frame.
   *
   * @param sequence counts the stream's frames that have entries
   * @param confirmedTombstoneGeneration the lowest among the logs of the entries
   */
  public record Header(
      int partition,
      long streamId,
      long sequence,
      long committedStart,
      long committedEnd,
      long confirmedTombstoneGeneration) {}

  private final ByteBuffer fields;

  private final Header header;
  private final int entriesOffset;

  /** A copy of the entries, because the live path reads each field several times. */
  private final long[] entryWords;

  /** The start of each entry's records, and the end of the last. */
  private final int[] recordOffsets;

  /** The position of each entry's first record among those of the frame, and their count. */
  private final int[] recordPositions;

  /** By position, the identity hash that makes a record's checksum valid. */
  private long @Nullable [] identityHashes;

  private AppendFrame(ByteBuf receiveBuffer, int recordBytes, int entryCount) {

    fields = receiveBuffer.nioBuffer().slice();
    header =
        new Header(
            fields.getInt(PARTITION),
            fields.getLong(STREAM_ID),
            fields.getLong(SEQUENCE),
            fields.getLong(COMMITTED_START),
            fields.getLong(COMMITTED_END),
            fields.getLong(CONFIRMED_TOMBSTONE_GENERATION));
    entriesOffset = RECORDS + recordBytes;
    recordOffsets = new int[entryCount + 1];
    recordPositions = new int[entryCount + 1];
    entryWords = new long[entryCount * ENTRY_BYTES / Long.BYTES];
    for (int index = 0; index < entryWords.length; index++) {
      entryWords[index] = fields.getLong(entriesOffset + index * Long.BYTES);
    }
  }

  /** Writes an entry. All entries follow all records, in the same order. */
  public static void writeEntry(
      ByteBuf out, int slot, long commitEnd, long firstIndex, int recordCount, int recordBytes) {
    out.writeLong((long) slot << 32 | recordCount)
        .writeLong((long) recordBytes << 32 | Math.toIntExact(firstIndex - commitEnd))
        .writeLong(firstIndex);
  }

  /** Writes an entry that truncates the log of {@code slot}. */
  public static void writeTruncation(ByteBuf out, int slot, long truncationIndex) {
    writeEntry(out, slot, truncationIndex, truncationIndex, 0, 0);
  }

  /**
   * Fills the {@link #HEADER_BYTES} at {@code frameOffset}. They are followed by {@code
   * recordBytes} of records, and then by entries up to the writer index.
   */
  public static void finishFrame(ByteBuf out, int frameOffset, int recordBytes, Header header) {
    int frameEnd = out.writerIndex();
    Frames.startFrame(out.writerIndex(frameOffset), 0, MessageType.APPEND_FRAME);
    out.writeInt(recordBytes)
        .writeInt(header.partition())
        .writeLong(header.streamId())
        .writeLong(header.sequence())
        .writeLong(header.committedStart())
        .writeLong(header.committedEnd())
        .writeLong(header.confirmedTombstoneGeneration());
    Frames.finishFrame(out.writerIndex(frameEnd), frameOffset);
  }

  /** Returns the size of the records if the body is that of an append frame, and otherwise 0. */
  static int findRecordBytes(ByteBuf buffer, int bodyOffset, int bodyLength) {
    int maxRecordBytes = bodyLength - PREFIX_BYTES - RECORDS;
    if (maxRecordBytes < 0 || buffer.getShort(bodyOffset) != MessageType.APPEND_FRAME.getCode()) {
      return 0;
    }
    return Math.max(0, Math.min(buffer.getInt(bodyOffset + PREFIX_BYTES), maxRecordBytes));
  }

  static AppendFrame decode(ByteBuf in) {
    int recordBytes = in.getInt(in.readerIndex());
    long entryBytes = (long) in.readableBytes() - RECORDS - recordBytes;
    if ((recordBytes | entryBytes) < 0
        || entryBytes % ENTRY_BYTES != 0
        || entryBytes > MAX_ENTRY_COUNT * ENTRY_BYTES) {
      throw new MalformedDataException(
          "Append frame has invalid sizes: recordBytes=%d entryBytes=%d maxEntryCount=%d"
              .formatted(recordBytes, entryBytes, MAX_ENTRY_COUNT));
    }
    AppendFrame frame = new AppendFrame(in, recordBytes, (int) entryBytes / ENTRY_BYTES);
    in.skipBytes(in.readableBytes());
    frame.indexEntries();
    return frame;
  }

  private void indexEntries() {
    long signs =
        header.partition()
            | header.sequence()
            | (header.sequence() + 1)
            | header.committedStart()
            | header.committedEnd()
            | header.confirmedTombstoneGeneration();
    long recordOffset = RECORDS;
    for (int index = 0; index < getEntryCount(); index++) {
      int recordCount = getRecordCount(index);
      int recordBytes = (int) (getEntryWord(index, 1) >> 32);
      signs |=
          getSlot(index)
              | recordCount
              | (int) getEntryWord(index, 1)
              | (recordBytes - (long) recordCount * RecordBatch.RECORD_HEADER_BYTES)
              | (recordCount == 0 ? 0 : getFirstIndex(index) | getCommitEnd(index))
              | (Limits.MAX_RECORD_COUNT - getFirstIndex(index) - recordCount);
      recordOffsets[index] = (int) recordOffset;
      recordOffset += recordBytes;
      recordPositions[index + 1] = recordPositions[index] + recordCount;
    }
    recordOffsets[getEntryCount()] = entriesOffset;
    if (signs < 0 || recordOffset != entriesOffset) {
      throw new MalformedDataException("Append frame has a field out of range: " + header);
    }
  }

  @Override
  public MessageType getType() {
    return MessageType.APPEND_FRAME;
  }

  void encode(ByteBuf out) {
    out.writeBytes(fields.duplicate());
  }

  public Header getHeader() {
    return header;
  }

  public int getEntryCount() {
    return recordOffsets.length - 1;
  }

  public int getSlot(int entryIndex) {
    return (int) (getEntryWord(entryIndex, 0) >> 32);
  }

  /** Returns 0 for a truncation. */
  public int getRecordCount(int entryIndex) {
    return (int) getEntryWord(entryIndex, 0);
  }

  /** Returns the number of records in the entries [startEntry, endEntry). */
  public int countRecords(int startEntry, int endEntry) {
    return recordPositions[endEntry] - recordPositions[startEntry];
  }

  public long getFirstIndex(int entryIndex) {
    return getEntryWord(entryIndex, 2);
  }

  /** Returns the index after the entry's last record. */
  public long getEndIndex(int entryIndex) {
    return getFirstIndex(entryIndex) + getRecordCount(entryIndex);
  }

  public long getCommitEnd(int entryIndex) {
    return getFirstIndex(entryIndex) - (int) getEntryWord(entryIndex, 1);
  }

  /** Returns the buffer that holds the records. The caller must not move its position or limit. */
  public ByteBuffer getBuffer() {
    return fields;
  }

  /**
   * Returns the offset of the entry's records in {@link #getBuffer}. For the entry count, returns
   * the end of all records.
   */
  public int getRecordOffset(int entryIndex) {
    return recordOffsets[entryIndex];
  }

  /**
   * Returns true if the entry's bytes are exactly its records, with the checksums that they must
   * have in the segment whose {@link QuorumLogId#getStableHash} is {@code stableIdHash}.
   */
  public boolean areRecordsIntact(int entryIndex, long stableIdHash) {
    long[] hashes = computeChecksums();
    int start = recordPositions[entryIndex];
    int end = recordPositions[entryIndex + 1];
    long firstIndex = getFirstIndex(entryIndex);
    long difference = 0;
    for (int position = start; position < end; position++) {
      difference |=
          hashes[position] ^ RecordBatch.hashIdentity(stableIdHash, firstIndex + position - start);
    }
    int recordBytes = recordOffsets[entryIndex + 1] - recordOffsets[entryIndex];
    // An entry without records must have no bytes.
    return (difference | (recordBytes & ((end - start - 1) >> 31))) == 0;
  }

  /**
   * R30: returns true if the entry's last bytes are the trailer of a record that does not end its
   * batch. In a segment without timestamps they are payload.
   */
  public boolean mayEndInsideBatch(int entryIndex) {
    int endOffset = recordOffsets[entryIndex + 1];
    return getRecordCount(entryIndex) > 0
        && RecordTrailer.hasBatchFields(fields.getLong(endOffset - Long.BYTES))
        && !RecordTrailer.isLastOfBatch(fields.getInt(endOffset - RecordTrailer.MAX_BYTES));
  }

  private long[] computeChecksums() {
    if (identityHashes == null) {
      long[] hashes = new long[recordPositions[getEntryCount()]];
      CRC32C crc = new CRC32C();
      ByteBuffer view = fields.duplicate();
      for (int entryIndex = 0; entryIndex < getEntryCount(); entryIndex++) {
        computeEntryChecksums(entryIndex, crc, view, hashes);
      }
      identityHashes = hashes;
    }
    return identityHashes;
  }

  /** If the lengths do not add up to the entry's, one hash is outside the range of an int. */
  private void computeEntryChecksums(int entryIndex, CRC32C crc, ByteBuffer view, long[] hashes) {
    int offset = recordOffsets[entryIndex];
    int endOffset = recordOffsets[entryIndex + 1];
    int endPosition = recordPositions[entryIndex + 1];
    for (int position = recordPositions[entryIndex]; position != endPosition; position++) {
      // The entries follow the records, so this header is within the buffer even at endOffset.
      long recordHeader = fields.getLong(offset);
      int length = (int) (recordHeader >>> 32);
      offset += RecordBatch.RECORD_HEADER_BYTES;
      int minLength = position + 1 == endPosition ? Math.max(0, endOffset - offset) : 0;
      if (length < minLength
          || length > Math.min(endOffset - offset, RecordBatch.MAX_STORED_PAYLOAD_BYTES)) {
        hashes[position] = Long.MIN_VALUE;
        return;
      }
      crc.reset();
      crc.update(view.limit(offset + length).position(offset));
      hashes[position] = (int) recordHeader ^ (int) crc.getValue();
      offset += length;
    }
  }

  /** Returns the request that the entry abbreviates if its slot is bound to {@code id}. */
  public Append expandEntry(int entryIndex, QuorumLogId id) {
    if (getRecordCount(entryIndex) == 0) {
      return Append.createTruncation(
          id, header.confirmedTombstoneGeneration(), getFirstIndex(entryIndex));
    }
    long commitEnd = getCommitEnd(entryIndex);
    Position commit = commitEnd == 0 ? Position.ZERO : new Position(id.epoch(), commitEnd);

    int offset = recordOffsets[entryIndex];
    ByteBuf data =
        Unpooled.wrappedBuffer(fields.slice(offset, recordOffsets[entryIndex + 1] - offset));
    RecordBatch records =
        new RecordBatch(getFirstIndex(entryIndex), getRecordCount(entryIndex), data);
    return new Append(id, id.epoch(), commit, header.confirmedTombstoneGeneration(), records);
  }

  private long getEntryWord(int entryIndex, int wordIndex) {
    return entryWords[entryIndex * (ENTRY_BYTES / Long.BYTES) + wordIndex];
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder("AppendFrame[").append(header);
    for (int index = 0; index < getEntryCount(); index++) {
      text.append(
          " #%d:%d+%d".formatted(getSlot(index), getFirstIndex(index), getRecordCount(index)));
    }
    return text.append(']').toString();
  }
}
