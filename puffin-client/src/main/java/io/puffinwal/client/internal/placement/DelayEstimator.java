package io.puffinwal.client.internal.placement;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures one event loop's appends, for the flush trigger, the read window and the placement. See
 * journal/delay-estimator.md. Not thread-safe.
 *
 * <p>A voter's <em>delay</em> has two parts. The first is measured against the other voters, and is
 * the greater of its <em>quorum wait</em>, the time that commits wait for it after the first
 * acknowledgement, and its <em>lag</em>, the whole ticks by which it trails even if no commit
 * waits. The second, <em>shared</em> part is the rise of the time to the first acknowledgement. The
 * distance to the voter's zone is no delay. A pause of this process looks the same, so a delay
 * counts only above that of this event loop.
 */
public final class DelayEstimator implements Watcher {
  /** Only ticks with a commit have a sample, so one stall of any length affects at most two. */
  private static final int STANDING_TICKS = 3;

  /** A shorter lag is a stall, or a replacement of a voter that ends by itself. */
  private static final int RECURRING_TICKS = 10;

  private static final int RECURRENCE_WINDOW_TICKS = 2 * RECURRING_TICKS + 2;

  /** A pause between two ticks delays neither, so this loop's delay needs many samples. */
  private static final int OWN_DELAY_TICKS = 2 * AffinityPlacement.TICKS_PER_SECOND;

  private static final int SAMPLE_EXPIRY_TICKS = 60 * AffinityPlacement.TICKS_PER_SECOND;

  /** The last samples of a duration, and the value that {@code sustainedCount} of them reach. */
  private static final class DelayHistory {
    private final int sustainedCount;
    private final long[] sampleNanos;
    private int sampleIndex;
    long sustainedNanos;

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
    }
  }

  private static final class NodeDelay {
    final DelayHistory minWaits = new DelayHistory(STANDING_TICKS, STANDING_TICKS);
    final DelayHistory meanWaits = new DelayHistory(RECURRING_TICKS, RECURRENCE_WINDOW_TICKS);
    final DelayHistory lags = new DelayHistory(RECURRING_TICKS, RECURRENCE_WINDOW_TICKS);
    long lastSampleTick;

    // The observations of the current tick.
    int frameCount;
    long totalWaitNanos;
    long minWaitNanos = Long.MAX_VALUE;
    long lagTicks = -1;

    void finishTick() {
      if (frameCount > 0) {
        minWaits.addSample(minWaitNanos);
        meanWaits.addSample(totalWaitNanos / frameCount);
      }
      if (lagTicks >= 0) {
        lags.addSample(lagTicks * NodeChannel.TICK.toNanos());
      }
      frameCount = 0;
      totalWaitNanos = 0;
      minWaitNanos = Long.MAX_VALUE;
      lagTicks = -1;
    }
  }

  private static final NodeDelay NO_DELAY = new NodeDelay();

  private final ClusterView cluster;
  private final Map<String, NodeDelay> delayByNodeId = new HashMap<>();
  private final DelayHistory ownDelays = new DelayHistory(STANDING_TICKS, OWN_DELAY_TICKS);
  private final DelayHistory minFirstAcks = new DelayHistory(STANDING_TICKS, STANDING_TICKS);
  private final Map<Integer, Long> minRoundTripNanosByZone = new HashMap<>();
  private long tickMinFirstAckNanos = Long.MAX_VALUE;

  /** The least time to a first acknowledgement since {@link #resetSharedDelay}. */
  private long baseFirstAckNanos = Long.MAX_VALUE;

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
   * @param firstAckNanos from the send to the first acknowledgement
   * @param waitNanos from the first acknowledgement to the commit
   */
  public void recordQuorumWait(Route route, int lastZoneIndex, long firstAckNanos, long waitNanos) {
    List<Member> members = route.getMembership().members();
    for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
      NodeDelay delay = getOrCreateDelay(members.get(zoneIndex).nodeId());
      long zoneWaitNanos = zoneIndex == lastZoneIndex ? waitNanos : 0;
      delay.frameCount++;
      delay.totalWaitNanos += zoneWaitNanos;
      delay.minWaitNanos = Math.min(delay.minWaitNanos, zoneWaitNanos);
    }
    tickMinFirstAckNanos = Math.min(tickMinFirstAckNanos, firstAckNanos);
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

  /** Records the round trip of a poll. The least one is the distance to the zone. */
  void recordZoneRoundTrip(int zoneIndex, long roundTripNanos) {
    minRoundTripNanosByZone.merge(zoneIndex, roundTripNanos, Math::min);
  }

  /** Returns what the last commits show about the path to a voter. */
  PathDelay getDelay(String nodeId, int zoneIndex) {
    NodeDelay delay = delayByNodeId.getOrDefault(nodeId, NO_DELAY);
    long standingNanos = Math.max(delay.minWaits.sustainedNanos, delay.lags.sustainedNanos);
    long waitNanos = Math.max(standingNanos, delay.meanWaits.sustainedNanos);
    long firstAckNanos = minFirstAcks.sustainedNanos;
    long sharedNanos = Math.max(0, firstAckNanos - baseFirstAckNanos);
    long baseNanos =
        Math.max(firstAckNanos - sharedNanos, minRoundTripNanosByZone.getOrDefault(zoneIndex, 0L));
    return new PathDelay(
        selectSignificantNanos(firstAckNanos + waitNanos - baseNanos),
        firstAckNanos + waitNanos,
        firstAckNanos + standingNanos - baseNanos >= PathDelay.MIN_NANOS,
        sharedNanos > waitNanos);
  }

  /** Returns true if the last tick had a sample of the node, so that its delay is up to date. */
  boolean hasFreshSample(String nodeId) {
    return cluster.getTick() - delayByNodeId.getOrDefault(nodeId, NO_DELAY).lastSampleTick <= 1;
  }

  /**
   * Call it at a move. A shared delay that outlasts the move belongs to this writer or to the whole
   * cluster, and causes no second move.
   */
  void resetSharedDelay() {
    baseFirstAckNanos = Math.max(baseFirstAckNanos, minFirstAcks.sustainedNanos);
  }

  /** Returns {@code delayNanos}, or 0 if it is negligible or this loop is delayed as long. */
  long selectSignificantNanos(long delayNanos) {
    return delayNanos > ownDelays.sustainedNanos ? PathDelay.selectSignificantNanos(delayNanos) : 0;
  }

  @Override
  public void handleTick() {
    long nowNanos = cluster.getLoop().getNanoTime();
    ownDelays.addSample(Math.max(0, nowNanos - lastTickNanos - NodeChannel.TICK.toNanos()));
    lastTickNanos = nowNanos;
    delayByNodeId
        .values()
        .removeIf(delay -> cluster.getTick() - delay.lastSampleTick > SAMPLE_EXPIRY_TICKS);
    delayByNodeId.values().forEach(NodeDelay::finishTick);
    if (tickMinFirstAckNanos != Long.MAX_VALUE) {
      minFirstAcks.addSample(tickMinFirstAckNanos);
      baseFirstAckNanos = Math.min(baseFirstAckNanos, tickMinFirstAckNanos);
      tickMinFirstAckNanos = Long.MAX_VALUE;
    }
  }

  private NodeDelay getOrCreateDelay(String nodeId) {
    NodeDelay delay = delayByNodeId.computeIfAbsent(nodeId, key -> new NodeDelay());
    delay.lastSampleTick = cluster.getTick();
    return delay;
  }
}
