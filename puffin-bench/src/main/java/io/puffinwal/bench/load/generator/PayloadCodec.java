package io.puffinwal.bench.load.generator;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Writes and verifies self-describing, incompressible records. Thread-safe. Little-endian:
 *
 * <pre>
 *  0  int32  log index
 *  4  int32  writer epoch
 *  8  int64  sequence
 * 16  int64  scheduled time, in nanoseconds of the run
 * 24         pseudorandom bytes, a function of the fields above, the length and the run
 * </pre>
 *
 * Any process can thus verify any record without having stored it.
 */
final class PayloadCodec {
  /** Spare bytes that a buffer needs after the record, because whole words are written. */
  static final int PADDING_BYTES = Long.BYTES;

  private static final int IDENTITY_OFFSET = 0;
  private static final int SEQUENCE_OFFSET = 8;
  private static final int SCHEDULED_OFFSET = 16;
  private static final int CONTENT_OFFSET = 24;
  private static final long WEYL_INCREMENT = 0x9E3779B97F4A7C15L;
  private static final long MULTIPLIER = 0xD6E8FEB86659FD93L;
  private static final VarHandle ARRAY_WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle BUFFER_WORD =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final long runKey;

  PayloadCodec(String runId) {
    runKey = runId.hashCode();
  }

  void writeRecord(
      byte[] buffer, int length, int logIndex, long epoch, long sequence, long scheduledNanos) {
    long identity = epoch << Integer.SIZE | logIndex;
    ARRAY_WORD.set(buffer, IDENTITY_OFFSET, identity);
    ARRAY_WORD.set(buffer, SEQUENCE_OFFSET, sequence);
    ARRAY_WORD.set(buffer, SCHEDULED_OFFSET, scheduledNanos);
    long state = deriveKey(identity, sequence, scheduledNanos, length);
    for (int offset = CONTENT_OFFSET; offset < length; offset += Long.BYTES) {
      state += WEYL_INCREMENT;
      ARRAY_WORD.set(buffer, offset, mixBits(state));
    }
  }

  /** Returns true if {@code record} is exactly what a writer of this run put at that sequence. */
  boolean isIntact(ByteBuffer record, int logIndex, long sequence) {
    int length = record.remaining();
    if (length < CONTENT_OFFSET + Long.BYTES) {
      return false;
    }
    long identity = readWord(record, IDENTITY_OFFSET);
    long difference = ((int) identity ^ logIndex) | (readWord(record, SEQUENCE_OFFSET) ^ sequence);
    long state = deriveKey(identity, sequence, getScheduledNanos(record), length);
    int start = record.position();
    int offset = CONTENT_OFFSET;
    for (; offset <= length - Long.BYTES; offset += Long.BYTES) {
      state += WEYL_INCREMENT;
      difference |= (long) BUFFER_WORD.get(record, start + offset) ^ mixBits(state);
    }
    for (long lastWord = mixBits(state + WEYL_INCREMENT); offset < length; offset++) {
      difference |= record.get(start + offset) ^ (byte) lastWord;
      lastWord >>>= Byte.SIZE;
    }
    return difference == 0;
  }

  static long getEpoch(ByteBuffer record) {
    return readWord(record, IDENTITY_OFFSET) >>> Integer.SIZE;
  }

  static long getScheduledNanos(ByteBuffer record) {
    return readWord(record, SCHEDULED_OFFSET);
  }

  private static long readWord(ByteBuffer record, int offset) {
    return (long) BUFFER_WORD.get(record, record.position() + offset);
  }

  private long deriveKey(long identity, long sequence, long scheduledNanos, int length) {
    return mixBits(
        mixBits(mixBits(mixBits(runKey + identity) + sequence) + scheduledNanos) + length);
  }

  static long mixBits(long value) {
    long product = (value ^ value >>> 32) * MULTIPLIER;
    return product ^ product >>> 32;
  }
}
