package io.puffinwal.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * Primitive encodings of the wire and disk formats. Integers are unsigned LEB128; strings, byte
 * arrays and lists have a length prefix. Readers throw {@link MalformedDataException} for an
 * invalid value and {@link IndexOutOfBoundsException} for truncated input; {@link #decode} reports
 * both as the former.
 */
public final class Wire {
  private Wire() {}

  /** Applies {@code decoder} to all readable bytes of {@code in}. */
  public static <T> T decode(ByteBuf in, Function<ByteBuf, T> decoder) {
    T value;
    try {
      value = decoder.apply(in);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new MalformedDataException("Invalid or truncated field: " + e.getMessage(), e);
    }
    if (in.isReadable()) {
      throw new MalformedDataException("Unexpected trailing bytes: count=" + in.readableBytes());
    }
    return value;
  }

  /** Returns the bytes that {@code encoder} writes. */
  public static byte[] encode(Consumer<ByteBuf> encoder) {
    ByteBuf out = new VarIntBuffer();
    encoder.accept(out);
    return ByteBufUtil.getBytes(out);
  }

  /** Writes a value that must not be negative. */
  public static void writeVarLong(ByteBuf out, long value) {
    if (value < 0) {
      throw new IllegalArgumentException("Cannot encode a negative integer: value=" + value);
    }
    if (out instanceof VarIntBuffer buffer) {
      buffer.writeVarLong(value);
    } else {
      writeVarLongInPairs(out, value);
    }
  }

  /** Like four calls of {@link #writeVarLong}, but faster. */
  public static void writeVarLongs(ByteBuf out, long first, long second, long third, long fourth) {
    if (out instanceof VarIntBuffer buffer && (first | second | third | fourth) >= 0) {
      buffer.writeVarLongs(first, second, third, fourth);
    } else {
      writeVarLong(out, first);
      writeVarLong(out, second);
      writeVarLong(out, third);
      writeVarLong(out, fourth);
    }
  }

  private static void writeVarLongInPairs(ByteBuf out, long value) {
    long remaining = value;
    // Every call to the buffer is virtual and bounds-checked, so each writes two bytes if it can.
    while (remaining >= 0x4000) {
      out.writeShort(0x8080 | ((int) remaining << 8) | (((int) remaining >>> 7) & 0x7f));
      remaining >>>= 14;
    }
    if (remaining >= 0x80) {
      out.writeShort(0x8000 | ((int) remaining << 8) | ((int) remaining >>> 7));
    } else {
      out.writeByte((int) remaining);
    }
  }

  /** Reads a value in [0, Long.MAX_VALUE]. */
  public static long readVarLong(ByteBuf in) {
    long value = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      int next = in.readByte();
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedDataException("Integer exceeds 63 bits");
  }

  /** Reads a value in [0, Integer.MAX_VALUE]. */
  public static int readVarInt(ByteBuf in) {
    long value = readVarLong(in);
    if (value > Integer.MAX_VALUE) {
      throw new MalformedDataException("Integer exceeds 31 bits: value=" + value);
    }
    return (int) value;
  }

  /** Reads a length or element count, which cannot exceed the remaining byte count. */
  public static int readLength(ByteBuf in) {
    int length = readVarInt(in);
    if (length > in.readableBytes()) {
      throw new MalformedDataException(
          "Length exceeds the input: length=%d remainingBytes=%d"
              .formatted(length, in.readableBytes()));
    }
    return length;
  }

  public static void writeBytes(ByteBuf out, byte[] bytes) {
    writeVarLong(out, bytes.length);
    out.writeBytes(bytes);
  }

  public static byte[] readBytes(ByteBuf in) {
    byte[] bytes = new byte[readLength(in)];
    in.readBytes(bytes);
    return bytes;
  }

  public static void writeString(ByteBuf out, String value) {
    writeBytes(out, value.getBytes(StandardCharsets.UTF_8));
  }

  public static String readString(ByteBuf in) {
    return new String(readBytes(in), StandardCharsets.UTF_8);
  }

  public static void writeUuid(ByteBuf out, UUID value) {
    out.writeLong(value.getMostSignificantBits()).writeLong(value.getLeastSignificantBits());
  }

  public static UUID readUuid(ByteBuf in) {
    return new UUID(in.readLong(), in.readLong());
  }

  /** Writes the ordinal, so constants of an encoded enum may only be added at its end. */
  @SuppressWarnings("EnumOrdinal")
  public static void writeEnum(ByteBuf out, Enum<?> value) {
    out.writeByte(value.ordinal());
  }

  public static <T extends Enum<T>> T readEnum(ByteBuf in, T[] values) {
    int ordinal = in.readUnsignedByte();
    if (ordinal >= values.length) {
      throw new MalformedDataException(
          "Unknown %s: code=%d".formatted(values[0].getDeclaringClass().getSimpleName(), ordinal));
    }
    return values[ordinal];
  }

  public static <T> void writeList(
      ByteBuf out, Collection<T> values, BiConsumer<T, ByteBuf> encoder) {
    writeVarLong(out, values.size());
    for (T value : values) {
      encoder.accept(value, out);
    }
  }

  public static <T> List<T> readList(ByteBuf in, Function<ByteBuf, T> decoder) {
    int count = readLength(in);
    List<T> values = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      values.add(decoder.apply(in));
    }
    return Collections.unmodifiableList(values);
  }

  /** Returns the CRC32C of {@code length} bytes at {@code offset}. */
  public static int computeCrc32c(ByteBuf buffer, int offset, int length) {
    CRC32C crc = new CRC32C();
    updateCrc32c(crc, buffer, offset, length);
    return (int) crc.getValue();
  }

  /** Adds {@code length} bytes at {@code offset} to {@code crc}. */
  public static void updateCrc32c(CRC32C crc, ByteBuf buffer, int offset, int length) {
    if (buffer.hasArray()) {
      crc.update(buffer.array(), buffer.arrayOffset() + offset, length);
    } else if (buffer.nioBufferCount() == 1) {
      crc.update(buffer.internalNioBuffer(offset, length));
    } else {
      crc.update(buffer.nioBuffer(offset, length));
    }
  }

  /** Returns a well-distributed function of {@code value}. Part of the format; never changes. */
  public static long mixBits(long value) {
    long mixed = (value ^ (value >>> 32)) * 0x9e3779b97f4a7c15L;
    mixed = (mixed ^ (mixed >>> 29)) * 0xbf58476d1ce4e5b9L;
    return mixed ^ (mixed >>> 32);
  }
}
