package io.puffinwal.backup.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.UUID;
import java.util.function.Consumer;

/** A growing buffer of big-endian values. A string or a list starts with its length. */
final class Encoder {
  private ByteBuffer buffer = ByteBuffer.allocate(256);

  Encoder writeInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
    return this;
  }

  Encoder writeLong(long value) {
    reserveBytes(Long.BYTES).putLong(value);
    return this;
  }

  Encoder writeByte(int value) {
    reserveBytes(1).put((byte) value);
    return this;
  }

  Encoder writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  Encoder writeUuid(UUID value) {
    return writeLong(value.getMostSignificantBits()).writeLong(value.getLeastSignificantBits());
  }

  Encoder writeBytes(byte[] value) {
    writeInt(value.length).reserveBytes(value.length).put(value);
    return this;
  }

  Encoder writeString(String value) {
    return writeBytes(value.getBytes(UTF_8));
  }

  <T> Encoder writeList(Collection<T> values, Consumer<T> writeElement) {
    writeInt(values.size());
    values.forEach(writeElement);
    return this;
  }

  /** Returns the buffer, which has space for {@code byteCount} more bytes. */
  ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.max(2 * buffer.capacity(), getSizeBytes() + byteCount);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }

  int getSizeBytes() {
    return buffer.position();
  }

  /** Returns the internal array, whose first {@link #getSizeBytes} bytes are valid. */
  byte[] getArray() {
    return buffer.array();
  }

  byte[] toByteArray() {
    return Arrays.copyOf(buffer.array(), getSizeBytes());
  }

  Encoder clearBytes() {
    buffer.clear();
    return this;
  }
}
