package io.puffinwal.client.internal.placement;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures one event loop's appends, for the flush trigger, the read window and the placement. See
 * journal/delay-estimator.md. Not thread-safe.
 *
 * <p>A node's <em>delay</em> is measured against the other voters. A pause of this process between
 * two acknowledgements looks the same, so it counts only above the delay of this event loop. It is
 * the greater of its <em>quorum wait</em>, the time that commits wait for it after the first
 * acknowledgement, and its <em>lag</em>, the whole ticks by which it trails even if no commit
 * waits.
 */
public final class DelayEstimator implements Watcher {
  /** Exceeds the difference between the round trips to the own zone and to another. */
  private static final long MIN_WAIT_NANOS = Duration.ofMillis(4).toNanos();

  /** Only ticks with a commit have a sample, so one stall of any length affects at most two. */
  private static final int SUSTAINED_WAIT_TICKS = 3;

  /** A shorter lag is a stall, or a replacement of a voter that ends by itself. */
  private static final int SUSTAINED_LAG_TICKS = 10;

  /** A pause between two ticks delays neither, so this loop's delay needs many samples. */
  private static final int OWN_DELAY_TICKS = 2 * AffinityPlacement.TICKS_PER_SECOND;

  /** Nothing measures a node that this client has left, so its last delay counts for this long. */
  private static final int MEMORY_TICKS = 60 * AffinityPlacement.TICKS_PER_SECOND;

  /**
   * The last samples of one delay, which by default counts once it recurs in about half of them.
   */
  private static final class DelayHistory {
    private final int sustainedCount;
    private final long[] sampleNanos;
    private int sampleIndex;
    long sustainedNanos;
    long peakNanos;

    DelayHistory(int sustainedCount) {
      this(sustainedCount, 2 * sustainedCount + 2);
    }

    DelayHistory(int sustainedCount, int sampleCount) {
      this.sustainedCount = sustainedCount;
      sampleNanos = new long[sampleCount];
    }

    void addSample(long nanos) {
      sampleIndex = (sampleIndex + 1) % sampleNanos.length;
      sampleNanos[sampleIndex] = nanos;
      long[] sorted = sampleNanos.clone();
      Arrays.sort(sorted);
      sustainedNanos = sorted[sorted.length - sustainedCount];
      peakNanos = sustainedNanos == 0 ? 0 : sorted[sorted.length - 1];
    }
  }

  private static final class NodeDelay {
    final DelayHistory waits = new DelayHistory(SUSTAINED_WAIT_TICKS);
    final DelayHistory lags = new DelayHistory(SUSTAINED_LAG_TICKS);
    long lastSampleTick;

    /** The number of ticks with a commit since the last significant wait or lag. */
    long undelayedSampleCount;

    /** Rises in each sampled tick with a delay, and falls in each one without. */
    long delayedTickCount;

    /** The end of the last whole second without a delay. */
    long undelayedTick;

    // The observations of the current tick.
    int frameCount;
    long totalWaitNanos;
    long totalFirstAckNanos;
    long lagTicks = -1;

    long getSustainedNanos() {
      return Math.max(waits.sustainedNanos, lags.sustainedNanos);
    }
  }

  private static final NodeDelay NO_DELAY = new NodeDelay();

  private final ClusterView cluster;
  private final Map<String, NodeDelay> delayByNodeId = new HashMap<>();
  private final DelayHistory ownDelays = new DelayHistory(SUSTAINED_WAIT_TICKS, OWN_DELAY_TICKS);
  private long lastTickNanos;
  private long meanRoundTripNanos;

  public DelayEstimator(ClusterView cluster) {
    this.cluster = cluster;
    lastTickNanos = cluster.getLoop().getNanoTime();
    cluster.addWatcher(this);
  }

  /** Records the time from sending a frame to its commit at {@code nowNanos}. */
  public void recordRoundTrip(long roundTripNanos, long nowNanos) {
    meanRoundTripNanos += (roundTripNanos - meanRoundTripNanos) / 8;
    cluster.getReadWindow().recordCommit(roundTripNanos, nowNanos);
  }

