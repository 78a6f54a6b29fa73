package io.puffinwal.backup.format;

import io.puffinwal.client.LogRecord;
import java.util.zip.CRC32C;

/** Distinguishes a record from another one at its sequence. */
public record RecordFingerprint(long sequence, long epoch, long timestampMillis, int payloadCrc) {
  /** Precedes a log's first record. */
  public static final RecordFingerprint NONE = new RecordFingerprint(-1, 0, 0, 0);

  public static RecordFingerprint computeFingerprint(LogRecord record) {
    CRC32C crc = new CRC32C();
    crc.update(record.payload());
    return new RecordFingerprint(
        record.sequence(), record.epoch(), record.timestampMillis(), (int) crc.getValue());
  }

  /** Returns true if no log can have both this record and {@code record}, which is not later. */
  public boolean contradictsRecord(LogRecord record) {
    if (record.sequence() == sequence) {
      RecordFingerprint other = computeFingerprint(record);
      return other.timestampMillis != timestampMillis || other.payloadCrc != payloadCrc;
    }
    return record.timestampMillis() > timestampMillis || record.epoch() > epoch;
  }

  static RecordFingerprint decode(Decoder input) {
    return new RecordFingerprint(
        input.readLong(), input.readLong(), input.readLong(), input.readInt());
  }

  void encode(Encoder output) {
    output.writeLong(sequence).writeLong(epoch).writeLong(timestampMillis).writeInt(payloadCrc);
  }
}
