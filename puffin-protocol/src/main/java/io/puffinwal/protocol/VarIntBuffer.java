package io.puffinwal.protocol;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A growing heap buffer that needs no release, and to whose array {@link Wire#writeVarLong} writes
 * directly. With any other buffer, each byte costs two virtual calls (journal/append-batches.md).
 */
public final class VarIntBuffer extends UnpooledHeapByteBuf {
  private static final int INITIAL_BYTES = 256;
  private static final int MAX_VAR_LONG_BYTES = 9;
  private static final VarHandle LITTLE_ENDIAN_LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  public VarIntBuffer() {
    super(UnpooledByteBufAllocator.DEFAULT, INITIAL_BYTES, Integer.MAX_VALUE);
  }

  /** Writes four values that are not negative, with one check of the capacity. */
  void writeVarLongs(long first, long second, long third, long fourth) {
    byte[] bytes = reserveBytes(4 * MAX_VAR_LONG_BYTES);
    int index = encodeVarLong(bytes, encodeVarLong(bytes, writerIndex(), first), second);
    writerIndex(encodeVarLong(bytes, encodeVarLong(bytes, index, third), fourth));
  }

  void writeVarLong(long value) {
    writerIndex(encodeVarLong(reserveBytes(MAX_VAR_LONG_BYTES), writerIndex(), value));
  }

  private byte[] reserveBytes(int byteCount) {
    if (capacity() - writerIndex() < byteCount) {
      ensureWritable(byteCount);
    }
    return array();
  }

  /** Returns the index after the value, and may overwrite up to 8 bytes from {@code index}. */
  private static int encodeVarLong(byte[] bytes, int index, long value) {
    // Spreads the low 56 bits over 8 bytes. A loop would mispredict its length for most values.
    long word = (value & 0x00ff_ffff_f000_0000L) << 4 | (value & 0x0000_0000_0fff_ffffL);
    word = (word & 0x0fff_c000_0fff_c000L) << 2 | (word & 0x0000_3fff_0000_3fffL);
    word = (word & 0x3f80_3f80_3f80_3f80L) << 1 | (word & 0x007f_007f_007f_007fL);
    LITTLE_ENDIAN_LONGS.set(bytes, index, word | 0x8080_8080_8080_8080L);
    int lastByte = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / 7;
    bytes[index + lastByte] = (byte) (value >>> (7 * lastByte));
    return index + lastByte + 1;
  }
}
