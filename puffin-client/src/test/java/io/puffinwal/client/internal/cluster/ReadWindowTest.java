package io.puffinwal.client.internal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.Read;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ReadWindowTest {
  private final ReadWindow window = new ReadWindow();
  private long nowNanos;

  @Test
  void limitsOnlyAClientThatAppends() {
    assertThat(window.getWindowBytes(nowNanos)).isEqualTo(Read.WINDOW_BYTES);
    window.recordCommit(1_000_000, nowNanos);
    assertThat(window.getWindowBytes(nowNanos)).isEqualTo(ReadWindow.MIN_BYTES);
    assertThat(window.getWindowBytes(Duration.ofSeconds(2).toNanos())).isEqualTo(Read.WINDOW_BYTES);
  }

  @Test
  void shrinksWhileCommitsAreDelayedButNotAfterALastingChange() {
    assertThat(runRoundTrips(40, 2)).isEqualTo(Read.WINDOW_BYTES);
    assertThat(runRoundTrips(10, 20)).isEqualTo(ReadWindow.MIN_BYTES);
    assertThat(runRoundTrips(1000, 20)).isEqualTo(Read.WINDOW_BYTES);
  }

  private int runRoundTrips(int roundTripCount, int latencyMillis) {
    long latencyNanos = Duration.ofMillis(latencyMillis).toNanos();
    for (int count = 0; count < roundTripCount; count++) {
      nowNanos += latencyNanos;
      window.recordCommit(latencyNanos, nowNanos);
      window.recordPage(window.getWindowBytes(nowNanos), nowNanos);
    }
    return window.getWindowBytes(nowNanos);
  }
}
