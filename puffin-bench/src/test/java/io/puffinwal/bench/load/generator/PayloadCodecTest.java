package io.puffinwal.bench.load.generator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PayloadCodecTest {
  private final PayloadCodec codec = new PayloadCodec("run");
  private final byte[] buffer = new byte[1024 + PayloadCodec.PADDING_BYTES];

  @ParameterizedTest
  @ValueSource(ints = {32, 33, 39, 100, 1024})
  void detectsEverySingleBitFlip(int length) {
    codec.writeRecord(buffer, length, 7, 3, 42, -5);
    assertThat(codec.isIntact(ByteBuffer.wrap(buffer, 0, length), 7, 42)).isTrue();

    for (int bit = 0; bit < length * Byte.SIZE; bit++) {
      byte[] altered = buffer.clone();
      altered[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(codec.isIntact(ByteBuffer.wrap(altered, 0, length), 7, 42))
          .as("bit %d", bit)
          .isFalse();
    }
  }

  @Test
  void rejectsRecordOfAnotherLogSequenceLengthOrRun() {
    codec.writeRecord(buffer, 100, 7, 3, 42, 0);

    assertThat(codec.isIntact(ByteBuffer.wrap(buffer, 0, 100), 8, 42)).isFalse();
    assertThat(codec.isIntact(ByteBuffer.wrap(buffer, 0, 100), 7, 43)).isFalse();
    assertThat(codec.isIntact(ByteBuffer.wrap(buffer, 0, 99), 7, 42)).isFalse();
    assertThat(new PayloadCodec("other").isIntact(ByteBuffer.wrap(buffer, 0, 100), 7, 42))
        .isFalse();
  }

  @Test
  void consecutiveRecordsAreIncompressible() throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var deflater = new DeflaterOutputStream(compressed)) {
      for (int sequence = 0; sequence < 1000; sequence++) {
        codec.writeRecord(buffer, 1024, 7, 1, sequence, 0);
        deflater.write(buffer, 0, 1024);
      }
    }

    assertThat(compressed.size()).isGreaterThan(1000 * 1000);
  }
}
