package io.puffinwal.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreProbeTest {
  @ParameterizedTest
  @CsvSource({"3,4,false", "3,6,false", "3,7,true", "30,0,true"})
  void gracePeriodExtendsAShortPollTimeoutToTenSeconds(
      int pollTimeoutSeconds, int elapsedSeconds, boolean isExpectedUnanswered) {
    var nowNanos = new AtomicLong();
    var store =
        new MemoryStore() {
          @Override
          public boolean createObject(String key, byte[] content) throws IOException {
            throw new IOException("Injected failure");
          }
        };
    var probe =
        new StoreProbe(store, Duration.ZERO, Duration.ofSeconds(pollTimeoutSeconds), nowNanos::get);

    assertThatIOException().isThrownBy(probe::probeIfDue);
    nowNanos.set(TimeUnit.SECONDS.toNanos(elapsedSeconds));
    assertThatIOException().isThrownBy(probe::probeIfDue);

    assertThat(probe.isUnanswered()).isEqualTo(isExpectedUnanswered);
    probe.recordWrite();
    assertThat(probe.isUnanswered()).isFalse();
  }
}
