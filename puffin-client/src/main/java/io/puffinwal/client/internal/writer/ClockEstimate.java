package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.append.LogClock;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.message.StatusResponse;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * R28: the time that one round of responses shows.
 *
 * @param isPrecise whether the round took at most {@link #MAX_ROUND_NANOS}
 * @param hasQuorum whether the clocks of a quorum agree with each other
 * @param isLocalTime whether {@code clock} starts at this process's wall clock
 */
record ClockEstimate(LogClock clock, boolean isPrecise, boolean hasQuorum, boolean isLocalTime) {
  /** The duration of a round adds to the error of one second that a response has. */
  static final long MAX_ROUND_NANOS = 500_000_000;

  /**
   * Takes the median of this process's clock and those of the quorum that agrees best, or of all
   * votes if none agrees. A node's clock counts as this process's time, moved into the interval
   * that its response permits.
   *
   * @param sentNanos a time before the requests of {@code votes}
   */
  static ClockEstimate computeEstimate(
      WriterContext context, long sentNanos, List<Vote<StatusResponse>> votes, int quorumSize) {
    Instant now = context.cluster().getLoop().getWallClockTime();
    return computeEstimate(context, now, sentNanos, votes, quorumSize);
  }

  /** Uses {@code now} instead of this process's wall clock. */
  static ClockEstimate computeEstimate(
      WriterContext context,
      Instant now,
      long sentNanos,
      List<Vote<StatusResponse>> votes,
      int quorumSize) {
    long steadyNanos = context.scheduler().getClock().getNanoTime();
    long nowNanos = context.cluster().getLoop().getNanoTime();
    long localMillis = now.toEpochMilli();
    long intervalMillis = 1000 + (nowNanos - sentNanos) / LogClock.NANOS_PER_MILLI;
    long[] nodeMillis =
        votes.stream()
            .mapToLong(vote -> TimeUnit.SECONDS.toMillis(vote.response().wallClockSeconds()))
            .map(millis -> millis + Math.min(intervalMillis, Math.max(0, localMillis - millis)))
            .sorted()
            .toArray();
    long[] selectedMillis = nodeMillis;
    long minSpreadMillis = Long.MAX_VALUE;
    for (int index = 0; index + quorumSize <= nodeMillis.length; index++) {
      long spreadMillis = nodeMillis[index + quorumSize - 1] - nodeMillis[index];
      if (spreadMillis <= intervalMillis && spreadMillis < minSpreadMillis) {
        minSpreadMillis = spreadMillis;
        selectedMillis = Arrays.copyOfRange(nodeMillis, index, index + quorumSize);
      }
    }
    long[] millis =
        LongStream.concat(LongStream.of(localMillis), Arrays.stream(selectedMillis))
            .sorted()
            .toArray();
    long medianMillis = millis[(millis.length - 1) / 2];
    return new ClockEstimate(
        new LogClock(
            Math.max(1, medianMillis),
            steadyNanos - now.getLong(ChronoField.NANO_OF_SECOND) % LogClock.NANOS_PER_MILLI),
        nowNanos - sentNanos <= MAX_ROUND_NANOS,
        minSpreadMillis != Long.MAX_VALUE,
        medianMillis == localMillis);
  }

  boolean isConclusive() {
    return isPrecise && hasQuorum;
  }
}
