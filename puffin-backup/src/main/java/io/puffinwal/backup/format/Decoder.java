package io.puffinwal.backup.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;

/** Reads what an {@link Encoder} wrote. Malformed input causes a {@link RuntimeException}. */
final class Decoder {
  private final ByteBuffer buffer;

  Decoder(byte[] bytes) {
    buffer = ByteBuffer.wrap(bytes);
  }

  boolean hasRemaining() {
    return buffer.hasRemaining();
  }

  int readInt() {
    return buffer.getInt();
  }

  long readLong() {
    return buffer.getLong();
  }

  byte readByte() {
    return buffer.get();
  }

  boolean readBoolean() {
    return readByte() != 0;
  }

  UUID readUuid() {
    return new UUID(readLong(), readLong());
  }

  byte[] readBytes() {
    byte[] bytes = new byte[readLength()];
    buffer.get(bytes);
    return bytes;
  }

  String readString() {
    return new String(readBytes(), UTF_8);
  }

  <T> List<T> readList(Supplier<T> readElement) {
    List<T> values = new ArrayList<>();
    for (int remainingCount = readLength(); remainingCount > 0; remainingCount--) {
      values.add(readElement.get());
    }
    return List.copyOf(values);
  }

  private int readLength() {
    int length = readInt();
    if (length < 0 || length > buffer.remaining()) {
      throw new BufferUnderflowException();
    }
    return length;
  }
}
