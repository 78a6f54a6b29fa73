package io.puffinwal.ownership.internal.io;

import java.util.Arrays;

/**
 * The header of one record of a {@link Message}. Every chunk but the last has {@link #BODY_BYTES}.
 *
 * <pre>
 * record: format:varint tag:varint messageBytes:varint index:varint body
 * </pre>
 *
 * @param bodyOffset the length of the header
 */
public record Chunk(long tag, int messageBytes, int index, int bodyOffset) {
  public static final int BODY_BYTES = 256 << 10;

  /** No text starts with this varint, so a line that was appended by mistake is not a chunk. */
  private static final long FORMAT = 0x3F81;

  public static int countChunks(int messageBytes) {
    return Math.max(0, messageBytes - 1) / BODY_BYTES + 1;
  }

  public static byte[] encodeRecord(Message message, int index) {
    Encoder encoder = new Encoder();
    encoder.writeLong(FORMAT);
    encoder.writeLong(message.tag());
    encoder.writeLong(message.body().length);
    encoder.writeLong(index);
    byte[] header = encoder.toByteArray();
    int length = getBodyBytes(message.body().length, index);
    byte[] record = Arrays.copyOf(header, header.length + length);
    System.arraycopy(message.body(), index * BODY_BYTES, record, header.length, length);
    return record;
  }

  /** Throws {@link IllegalArgumentException} unless {@code record} is a chunk. */
  public static Chunk decodeHeader(byte[] record) {
    Decoder decoder = new Decoder(record);
    long format = decoder.readLong();
    if (format != FORMAT) {
      throw new IllegalArgumentException(
          "Record has an unknown format: format=%d expectedFormat=%d".formatted(format, FORMAT));
    }
    long tag = decoder.readLong();
    int messageBytes = decoder.readInt();
    int index = decoder.readInt(countChunks(messageBytes) - 1);
    int bodyBytes = record.length - decoder.getOffset();
    if (bodyBytes != getBodyBytes(messageBytes, index)) {
      throw new IllegalArgumentException(
          "Chunk has the wrong length: bodyBytes=%d messageBytes=%d index=%d"
              .formatted(bodyBytes, messageBytes, index));
    }
    return new Chunk(tag, messageBytes, index, decoder.getOffset());
  }

  public boolean isLast() {
    return index == countChunks(messageBytes) - 1;
  }

  private static int getBodyBytes(int messageBytes, int index) {
    return Math.min(BODY_BYTES, messageBytes - index * BODY_BYTES);
  }
}
