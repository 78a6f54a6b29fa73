package io.puffinwal.protocol.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
  @ParameterizedTest
  @CsvSource({"0s,0", "250us,250000", "1.5s,1500000000", "2m,120000000000", "10ms,10000000"})
  void parsesAndFormatsDuration(String text, long nanos) {
    assertThat(Units.parseDuration(text)).isEqualTo(Duration.ofNanos(nanos));
    assertThat(Units.formatDuration(Duration.ofNanos(nanos))).isEqualTo(text);
  }

  @ParameterizedTest
  @CsvSource({"0B,0", "1000B,1000", "1.5KiB,1536", "8GiB,8589934592", "100MiB,104857600"})
  void parsesAndFormatsByteSize(String text, long byteCount) {
    assertThat(Units.parseByteSize(text)).isEqualTo(byteCount);
    assertThat(Units.formatByteSize(byteCount)).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "5", "-1s", "5 parsecs", "1e3s", "99999999999999d", "9999999999TiB"})
  void namesInvalidValueInError(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Units.parseDuration(text))
        .withMessageContaining("'" + text + "'");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Units.parseByteSize(text))
        .withMessageContaining("'" + text + "'");
  }
}
