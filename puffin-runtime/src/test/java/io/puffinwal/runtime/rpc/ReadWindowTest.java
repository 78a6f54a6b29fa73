package io.puffinwal.runtime.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.Read;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ReadWindowTest {
  private static final int PHASE_MILLIS = 10_000;

  private final ReadWindow window = new ReadWindow(ReadWindow.DEFAULT_MIN_BYTES);

  @Test
  void limitsOnlyAClientThatAppends() {
    assertThat(window.getWindowBytes(0)).isEqualTo(Read.WINDOW_BYTES);

    window.recordCommit(1_000_000, 0);
    assertThat(window.getWindowBytes(0)).isEqualTo(ReadWindow.DEFAULT_MIN_BYTES);

    assertThat(window.getWindowBytes(Duration.ofSeconds(2).toNanos())).isEqualTo(Read.WINDOW_BYTES);
  }

  /**
   * A fluid model of one link, with a commit per millisecond. A replay starts in the second phase,
   * in which commits also take {@code addedMillis} longer, as they do without a spare zone.
   */
  @ParameterizedTest
  @CsvSource({
    "125, 2, 1, 0",
    "125, 2, 1, 5",
    "125, 5, 10, 0",
    "125, 15, 10, 5",
    "1000, 2, 1, 0",
    "1000, 2, 10, 5"
  })
  void usesTheSpareBandwidthWithAShortQueue(
      int megabytesPerSecond, int roundTripMillis, int jitterMillis, int addedMillis) {
    Random random = new Random(1);
    double bytesPerMilli = megabytesPerSecond * 1000.0;
    double[] queueMillis = new double[2 * PHASE_MILLIS];
    double deliveredBytes = 0;
    for (int millis = roundTripMillis; millis < queueMillis.length; millis++) {
      long nowNanos = millis * 1_000_000L;
      double latencyMillis = roundTripMillis + jitterMillis * random.nextDouble();
      if (millis >= PHASE_MILLIS) {
        double transferMillis = window.getWindowBytes(nowNanos) / bytesPerMilli;
        double pathMillis = roundTripMillis + jitterMillis / 2.0;
        int sizeBytes = (int) (bytesPerMilli * Math.min(1, transferMillis / pathMillis));
        queueMillis[millis] = Math.max(0, transferMillis - pathMillis);
        window.recordPage(sizeBytes);
        deliveredBytes += sizeBytes;
        latencyMillis += addedMillis + queueMillis[millis - roundTripMillis];
      }
      window.recordCommit((long) (latencyMillis * 1e6), nowNanos);
    }

    Arrays.sort(queueMillis);
    assertThat(deliveredBytes / (bytesPerMilli * PHASE_MILLIS)).isGreaterThan(0.7);
    assertThat(queueMillis[queueMillis.length - PHASE_MILLIS / 100])
        .isLessThan(8.0 + roundTripMillis);
  }

  /** A mass takeover adds 20 ms to every commit for a second. The link carries 125 MB/s. */
  @Test
  void doesNotReplaceATransientDelayWithAQueue() {
    long queueNanos = 0;
    for (int millis = 0; millis < 4000; millis++) {
      long nowNanos = millis * 1_000_000L;
      if (millis >= 1000) {
        queueNanos = Math.max(0, 8L * window.getWindowBytes(nowNanos) - 5_000_000);
        window.recordPage(Math.min(125_000, window.getWindowBytes(nowNanos) / 5));
      }
      long takeoverNanos = millis / 1000 == 1 ? 20_000_000 : 0;
      window.recordCommit(5_000_000 + takeoverNanos + queueNanos, nowNanos);
      if (millis >= 3000) {
        assertThat(queueNanos).isLessThan(13_000_000);
      }
    }
  }

  /** Pages from a busy disk arrive together, several intervals apart, and form no queue. */
  @ParameterizedTest
  @ValueSource(ints = {10, 60, 100})
  void growsWhilePagesAreSlowAndCommitsAreNot(int pageLatencyMillis) {
    recordUndelayedCommits(0, pageLatencyMillis);

    assertThat(window.getWindowBytes(PHASE_MILLIS * 1_000_000L))
        .isGreaterThan(Read.WINDOW_BYTES / 2);
  }

  /** Busy disks delay the five heartbeats per second of a consumer group, and no page does. */
  @Test
  void jitterOfSparseCommitsDoesNotLimitAConsumer() {
    window.addConsumer();
    Random random = new Random(1);
    long sumBytes = 0;
    for (int index = 0; index < 100; index++) {
      long nowNanos = index * 200_000_000L;
      long jitterNanos = (long) (20e6 * random.nextExponential());
      window.recordCommit(2_000_000 + (index < 5 ? 0 : jitterNanos), nowNanos);
      window.recordPage(10 * window.getWindowBytes(nowNanos));
      sumBytes += window.getWindowBytes(nowNanos);
    }

    assertThat(sumBytes / 100).isGreaterThan(Read.WINDOW_BYTES * 3 / 4);
  }

  /** The link carries 10 MB/s, so a full window would delay a commit by 0.8 s. */
  @ParameterizedTest
  @CsvSource({"200, 180", "1, 70"})
  void consumerStillLimitsTheQueueOfASlowLink(int commitGapMillis, int maxQueueMillis) {
    window.addConsumer();
    for (long millis = 0; millis < 2 * PHASE_MILLIS; millis += commitGapMillis) {
      long nowNanos = millis * 1_000_000L;
      long queueNanos = millis == 0 ? 0 : 100L * window.getWindowBytes(nowNanos);
      window.recordCommit(2_000_000 + queueNanos, nowNanos);
      window.recordPage(10_000 * commitGapMillis);

      assertThat(queueNanos).isLessThan(maxQueueMillis * 1_000_000L);
    }
  }

  @Test
  void shrinksWhileUnused() {
    recordUndelayedCommits(0, 10);
    recordUndelayedCommits(PHASE_MILLIS, Integer.MAX_VALUE);

    assertThat(window.getWindowBytes(2 * PHASE_MILLIS * 1_000_000L))
        .isEqualTo(ReadWindow.DEFAULT_MIN_BYTES);
  }

  @Test
  void staysAtItsMinimumWhileTheLatencyRises() {
    var raised = new ReadWindow(2 << 20);
    for (long millis = 0; millis < 1000; millis++) {
      raised.recordCommit((millis + 1) * 1_000_000, millis * 1_000_000);

      assertThat(raised.getWindowBytes(millis * 1_000_000)).isEqualTo(2 << 20);
    }
  }

  private void recordUndelayedCommits(int startMillis, int pageLatencyMillis) {
    for (int millis = startMillis; millis < startMillis + PHASE_MILLIS; millis++) {
      long nowNanos = millis * 1_000_000L;
      window.recordCommit(2_000_000, nowNanos);
      if (millis % pageLatencyMillis == 0) {
        window.recordPage(window.getWindowBytes(nowNanos));
      }
    }
  }
}
