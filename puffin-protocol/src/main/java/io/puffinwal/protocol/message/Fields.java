package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Wire;
import org.jspecify.annotations.Nullable;

/** The parts of the Protocol Buffers encoding that the generated codec shares. */
final class Fields {
  private static final int VARINT = 0;
  private static final int FIXED_64 = 1;
  private static final int LENGTH_DELIMITED = 2;
  private static final int FIXED_32 = 5;

  private Fields() {}

  /** Reserves the length of a nested value, and returns the argument for {@link #endWrite}. */
  static int startWrite(ByteBuf out) {
    return out.writeInt(0).writerIndex();
  }

  /** Sets the length as a varint that is padded to four bytes, so that the value never moves. */
  static void endWrite(ByteBuf out, int startOffset) {
    int length = out.writerIndex() - startOffset;
    int groups =
        (length & 0x7f)
            | ((length << 1) & 0x7f00)
            | ((length << 2) & 0x7f0000)
            | ((length << 3) & 0x7f000000);
    out.setIntLE(startOffset - Integer.BYTES, groups | 0x808080);
  }

  /** Narrows {@code in} to a nested value, and returns the argument for {@link #endRead}. */
  static int startRead(ByteBuf in) {
    int length = Wire.readLength(in);
    int outerEndOffset = in.writerIndex();
    in.writerIndex(in.readerIndex() + length);
    return outerEndOffset;
  }

  static void endRead(ByteBuf in, int outerEndOffset) {
    if (in.isReadable()) {
      throw new MalformedDataException("Field has trailing bytes: count=" + in.readableBytes());
    }
    in.writerIndex(outerEndOffset);
  }

  static void skipField(ByteBuf in, int tag) {
    switch (tag & 7) {
      case VARINT -> Wire.readVarLong(in);
      case FIXED_64 -> in.skipBytes(Long.BYTES);
      case LENGTH_DELIMITED -> in.skipBytes(Wire.readLength(in));
      case FIXED_32 -> in.skipBytes(Integer.BYTES);
      default -> throw new MalformedDataException("Field has an unknown wire type: tag=" + tag);
    }
  }

  static <T> T requireField(@Nullable T value, String name) {
    if (value == null) {
      throw new MalformedDataException("Required field is absent: name=" + name);
    }
    return value;
  }
}
