package io.puffinwal.backup.format;

import com.github.luben.zstd.Zstd;
import io.puffinwal.backup.store.DamagedObjectException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The index entry of consecutive records of one log, which are one zstd frame.
 *
 * @param partIndex its part, or the run's part count if it is in the run's own object
 * @param offset its position in that part, or in the data of the run's object
 * @param crc the CRC32C of the frame
 */
public record Block(
    long startSequence,
    long endSequence,
    long firstTimestampMillis,
    long lastTimestampMillis,
    int partIndex,
    int offset,
    int sizeBytes,
    int decodedBytes,
    int crc) {
  /** A block ends with the record that reaches this size. */
  static final int TARGET_DECODED_BYTES = 2 << 20;

  /** Leaves space for one record of the greatest size. */
  static final int MAX_DECODED_BYTES = 8 << 20;

  /** Returns the records of {@code frame}, which was read from the object {@code key}. */
  public List<StoredRecord> decodeRecords(String key, byte[] frame) throws DamagedObjectException {
    if (frame.length != sizeBytes || computeCrc(frame, 0, sizeBytes) != crc) {
      throw new DamagedObjectException(key, "has a block that does not match its checksum");
    }
    List<StoredRecord> records = new ArrayList<>();
    try {
      var input = new Decoder(Zstd.decompress(frame, Math.min(decodedBytes, MAX_DECODED_BYTES)));
      while (input.hasRemaining()) {
        records.add(StoredRecord.decode(input, startSequence + records.size()));
      }
    } catch (RuntimeException e) {
      throw new DamagedObjectException(key, "has a block that cannot be decoded (" + e + ")");
    }
    if (records.isEmpty()
        || startSequence + records.size() != endSequence
        || records.getFirst().record().timestampMillis() != firstTimestampMillis
        || records.getLast().record().timestampMillis() != lastTimestampMillis) {
      throw new DamagedObjectException(key, "has a block that differs from its index entry");
    }
    return records;
  }

  static int computeCrc(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  static Block decode(Decoder input) {
    return new Block(
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readInt(),
        input.readInt(),
        input.readInt(),
        input.readInt(),
        input.readInt());
  }

  void encode(Encoder output) {
    output
        .writeLong(startSequence)
        .writeLong(endSequence)
        .writeLong(firstTimestampMillis)
        .writeLong(lastTimestampMillis)
        .writeInt(partIndex)
        .writeInt(offset)
        .writeInt(sizeBytes)
        .writeInt(decodedBytes)
        .writeInt(crc);
  }
}
