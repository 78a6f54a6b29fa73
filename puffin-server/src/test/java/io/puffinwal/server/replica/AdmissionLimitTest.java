package io.puffinwal.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.NodeLoad;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class AdmissionLimitTest {
  private static final long WRITER_KIB_PER_SECOND = 1024;

  private final AdmissionLimit limit = new AdmissionLimit();
  private long nowNanos;

  @Test
  void delayOfAMinoritySetsNoLimit() {
    declareLoad(8, 5, 1);

    assertThat(limit.getMaxKibPerSecond()).isEqualTo(NodeLoad.NO_LIMIT);
  }

  @Test
  void limitWithoutAnArrivalEndsWithTheCongestion() {
    declareLoad(8, 8, 1);
    assertThat(getMaxWriterCount()).isEqualTo(7);

    declareLoad(8, 0, 1);

    assertThat(limit.getMaxKibPerSecond()).isEqualTo(NodeLoad.NO_LIMIT);
  }

  @Test
  void withdrawnReservationRetainsNoLimit() {
    limit.recordArrival(8 * WRITER_KIB_PER_SECOND, nowNanos);
    declareLoad(8, 8, 1);
    declareLoad(4, 0, 1);

    assertThat(limit.getMaxKibPerSecond()).isEqualTo(NodeLoad.NO_LIMIT);
  }

  @Test
  void limitAfterAnArrivalLastsUntilTheLoadHasBeenLowForAMinute() {
    overloadByArrival();

    declareLoad(8, 0, 600);
    declareLoad(2, 0, 59);
    assertThat(getMaxWriterCount()).isEqualTo(8);

    declareLoad(2, 0, 2);
    assertThat(limit.getMaxKibPerSecond()).isEqualTo(NodeLoad.NO_LIMIT);
  }

  @Test
  void greaterLoadWithoutADelayRefutesTheLimit() {
    overloadByArrival();

    declareLoad(9, 0, 4);

    assertThat(limit.getMaxKibPerSecond()).isEqualTo(NodeLoad.NO_LIMIT);
  }

  private void overloadByArrival() {
    limit.recordArrival(8 * WRITER_KIB_PER_SECOND, nowNanos);
    declareLoad(9, 9, 1);
  }

  private void declareLoad(int writerCount, int delayedCount, int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      limit.recordLoad(
          writerCount * WRITER_KIB_PER_SECOND, delayedCount * WRITER_KIB_PER_SECOND, nowNanos);
    }
  }

  private long getMaxWriterCount() {
    return limit.getMaxKibPerSecond() / WRITER_KIB_PER_SECOND;
  }
}
