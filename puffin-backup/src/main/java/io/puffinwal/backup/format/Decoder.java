package io.puffinwal.backup.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;

/** Reads what an {@link Encoder} wrote. Malformed input causes a {@link RuntimeException}. */
final class Decoder {
  private static final int STREAM_BUFFER_BYTES = 64 << 10;

  private final ByteBuffer buffer;
  private final InputStream source;

  /** The bytes of {@link #source} that have not reached {@link #buffer}. */
  private int unreadBytes;

  Decoder(byte[] bytes) {
    buffer = ByteBuffer.wrap(bytes);
    source = InputStream.nullInputStream();
  }

  /** Reads {@code sizeBytes} of {@code source} through a buffer of a bounded size. */
  Decoder(InputStream source, int sizeBytes) {
    buffer = ByteBuffer.allocate(Math.min(sizeBytes, STREAM_BUFFER_BYTES)).limit(0);
    this.source = source;
    unreadBytes = sizeBytes;
  }

  boolean hasRemaining() {
    return buffer.hasRemaining() || unreadBytes > 0;
  }

  int readInt() {
    return fillBuffer(Integer.BYTES).getInt();
  }

  long readLong() {
    return fillBuffer(Long.BYTES).getLong();
  }

  byte readByte() {
    return fillBuffer(Byte.BYTES).get();
  }

  boolean readBoolean() {
    return readByte() != 0;
  }

  UUID readUuid() {
    return new UUID(readLong(), readLong());
  }

  byte[] readBytes() {
    byte[] bytes = new byte[readLength()];
    for (int offset = 0; offset < bytes.length; ) {
      int length = Math.min(bytes.length - offset, fillBuffer(1).remaining());
      buffer.get(bytes, offset, length);
      offset += length;
    }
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

  int readLength() {
    int length = readInt();
    if (length < 0 || length > buffer.remaining() + unreadBytes) {
      throw new BufferUnderflowException();
    }
    return length;
  }

  /** Returns the buffer, with at least {@code minBytes} remaining. */
  private ByteBuffer fillBuffer(int minBytes) {
    if (buffer.remaining() >= minBytes) {
      return buffer;
    }
    buffer.compact();
    try {
      int length = Math.min(buffer.remaining(), unreadBytes);
      int readBytes = source.readNBytes(buffer.array(), buffer.position(), length);
      unreadBytes -= readBytes;
      buffer.position(buffer.position() + readBytes).flip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (buffer.remaining() < minBytes) {
      throw new BufferUnderflowException();
    }
    return buffer;
  }
}
