package io.puffinwal.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SnapshotStreamsTest {
  @Test
  void onlyReadsThatConsumeBytesAreProgress() {
    AtomicInteger progressCount = new AtomicInteger();
    ByteArrayInputStream input =
        SnapshotStreams.createInput(new byte[3], 3, progressCount::incrementAndGet);
    byte[] buffer = new byte[8];

    assertThat(input.read(buffer, 0, 0)).isZero();
    assertThat(input.read()).isZero();
    assertThat(input.read(buffer, 0, 8)).isEqualTo(2);
    assertThat(input.read()).isEqualTo(-1);
    assertThat(input.read(buffer, 0, 8)).isEqualTo(-1);

    assertThat(progressCount).hasValue(2);
  }
}
