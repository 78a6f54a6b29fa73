package io.puffinwal.client.internal.append;

import java.util.zip.CRC32C;

/** Computes the CRC32C of bytes that a timestamp follows. */
final class AppendChecksums {
  /** By byte position and value, the change of a CRC when a zero byte of the timestamp is set. */
  private static final int[] TIMESTAMP_DELTAS = computeTimestampDeltas();

  private AppendChecksums() {}

  static int finishCrc(CRC32C crc, long timestampMillis) {
    for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      crc.update((int) (timestampMillis >>> shift));
    }
    return (int) crc.getValue();
  }

  /**
   * Returns {@code crc} for another timestamp. A CRC is linear, so this reads no payload, and a
   * corrupt one still fails its check. Allocates nothing.
   */
  static int replaceTimestamp(int crc, long oldMillis, long newMillis) {
    int result = crc;
    long difference = oldMillis ^ newMillis;
    for (int position = 0; position < Long.BYTES; position++) {
      int value = (int) (difference >>> (position * Byte.SIZE)) & 0xFF;
      result ^= TIMESTAMP_DELTAS[(position << Byte.SIZE) | value];
    }
    return result;
  }

  private static int[] computeTimestampDeltas() {
    int[] deltas = new int[Long.BYTES << Byte.SIZE];
    for (int index = 0; index < deltas.length; index++) {
      long timestamp = (index & 0xFFL) << ((index >> Byte.SIZE) * Byte.SIZE);
      deltas[index] = finishCrc(new CRC32C(), timestamp) ^ finishCrc(new CRC32C(), 0);
    }
    return deltas;
  }
}
