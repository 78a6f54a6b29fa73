package io.puffinwal.backup.format;

import java.util.List;

/**
 * A shard after one of its uploads.
 *
 * @param watermarkMillis the shard is complete through this time; 0 until the first copy has ended
 * @param earliestMillis a restore to an earlier time would need records that the shard never had
 * @param recordCount of this and all earlier uploads, like {@code payloadBytes}
 * @param consumers as they were after the watermark
 * @param hash SHA-256, in hexadecimal, of the upload's content and the preceding upload's hash
 */
public record UploadSummary(
    long watermarkMillis,
    long earliestMillis,
    long recordCount,
    long payloadBytes,
    List<StoredConsumer> consumers,
    String hash) {
  /** Returns the summary that precedes upload 0. */
  public static UploadSummary createInitial(Shard shard) {
    return new UploadSummary(0, 0, 0, 0, List.of(), shard.computeInitialHash());
  }

  UploadSummary withHash(String newHash) {
    return new UploadSummary(
        watermarkMillis, earliestMillis, recordCount, payloadBytes, consumers, newHash);
  }

  static UploadSummary decode(Decoder input, List<StoredConsumer> previousConsumers) {
    return new UploadSummary(
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readBoolean()
            ? input.readList(() -> StoredConsumer.decode(input))
            : previousConsumers,
        input.readString());
  }

  void encode(Encoder output, List<StoredConsumer> previousConsumers) {
    boolean hasOtherConsumers = !consumers.equals(previousConsumers);
    output
        .writeLong(watermarkMillis)
        .writeLong(earliestMillis)
        .writeLong(recordCount)
        .writeLong(payloadBytes)
        .writeBoolean(hasOtherConsumers);
    if (hasOtherConsumers) {
      output.writeList(consumers, consumer -> consumer.encode(output));
    }
    output.writeString(hash);
  }
}