  /**
   * Records a frame whose quorum the voter of {@code lastZoneIndex} has completed.
   *
   * @param firstAckNanos from the send to the first acknowledgement. A shorter wait is not worth a
   *     move
   * @param waitNanos from the first acknowledgement to the commit
   */
  public void recordQuorumWait(Route route, int lastZoneIndex, long firstAckNanos, long waitNanos) {
    List<Member> members = route.getMembership().members();
    for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
      NodeDelay delay = getOrCreateDelay(members.get(zoneIndex).nodeId());
      delay.frameCount++;
      delay.totalFirstAckNanos += firstAckNanos;
      delay.totalWaitNanos += zoneIndex == lastZoneIndex ? waitNanos : 0;
    }
  }

  /** Records that {@code nodeId} lacks a frame that others acknowledged {@code lagTicks} ago. */
  public void recordLag(String nodeId, long lagTicks) {
    NodeDelay delay = getOrCreateDelay(nodeId);
    delay.lagTicks = Math.max(delay.lagTicks, lagTicks);
  }

  /** Discards the samples of a node that this client uses again. */
  public void resetDelay(String nodeId) {
    delayByNodeId.remove(nodeId);
  }

  /** Returns a moving average of the time from sending a frame to its commit. */
  public long getMeanRoundTripNanos() {
    return meanRoundTripNanos;
  }

  /** Returns the delay that recurs in the node's last samples, or 0 if it is negligible. */
  long getDelayNanos(String nodeId) {
    return selectSignificantNanos(delayByNodeId.getOrDefault(nodeId, NO_DELAY).getSustainedNanos());
  }

  /**
   * Returns a node's {@code delayNanos}, or 0 if this event loop is recurrently delayed as long.
   */
  long selectSignificantNanos(long delayNanos) {
    return delayNanos > ownDelays.sustainedNanos ? delayNanos : 0;
  }

  /** Returns by how many the node's recent ticks with a delay outnumber those without. */
  long getDelayedTickCount(String nodeId) {
    return delayByNodeId.getOrDefault(nodeId, NO_DELAY).delayedTickCount;
  }

  /**
   * Returns the greatest sample of a delay that recurs, otherwise 0. Destinations are judged by
   * this, so that writers do not alternate between equally slow nodes. If {@code currentNodeId} has
   * been fast since, the delay did not follow this writer, and may have ended, so it is ignored.
   */
  long getPeakDelayNanos(String nodeId, String currentNodeId) {
    NodeDelay delay = delayByNodeId.getOrDefault(nodeId, NO_DELAY);
    return delay.lastSampleTick < delayByNodeId.getOrDefault(currentNodeId, NO_DELAY).undelayedTick
        ? 0
        : Math.max(delay.waits.peakNanos, delay.lags.peakNanos);
  }

  @Override
  public void handleTick() {
    long nowNanos = cluster.getLoop().getNanoTime();
    ownDelays.addSample(Math.max(0, nowNanos - lastTickNanos - NodeChannel.TICK.toNanos()));
    lastTickNanos = nowNanos;
    delayByNodeId.values().removeIf(old -> cluster.getTick() - old.lastSampleTick > MEMORY_TICKS);
    for (NodeDelay delay : delayByNodeId.values()) {
      if (delay.frameCount > 0) {
        boolean isSignificant =
            delay.totalWaitNanos
                > Math.max(MIN_WAIT_NANOS * delay.frameCount, delay.totalFirstAckNanos);
        delay.waits.addSample(isSignificant ? delay.totalWaitNanos / delay.frameCount : 0);
        delay.undelayedSampleCount =
            isSignificant || delay.lagTicks > 0 ? 0 : delay.undelayedSampleCount + 1;
        if (delay.undelayedSampleCount >= AffinityPlacement.TICKS_PER_SECOND) {
          delay.undelayedTick = cluster.getTick();
        }
      }
      if (delay.lagTicks >= 0) {
        delay.lags.addSample(delay.lagTicks * NodeChannel.TICK.toNanos());
      }
      if (delay.frameCount > 0 || delay.lagTicks >= 0) {
        delay.delayedTickCount =
            Math.max(
                0,
                delay.delayedTickCount
                    + (selectSignificantNanos(delay.getSustainedNanos()) > 0 ? 1 : -1));
      }
      delay.frameCount = 0;
      delay.totalWaitNanos = 0;
      delay.totalFirstAckNanos = 0;
      delay.lagTicks = -1;
    }
  }

  private NodeDelay getOrCreateDelay(String nodeId) {
    NodeDelay delay = delayByNodeId.computeIfAbsent(nodeId, key -> new NodeDelay());
    delay.lastSampleTick = cluster.getTick();
    return delay;
  }
}
