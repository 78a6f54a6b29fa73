package io.puffinwal.storage.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class CombinedCrcTest {
  @Test
  void equalsCrcOfConcatenatedRanges() {
    Random random = new Random(1);
    byte[] bytes = new byte[20 << 20];
    random.nextBytes(bytes);
    CombinedCrc combinedCrc = new CombinedCrc();
    for (int round = 0; round < 300; round++) {
      CRC32C expectedCrc = new CRC32C();
      for (int rangeCount = random.nextInt(6); rangeCount > 0; rangeCount--) {
        int length = random.nextInt(bytes.length) >> random.nextInt(26);
        int offset = random.nextInt(bytes.length - length);
        expectedCrc.update(bytes, offset, length);
        if (random.nextBoolean()) {
          combinedCrc.addBytes(ByteBuffer.wrap(bytes, offset, length));
        } else {
          CRC32C rangeCrc = new CRC32C();
          rangeCrc.update(bytes, offset, length);
          combinedCrc.addRange((int) rangeCrc.getValue(), length);
        }
      }

      assertThat(combinedCrc.takeCrc()).isEqualTo((int) expectedCrc.getValue());
    }
  }
}
