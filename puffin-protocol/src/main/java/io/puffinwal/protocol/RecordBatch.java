package io.puffinwal.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Consecutive records of one quorum log, in the encoding that the wire and the disk share.
 *
 * <pre>
 * record = payloadLength:u32  checksum:u32  payload
 * </pre>
 *
 * <p>In a segment with timestamps, the payload ends with a {@link RecordTrailer}. This class is any
 * range of records, and is independent of the atomic batches that the trailers state.
 *
 * <p>The checksum is the payload's CRC32C combined with the quorum log id and the record's index,
 * so a misdirected record fails verification. A batch does not own {@code data} and never moves its
 * indexes: a batch passed to a callback is valid only during that call. Keep a {@link #copy}.
 *
 * @param data its readable bytes are exactly {@code count} records
 */
public record RecordBatch(long firstIndex, int count, ByteBuf data) {
  public static final int RECORD_HEADER_BYTES = 8;

  /** The greatest {@code firstIndex} that a decoder accepts. */
  public static final long MAX_INDEX = Long.MAX_VALUE / 2;

  /** The greatest {@code payloadLength}, which includes a trailer. */
  public static final int MAX_STORED_PAYLOAD_BYTES =
      Limits.MAX_RECORD_BYTES + RecordTrailer.MAX_BYTES;

  /**
   * Receives a copy of a record's payload, its timestamp or 0, and its position in its atomic
   * batch. A single record has index 0 in a batch of size 1.
   */
  public interface RecordConsumer {
    void acceptRecord(
        long index, byte[] payload, long timestampMillis, int batchIndex, int batchSize);
  }

  public static RecordBatch createEmpty(long firstIndex) {
    return new RecordBatch(firstIndex, 0, Unpooled.EMPTY_BUFFER);
  }

  /** Encodes {@code payloads} into a new heap buffer that needs no release. */
  public static RecordBatch create(QuorumLogId id, long firstIndex, List<byte[]> payloads) {
    int size = 0;
    for (byte[] payload : payloads) {
      size += RECORD_HEADER_BYTES + payload.length;
    }
    ByteBuf data = Unpooled.wrappedBuffer(new byte[size]).clear();
    long index = firstIndex;
    for (byte[] payload : payloads) {
      writeRecord(data, id.getStableHash(), index++, payload, payload.length);
    }
    return new RecordBatch(firstIndex, payloads.size(), data);
  }

  /** Appends the first {@code length} bytes of {@code payload} to {@code out} as one record. */
  public static void writeRecord(
      ByteBuf out, long stableIdHash, long index, byte[] payload, int length) {
    CRC32C crc = new CRC32C();
    crc.update(payload, 0, length);
    out.writeInt(length);
    out.writeInt((int) crc.getValue() ^ hashIdentity(stableIdHash, index));
    out.writeBytes(payload, 0, length);
  }

  /** Returns true if the record at {@code offset} has the checksum for {@code id} and index. */
  public static boolean isRecordIntact(ByteBuf data, int offset, QuorumLogId id, long index) {
    int length = data.getInt(offset);
    int payloadOffset = offset + RECORD_HEADER_BYTES;
    return length >= 0
        && length <= data.writerIndex() - payloadOffset
        && data.getInt(offset + 4)
            == (Wire.computeCrc32c(data, payloadOffset, length)
                ^ hashIdentity(id.getStableHash(), index));
  }

  /**
   * Returns true if {@code record} is exactly one record, with the checksum for {@code id} and
   * index.
   */
  public static boolean isRecordIntact(byte[] record, QuorumLogId id, long index) {
    int length = record.length - RECORD_HEADER_BYTES;
    if (length < 0) {
      return false;
    }
    CRC32C crc = new CRC32C();
    crc.update(record, RECORD_HEADER_BYTES, length);
    int checksum = (int) crc.getValue() ^ hashIdentity(id.getStableHash(), index);
    return ByteBuffer.wrap(record).getLong()
        == ((long) length << 32 | Integer.toUnsignedLong(checksum));
  }

  /** Returns the value that a record's checksum combines with its payload's CRC32C, by XOR. */
  public static int hashIdentity(long stableIdHash, long index) {
    return (int) Wire.mixBits(stableIdHash + index);
  }

  /** Reads a batch that shares the memory of {@code in}. Checks lengths, but not checksums. */
  public static RecordBatch decode(ByteBuf in) {
    long firstIndex = Wire.readVarLong(in);
    int count = Wire.readLength(in);
    int startOffset = in.readerIndex();
    skipRecords(in, firstIndex, count);
    return count == 0
        ? createEmpty(firstIndex)
        : new RecordBatch(firstIndex, count, in.slice(startOffset, in.readerIndex() - startOffset));
  }

  /** Consumes {@code count} records, checking their lengths and the range of their indexes. */
  public static void skipRecords(ByteBuf in, long firstIndex, int count) {
    if (firstIndex > MAX_INDEX) {
      throw new MalformedDataException("Record index is too large: firstIndex=" + firstIndex);
    }
    for (int index = 0; index < count; index++) {
      int length = in.readInt();
      if (length < 0 || length > MAX_STORED_PAYLOAD_BYTES) {
        throw new MalformedDataException(
            "Record length is out of range: length=%d limit=%d"
                .formatted(length, MAX_STORED_PAYLOAD_BYTES));
      }
      in.skipBytes(4 + length);
    }
  }

  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, firstIndex);
    Wire.writeVarLong(out, count);
    out.writeBytes(data, data.readerIndex(), data.readableBytes());
  }

  /** Returns the index after the last record. */
  public long getEndIndex() {
    return firstIndex + count;
  }

  public int getSizeBytes() {
    return data.readableBytes();
  }

  /** Returns true if every record has the checksum that it must have in {@code id}. */
  public boolean isIntact(QuorumLogId id) {
    // One view for the batch, because a slice allocates a new one for every range.
    ByteBuffer view = data.nioBuffer();
    int endOffset = view.limit();
    CRC32C crc = new CRC32C();
    for (int index = 0; index < count; index++) {
      if (view.limit(endOffset).remaining() < RECORD_HEADER_BYTES) {
        return false;
      }
      int length = view.getInt();
      int checksum = view.getInt();
      if (length < id.getTimestampBytes() || length > view.remaining()) {
        return false;
      }
      crc.reset();
      crc.update(view.limit(view.position() + length));
      if (checksum
          != ((int) crc.getValue() ^ hashIdentity(id.getStableHash(), firstIndex + index))) {
        return false;
      }
    }
    return true;
  }

  /** Returns a view of the records whose indexes are in [startInclusive, endExclusive). */
  public RecordBatch slice(long startInclusive, long endExclusive) {
    long start = Math.max(startInclusive, firstIndex);
    long end = Math.min(endExclusive, getEndIndex());
    if (end - start == count) {
      return this;
    }
    if (end <= start) {
      return createEmpty(start);
    }
    int startOffset = findOffsetAfter(data.readerIndex(), start - firstIndex);
    int endOffset = findOffsetAfter(startOffset, end - start);
    return new RecordBatch(
        start, (int) (end - start), data.slice(startOffset, endOffset - startOffset));
  }

  /** Returns a heap copy that needs no release. */
  public RecordBatch copy() {
    return new RecordBatch(firstIndex, count, Unpooled.wrappedBuffer(ByteBufUtil.getBytes(data)));
  }

  /** Returns a copy of each stored payload. */
  public List<byte[]> copyPayloads() {
    List<byte[]> payloads = new ArrayList<>(count);
    copyRecords(
        0, (index, payload, timestampMillis, batchIndex, batchSize) -> payloads.add(payload));
    return payloads;
  }

  /** Passes each record to {@code consumer}; see {@link QuorumLogId#getTimestampBytes}. */
  public void copyRecords(int timestampBytes, RecordConsumer consumer) {
    ByteBuffer view = data.nioBuffer();
    for (int index = 0, offset = view.position(); index < count; index++) {
      int length = view.getInt(offset);
      int payloadOffset = offset + RECORD_HEADER_BYTES;
      offset = payloadOffset + length;
      long lastWord = timestampBytes == 0 ? 0 : view.getLong(offset - Long.BYTES);
      boolean hasBatchFields =
          RecordTrailer.hasBatchFields(lastWord) && length >= RecordTrailer.MAX_BYTES;
      int batchFields =
          hasBatchFields
              ? view.getInt(offset - RecordTrailer.MAX_BYTES)
              : RecordTrailer.encodeBatchFields(0, 1);
      byte[] payload =
          new byte
              [Math.max(0, length - (hasBatchFields ? RecordTrailer.MAX_BYTES : timestampBytes))];
      view.get(payloadOffset, payload);
      consumer.acceptRecord(
          firstIndex + index,
          payload,
          RecordTrailer.getTimestampMillis(lastWord),
          RecordTrailer.getBatchIndex(batchFields),
          RecordTrailer.getBatchSize(batchFields));
    }
  }

  /** Returns the timestamp of the last record, or 0 if there is none. */
  public long getLastTimestampMillis(QuorumLogId id) {
    return count > 0 && id.hasTimestamps()
        ? RecordTrailer.getTimestampMillis(data.getLong(data.writerIndex() - Long.BYTES))
        : 0;
  }

  /** R30: returns true if the last record belongs to an atomic batch that it does not end. */
  public boolean endsInsideBatch(QuorumLogId id) {
    int endOffset = data.writerIndex();
    return count > 0
        && id.hasTimestamps()
        && getSizeBytes() >= RecordTrailer.MAX_BYTES
        && RecordTrailer.hasBatchFields(data.getLong(endOffset - Long.BYTES))
        && !RecordTrailer.isLastOfBatch(data.getInt(endOffset - RecordTrailer.MAX_BYTES));
  }

  private int findOffsetAfter(int startOffset, long recordCount) {
    int offset = startOffset;
    for (long index = 0; index < recordCount; index++) {
      offset += RECORD_HEADER_BYTES + data.getInt(offset);
    }
    return offset;
  }

  @Override
  public String toString() {
    return "records[" + firstIndex + "," + getEndIndex() + ")";
  }
}
