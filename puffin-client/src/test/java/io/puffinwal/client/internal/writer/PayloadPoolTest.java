package io.puffinwal.client.internal.writer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class PayloadPoolTest {
  private final PayloadPool pool = new PayloadPool();

  @Test
  void returnsArrayOfTheAccountedLengthForEverySize() {
    for (int payloadBytes = 0; payloadBytes < 20_000; payloadBytes++) {
      byte[] array = pool.acquireArray(payloadBytes);

      assertTrue(
          array.length >= payloadBytes && array.length <= payloadBytes * 1.25,
          "payloadBytes=" + payloadBytes + " length=" + array.length);
      assertEquals(PayloadPool.getArrayLength(payloadBytes), array.length);
      pool.releaseArray(array, payloadBytes);
    }
  }

  @Test
  void reusesReleasedArrayOnce() {
    byte[] array = pool.acquireArray(1000);
    pool.releaseArray(array, 1000);

    assertSame(array, pool.acquireArray(900));
    assertNotSame(array, pool.acquireArray(900));
  }
}
