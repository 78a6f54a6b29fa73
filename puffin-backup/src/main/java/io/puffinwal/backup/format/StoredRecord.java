package io.puffinwal.backup.format;

import io.puffinwal.client.LogRecord;

/** A record, and the upload that has stored it, whose hash therefore covers it. */
public record StoredRecord(long uploadNumber, LogRecord record) {
  static StoredRecord decode(Decoder input, long sequence) {
    long uploadNumber = input.readLong();
    long epoch = input.readLong();
    long timestampMillis = input.readLong();
    int batchIndex = input.readInt();
    int batchSize = input.readInt();
    byte[] payload = input.readBytes();
    return new StoredRecord(
        uploadNumber,
        new LogRecord(sequence, epoch, payload, timestampMillis, batchIndex, batchSize));
  }

  /** Writes everything except the sequence and the payload. */
  Encoder encodeHeader(Encoder output) {
    return output
        .writeLong(uploadNumber)
        .writeLong(record.epoch())
        .writeLong(record.timestampMillis())
        .writeInt(record.batchIndex())
        .writeInt(record.batchSize());
  }
}
