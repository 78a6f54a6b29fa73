package io.puffinwal.client.internal.append;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.RecordTrailer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * R30: the bytes of one append, which the queue and the frames move as a unit. The body of a single
 * record is its payload. That of a batch is its encoded records, with a timestamp of 0 and with
 * checksums that do not include a segment or an index yet.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record AppendBody(int recordCount, byte[] bytes) {
  private static final int BATCH_RECORD_OVERHEAD_BYTES =
      RecordBatch.RECORD_HEADER_BYTES + RecordTrailer.MAX_BYTES;

  /** Shares {@code payload}. */
  public static AppendBody ofRecord(byte[] payload) {
    return new AppendBody(1, payload);
  }

  /**
   * Encodes a batch. One of a single record shares its payload.
   *
   * @throws IllegalArgumentException if the batch is empty or exceeds a limit
   */
  public static AppendBody encodeBatch(String logName, List<byte[]> payloads) {
    List<byte[]> snapshot = List.copyOf(payloads);
    int batchSize = snapshot.size();
    int bodyBytes = computeBodyBytes(logName, snapshot);
    if (batchSize == 1) {
      return ofRecord(snapshot.get(0));
    }
    ByteBuffer body = ByteBuffer.allocate(bodyBytes);
    CRC32C crc = new CRC32C();
    for (int batchIndex = 0; batchIndex < batchSize; batchIndex++) {
      writeBatchRecord(body, crc, snapshot.get(batchIndex), batchIndex, batchSize);
    }
    return new AppendBody(batchSize, body.array());
  }

  /** Returns the size of the body that {@link #encodeBatch} returns, or throws like it. */
  public static int computeBodyBytes(String logName, List<byte[]> payloads) {
    long payloadBytes = 0;
    for (byte[] payload : payloads) {
      payloadBytes += payload.length;
    }
    if (payloads.isEmpty()
        || payloads.size() > Limits.MAX_BATCH_RECORD_COUNT
        || payloadBytes > Limits.MAX_BATCH_BYTES) {
      throw new IllegalArgumentException(
          "A batch must have 1 to %d records and at most %d payload bytes: log=%s recordCount=%d payloadBytes=%d"
              .formatted(
                  Limits.MAX_BATCH_RECORD_COUNT,
                  Limits.MAX_BATCH_BYTES,
                  logName,
                  payloads.size(),
                  payloadBytes));
    }
    return (int) payloadBytes + computeOverheadBytes(payloads.size());
  }

  /** Returns the part of a body's size that is not payload. */
  static int computeOverheadBytes(int recordCount) {
    return recordCount == 1 ? 0 : recordCount * BATCH_RECORD_OVERHEAD_BYTES;
  }

  /**
   * Completes the copy of a batch's body at {@code offset} of {@code frame}, with the timestamp and
   * each record's final checksum.
   */
  static void finishRecords(
      ByteBuffer frame, int offset, PendingAppend batch, long segmentHash, long firstIndex) {
    replaceFields(frame, offset, batch, segmentHash, firstIndex, batch.timestampMillis);
  }

  /** Reverts {@link #finishRecords} in {@code body}, a copy of the finished records. */
  static void restoreBody(byte[] body, PendingAppend batch, long segmentHash, long firstIndex) {
    replaceFields(ByteBuffer.wrap(body), 0, batch, segmentHash, firstIndex, 0);
  }

  /** Both changes of a checksum are XORs, so a second call reverts them. */
  private static void replaceFields(
      ByteBuffer frame,
      int offset,
      PendingAppend batch,
      long segmentHash,
      long firstIndex,
      long timestampMillis) {
    int recordOffset = offset;
    for (long index = firstIndex; index < firstIndex + batch.recordCount; index++) {
      int checksumOffset = recordOffset + Integer.BYTES;
      recordOffset += RecordBatch.RECORD_HEADER_BYTES + frame.getInt(recordOffset);
      frame.putLong(recordOffset - Long.BYTES, RecordTrailer.encodeBatchTimestamp(timestampMillis));
      frame.putInt(
          checksumOffset,
          AppendChecksums.replaceTimestamp(frame.getInt(checksumOffset), 0, batch.timestampMillis)
              ^ RecordBatch.hashIdentity(segmentHash, index));
    }
  }

  /** R29: returns the part of a body that belongs to one record. May share {@code payload}. */
  static byte[] encodeRecord(byte[] payload, int batchIndex, int batchSize) {
    if (batchSize == 1) {
      return payload;
    }
    ByteBuffer part = ByteBuffer.allocate(payload.length + BATCH_RECORD_OVERHEAD_BYTES);
    writeBatchRecord(part, new CRC32C(), payload, batchIndex, batchSize);
    return part.array();
  }

  private static void writeBatchRecord(
      ByteBuffer body, CRC32C crc, byte[] payload, int batchIndex, int batchSize) {
    int storedBytes = payload.length + RecordTrailer.MAX_BYTES;
    int payloadOffset = body.position() + RecordBatch.RECORD_HEADER_BYTES;
    body.putInt(storedBytes)
        .putInt(0)
        .put(payload)
        .putInt(RecordTrailer.encodeBatchFields(batchIndex, batchSize))
        .putLong(RecordTrailer.encodeBatchTimestamp(0));
    crc.reset();
    crc.update(body.array(), body.arrayOffset() + payloadOffset, storedBytes);
    body.putInt(payloadOffset - Integer.BYTES, (int) crc.getValue());
  }
}
