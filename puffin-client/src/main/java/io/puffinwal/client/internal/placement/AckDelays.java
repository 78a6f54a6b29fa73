package io.puffinwal.client.internal.placement;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.protocol.Limits;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Measures the <em>delay</em> of each node in use: by how much its acknowledgements recurrently
 * trail those of the fastest node, after the round trip to its zone is subtracted. Not thread-safe.
 */
final class AckDelays {
  /** A shorter delay does not endanger the latency target. */
  static final long MIN_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  /** Bounds the fastest node's latency in the comparison, so that equally slow nodes are seen. */
  private static final long MAX_REFERENCE_NANOS = Duration.ofMillis(25).toNanos();

  /** A shorter stall has one sample, at its end. */
  private static final long MIN_PENDING_NANOS = Duration.ofMillis(400).toNanos();

  private static final int RECURRENCE_COUNT = 3;
  private static final int NODE_WINDOW_TICKS = 8;

  /** A pause between two ticks delays neither, so this loop's delay needs many samples. */
  private static final int OWN_WINDOW_TICKS = 40;

  /** The last samples of one delay. */
  private static final class SampleWindow {
    private final long[] sampleNanos;
    private int sampleIndex;

    /** The greatest value that {@link #RECURRENCE_COUNT} samples have reached. */
    long recurringNanos;

    SampleWindow(int sampleCount) {
      sampleNanos = new long[sampleCount];
    }

    void addSample(long nanos) {
      sampleIndex = (sampleIndex + 1) % sampleNanos.length;
      sampleNanos[sampleIndex] = nanos;
      long[] sorted = sampleNanos.clone();
      Arrays.sort(sorted);
      recurringNanos = sorted[sorted.length - RECURRENCE_COUNT];
    }
  }

  private static final class NodeSamples {
    final SampleWindow delays = new SampleWindow(NODE_WINDOW_TICKS);
    long tickMaxNanos = -1;
    long lastLatencyNanos = Long.MAX_VALUE;
    long lastSampleTick;
    long lastActiveTick;
  }

  private record Peak(long delayNanos, long tick) {}

  private final ClusterView cluster;
  private final Map<String, NodeSamples> samplesByNodeId = new HashMap<>();
  private final Map<String, Peak> peakByNodeId = new HashMap<>();
  private final long[] roundTripNanosByZone = new long[Limits.MAX_ZONE_COUNT];
  private final SampleWindow ownDelays = new SampleWindow(OWN_WINDOW_TICKS);
  private long lastTickNanos;

  AckDelays(ClusterView cluster) {
    this.cluster = cluster;
    lastTickNanos = cluster.getLoop().getNanoTime();
    Arrays.fill(roundTripNanosByZone, Long.MAX_VALUE);
  }

  /** Ignores a node that the last {@link #finishTick} did not name. */
  void recordAckLatency(String nodeId, long latencyNanos, boolean isPending) {
    NodeSamples samples = samplesByNodeId.get(nodeId);
    if (samples == null) {
      return;
    }
    samples.lastActiveTick = cluster.getTick();
    if (!isPending || latencyNanos >= MIN_PENDING_NANOS) {
      samples.tickMaxNanos = Math.max(samples.tickMaxNanos, latencyNanos);
    }
  }

  /** Sets the least round trip to a zone in the last poll. Faster acknowledgements lower it. */
  void setRoundTrip(int zoneIndex, long roundTripNanos) {
    roundTripNanosByZone[zoneIndex] = roundTripNanos;
  }

  /** {@code nodeIds} are the voters in use that have not failed. */
  void finishTick(Set<String> nodeIds) {
    long nowNanos = cluster.getLoop().getNanoTime();
    ownDelays.addSample(Math.max(0, nowNanos - lastTickNanos - NodeChannel.TICK.toNanos()));
    lastTickNanos = nowNanos;
    peakByNodeId.keySet().retainAll(cluster.getState().nodes().keySet());
    samplesByNodeId.keySet().retainAll(nodeIds);
    long referenceNanos = MAX_REFERENCE_NANOS;
    for (String nodeId : nodeIds) {
      NodeSamples samples = samplesByNodeId.computeIfAbsent(nodeId, key -> new NodeSamples());
      if (samples.tickMaxNanos >= 0) {
        int zoneIndex = cluster.getState().getZoneIndex(nodeId);
        roundTripNanosByZone[zoneIndex] =
            Math.min(roundTripNanosByZone[zoneIndex], samples.tickMaxNanos);
        samples.lastLatencyNanos = samples.tickMaxNanos - roundTripNanosByZone[zoneIndex];
        samples.lastSampleTick = cluster.getTick();
        samples.tickMaxNanos = -1;
      }
      referenceNanos = Math.min(referenceNanos, samples.lastLatencyNanos);
    }
    for (String nodeId : nodeIds) {
      NodeSamples samples = samplesByNodeId.get(nodeId);
      if (samples != null && samples.lastSampleTick == cluster.getTick()) {
        long delayNanos = samples.lastLatencyNanos - referenceNanos;
        samples.delays.addSample(delayNanos > referenceNanos ? delayNanos : 0);
      }
    }
  }

  /** Returns true if the node had a frame to answer since the last tick. */
  boolean isActive(String nodeId) {
    NodeSamples samples = samplesByNodeId.get(nodeId);
    return samples != null && samples.lastActiveTick >= cluster.getTick() - 1;
  }

  /** Returns true if the last sample is well below the delay, as while a queue drains. */
  boolean isFalling(String nodeId) {
    NodeSamples samples = samplesByNodeId.get(nodeId);
    return samples != null && samples.lastLatencyNanos < 0.95 * samples.delays.recurringNanos;
  }

  /** Returns 0 for a node that is not in use, or whose delay is negligible. */
  long getDelayNanos(String nodeId) {
    NodeSamples samples = samplesByNodeId.get(nodeId);
    return samples == null ? 0 : selectSignificantNanos(samples.delays.recurringNanos);
  }

  /** A pause of this loop between two acknowledgements looks like a delay of the second node. */
  long selectSignificantNanos(long delayNanos) {
    return delayNanos > Math.max(MIN_DELAY_NANOS, 2 * ownDelays.recurringNanos) ? delayNanos : 0;
  }

  /** Remembers the delay for which shares leave a node. */
  void recordDeparture(String nodeId, long delayNanos) {
    long peakNanos = Math.max(delayNanos, getDepartureNanos(nodeId, Duration.ofSeconds(1)));
    peakByNodeId.put(nodeId, new Peak(peakNanos, cluster.getTick()));
  }

  /** Returns the delay of the last {@link #recordDeparture}, halved once per {@code halfLife}. */
  long getDepartureNanos(String nodeId, Duration halfLife) {
    Peak peak = peakByNodeId.get(nodeId);
    if (peak == null) {
      return 0;
    }
    double elapsedNanos = (double) (cluster.getTick() - peak.tick) * NodeChannel.TICK.toNanos();
    return (long) (peak.delayNanos * StrictMath.pow(0.5, elapsedNanos / halfLife.toNanos()));
  }
}
