package io.puffinwal.client.internal.clock;

import io.puffinwal.protocol.message.NodeTime;
import io.puffinwal.protocol.message.StatusResponse;
import java.util.concurrent.TimeUnit;

/**
 * The time in one node's response. The node's clock showed at least {@code minMillis} and at most
 * {@code maxMillis} at some moment after {@code sendTime}.
 *
 * @param sendTime a moment before the request was sent
 */
record TimeSample(ClockReading sendTime, long minMillis, long maxMillis) {
  /** A status has whole seconds. */
  static TimeSample fromStatus(ClockReading sendTime, StatusResponse response) {
    long millis = TimeUnit.SECONDS.toMillis(response.wallClockSeconds());
    return new TimeSample(sendTime, millis, millis + 1000);
  }

  static TimeSample fromNodeTime(ClockReading sendTime, NodeTime response) {
    return new TimeSample(sendTime, response.wallClockMillis(), response.wallClockMillis() + 1);
  }
}
