package io.puffinwal.bench.history.record;

import java.util.SplittableRandom;

/** Derives a record's size and bytes from its identity, so that any reader can verify them. */
public final class Payloads {
  private static final long HASH_MULTIPLIER = 0xD6E8FEB86659FD93L;

  private Payloads() {}

  /** Returns incompressible bytes: usually up to 1 KiB, sometimes none, rarely up to 1 MiB. */
  public static byte[] createPayload(String log, long epoch, long sequence) {
    var random =
        new SplittableRandom(
            (log.hashCode() * HASH_MULTIPLIER + epoch) * HASH_MULTIPLIER + sequence);
    int sizeClass = random.nextInt(50_000);
    int byteCount;
    if (sizeClass == 0) {
      byteCount = random.nextInt(1 << 20);
    } else if (sizeClass <= 50) {
      byteCount = random.nextInt(64 << 10);
    } else if (sizeClass <= 150) {
      byteCount = 0;
    } else {
      byteCount = random.nextInt(8, 1024);
    }
    byte[] payload = new byte[byteCount];
    random.nextBytes(payload);
    return payload;
  }
}
