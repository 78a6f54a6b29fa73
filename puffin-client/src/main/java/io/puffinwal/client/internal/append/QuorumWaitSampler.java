package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.placement.QuorumWaitMonitor;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.Arrays;

/** Sums one stream's quorum waits between two ticks. Not thread-safe. */
final class QuorumWaitSampler {
  private final Route route;
  private final long[] waitNanosByZone;
  private long firstAckNanos;
  private int frameCount;

  QuorumWaitSampler(Route route) {
    this.route = route;
    waitNanosByZone = new long[route.getZoneCount()];
  }

  /** Adds a frame whose quorum the voter of {@code zoneIndex} has completed at {@code nowNanos}. */
  void recordFrame(Frame frame, int zoneIndex, long nowNanos) {
    waitNanosByZone[zoneIndex] += nowNanos - frame.firstAckNanos;
    firstAckNanos += frame.firstAckNanos - frame.sentNanos;
    frameCount++;
  }

  void reportSamples(QuorumWaitMonitor monitor) {
    for (int zoneIndex = 0; frameCount > 0 && zoneIndex < waitNanosByZone.length; zoneIndex++) {
      NodeChannel channel = route.getChannel(zoneIndex);
      if (channel != null) {
        monitor.recordSample(
            channel.getNodeId(),
            waitNanosByZone[zoneIndex] / frameCount,
            firstAckNanos / frameCount);
      }
    }
    Arrays.fill(waitNanosByZone, 0);
    firstAckNanos = 0;
    frameCount = 0;
  }
}
