package io.puffinwal.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FrameBuilderTest {
  @ParameterizedTest
  @CsvSource({
    "16384, 0, 1024",
    "16384, 1024, 4096",
    "16384, 16384, 16384",
    "16384, 2097152, 16384",
    "262144, 0, 262144"
  })
  void startsSmallFlushesWithSmallFrames(int frameBytes, int previousBytes, int expectedBytes) {
    assertThat(FrameBuilder.computeNextCapacity(frameBytes, previousBytes))
        .isEqualTo(expectedBytes);
  }
}
