package io.puffinwal.ownership.internal.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Collection;
import java.util.function.Consumer;

/**
 * Writes the fields of a message. A number is an unsigned LEB128 varint, and a string or a list
 * starts with its length. Not thread-safe.
 */
public final class Encoder {
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  public void writeLong(long value) {
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      output.write((int) (rest & 0x7F) | 0x80);
    }
    output.write((int) rest);
  }

  public void writeBoolean(boolean value) {
    writeLong(value ? 1 : 0);
  }

  public void writeString(String value) {
    byte[] bytes = value.getBytes(UTF_8);
    writeLong(bytes.length);
    output.writeBytes(bytes);
  }

  public <T> void writeList(Collection<T> values, Consumer<T> writeElement) {
    writeLong(values.size());
    values.forEach(writeElement);
  }

  public byte[] toByteArray() {
    return output.toByteArray();
  }
}
