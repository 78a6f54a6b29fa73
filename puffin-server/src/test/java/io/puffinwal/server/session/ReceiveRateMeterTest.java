package io.puffinwal.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiveRateMeterTest {
  private long nowNanos = -1_000_000_000;
  private boolean isReported;

  @ParameterizedTest
  @CsvSource({"0.9, false, false", "1.1, false, true", "0.45, true, false", "0.55, true, true"})
  void reportsOnlyRatesAboveTheThreshold(double rateFactor, boolean isEncrypted, boolean expected) {
    ReceiveRateMeter meter = new ReceiveRateMeter(() -> nowNanos, () -> isReported = true);
    int frameBytes = (int) (rateFactor * ReceiveRateMeter.HIGH_BYTES_PER_SECOND / 1000);

    for (int count = 0; count < 3000; count++) {
      nowNanos += 1_000_000;
      meter.recordFrame(frameBytes, isEncrypted);
    }

    assertThat(isReported).isEqualTo(expected);
  }
}
