package io.puffinwal.simulation.oracle;

import io.puffinwal.protocol.message.NodeTime;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import java.util.concurrent.TimeUnit;

/**
 * R28: no replica reports a timestamp beyond the clocks of all nodes, however the writers' clocks
 * jump. It needs clocks that do not drift.
 */
public final class TimestampChecker implements SimulatedNetwork.Observer {
  /** The longest round trip that a client accepts, the resolution, and an undetected jump. */
  private static final long MAX_ERROR_MILLIS = 10_000 + 1_000 + 500;

  private final Oracle oracle;

  /** The most that any node's clock has been ahead of the simulated time. */
  private long maxNodeLeadMillis;

  public TimestampChecker(Oracle oracle) {
    this.oracle = oracle;
  }

  @Override
  public void observeDelivery(Delivery delivery) {
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(oracle.scheduler.getNowNanos());
    if (delivery.message() instanceof NodeTime time) {
      maxNodeLeadMillis = Math.max(maxNodeLeadMillis, time.wallClockMillis() - nowMillis);
    } else if (delivery.message() instanceof StatusResponse status) {
      long nodeMillis = TimeUnit.SECONDS.toMillis(status.wallClockSeconds());
      maxNodeLeadMillis = Math.max(maxNodeLeadMillis, nodeMillis - nowMillis);
      long leadMillis = status.state().maxTimestampMillis() - nowMillis - maxNodeLeadMillis;
      oracle.require(
          leadMillis <= MAX_ERROR_MILLIS,
          Invariant.TIMESTAMP,
          "A timestamp is ahead of the clocks of all nodes: leadMillis =",
          leadMillis,
          delivery);
    }
  }
}
