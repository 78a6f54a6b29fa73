package io.puffinwal.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DepartureHistoryTest {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final DepartureHistory history = new DepartureHistory();

  @Test
  void reportsTheDepartureOfMostOfTheLoadForAMinute() {
    history.recordDeparture(100, 300, -SECOND_NANOS);
    history.recordDeparture(100, 200, -SECOND_NANOS);
    assertThat(history.hasLostWriters(0)).isFalse();

    history.recordDeparture(100, 100, 0);

    assertThat(history.hasLostWriters(60 * SECOND_NANOS)).isTrue();
    assertThat(history.hasLostWriters(61 * SECOND_NANOS)).isFalse();
    assertThat(history.hasRecentDeparture(61 * SECOND_NANOS)).isFalse();
  }

  @Test
  void isolatedDeparturesDoNotAddUp() {
    assertThat(history.hasRecentDeparture(0)).isFalse();

    history.recordDeparture(100, 0, 0);
    history.recordDeparture(100, 0, 6 * SECOND_NANOS);

    assertThat(history.hasLostWriters(6 * SECOND_NANOS)).isFalse();
    assertThat(history.hasRecentDeparture(6 * SECOND_NANOS)).isTrue();
  }
}
