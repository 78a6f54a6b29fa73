package io.puffinwal.ownership.internal.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads what an {@link Encoder} wrote, and throws {@link IllegalArgumentException} for malformed
 * input. It ignores trailing bytes, so a later release may append fields. Not thread-safe.
 */
public final class Decoder {
  private final byte[] bytes;
  private int offset;

  public Decoder(byte[] bytes) {
    this.bytes = bytes;
  }

  public int getOffset() {
    return offset;
  }

  /** Reads a field that an earlier release does not write, and returns 0 if it is absent. */
  public long readTrailingLong() {
    return offset == bytes.length ? 0 : readLong();
  }

  public long readLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && offset < bytes.length; shift += 7) {
      byte next = bytes[offset++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("Malformed varint: endOffset=" + offset);
  }

  /** Reads a number from 0 to {@code maxValue}. */
  public int readInt(int maxValue) {
    long value = readLong();
    if (value < 0 || value > maxValue) {
      throw new IllegalArgumentException(
          "Field is out of range: value=%d maxValue=%d endOffset=%d"
              .formatted(value, maxValue, offset));
    }
    return (int) value;
  }

  public int readInt() {
    return readInt(Integer.MAX_VALUE);
  }

  public boolean readBoolean() {
    return readInt(1) == 1;
  }

  public String readString() {
    int length = readLength();
    offset += length;
    return new String(bytes, offset - length, length, UTF_8);
  }

  public <T> List<T> readList(Supplier<T> readElement) {
    List<T> values = new ArrayList<>();
    for (int remainingCount = readLength(); remainingCount > 0; remainingCount--) {
      values.add(readElement.get());
    }
    return values;
  }

  private int readLength() {
    int length = readInt();
    if (length > bytes.length - offset) {
      throw new IllegalArgumentException(
          "Length exceeds the message: length=%d remainingBytes=%d"
              .formatted(length, bytes.length - offset));
    }
    return length;
  }
}
