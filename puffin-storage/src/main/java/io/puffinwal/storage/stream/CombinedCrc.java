package io.puffinwal.storage.stream;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The CRC32C of consecutive byte ranges, some of which are known only by their own CRC32C. Over
 * GF(2), {@code crc(a || b) = crc(a) * x^(8 * length(b)) + crc(b)}. Not thread-safe.
 */
final class CombinedCrc {
  /** In a polynomial, the highest bit is the coefficient of x^0. */
  private static final int ONE = 0x80000000;

  private static final int CASTAGNOLI_POLYNOMIAL = 0x82f63b78;

  /** Element {@code [position][digit]} is x^(8 * digit * 256^position). */
  private static final int[][] POWERS = computePowers();

  private final CRC32C suffixCrc = new CRC32C();
  private int suffixBytes;
  private int prefixCrc;

  void addBytes(ByteBuffer bytes) {
    suffixBytes += bytes.remaining();
    suffixCrc.update(bytes);
  }

  /** Adds a range of {@code sizeBytes} whose CRC32C is {@code crc}. */
  void addRange(int crc, int sizeBytes) {
    prefixCrc = shiftCrc(takeCrc(), sizeBytes) ^ crc;
  }

  /** Returns the CRC32C of the ranges since the previous call, which total less than 4 GiB. */
  int takeCrc() {
    int crc = shiftCrc(prefixCrc, suffixBytes) ^ (int) suffixCrc.getValue();
    suffixCrc.reset();
    suffixBytes = 0;
    prefixCrc = 0;
    return crc;
  }

  private static int shiftCrc(int crc, int sizeBytes) {
    int product = crc;
    for (int position = 0; position < Integer.BYTES && product != 0; position++) {
      product =
          multiplyPolynomials(POWERS[position][(sizeBytes >>> (8 * position)) & 0xff], product);
    }
    return product;
  }

  private static int multiplyPolynomials(int first, int second) {
    int product = 0;
    int term = second;
    for (int coefficients = first; coefficients != 0; coefficients <<= 1) {
      product ^= term & (coefficients >> 31);
      term = (term >>> 1) ^ (CASTAGNOLI_POLYNOMIAL & -(term & 1));
    }
    return product;
  }

  private static int[][] computePowers() {
    int[][] powers = new int[Integer.BYTES][256];
    int base = ONE >>> Byte.SIZE;
    for (int[] row : powers) {
      int power = ONE;
      for (int digit = 0; digit < row.length; digit++) {
        row[digit] = power;
        power = multiplyPolynomials(power, base);
      }
      base = power;
    }
    return powers;
  }
}
