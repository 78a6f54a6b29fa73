package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when, and on which connection, each voter gets a stream's frames. With a spare voter, the
 * quorum's copies go first on a congested link. Without one, every commit waits for the slowest
 * connection, so a late voter's frames are hedged on another one. Neither affects safety: nodes
 * accept frames in any order, and any number of times. The measurements are in journal/hedging.md.
 * Not thread-safe.
 */
final class SendPolicy {

  /** An acknowledgement is late this long after it was due. */
  private static final long LATE_NANOS = Duration.ofMillis(10).toNanos();

  /** Connections to one node often share a stalled path, so one alternative is not enough. */
  private static final int CHANNEL_COUNT = 4;

  /** The inverse of the share of traffic that hedges may repeat; more saturates a busy link. */
  private static final int HEDGE_COST_FACTOR = 20;

  /** The greatest span of traffic that a burst of hedges may repeat. */
  private static final long HEDGE_BURST_NANOS = 15 * LATE_NANOS;

  /** Lets a lasting rise of the latency stop counting as congestion. */
  private static final long BASE_LATENCY_NANOS_PER_TICK = Duration.ofMillis(1).toNanos();

  private final ClusterView cluster;
  private final Route route;
  private final List<VoterProgress> voters;
  private final StreamSender sender;
  private long baseLatencyNanos = Long.MAX_VALUE / 2;

  /** The hedge budget accrues from this time on. */
  private long budgetStartNanos = Long.MIN_VALUE;

  SendPolicy(ClusterView cluster, Route route, List<VoterProgress> voters, StreamSender sender) {
    this.cluster = cluster;
    this.route = route;
    this.voters = voters;
    this.sender = sender;
  }

  void recordCommitLatency(long latencyNanos) {
    baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
  }

  /**
   * Sends the deferred frames that are due. A spare voter that is behind gets one frame more than
   * was added, so that its backlog does not congest the link.
   *
   * @param firstFrame the oldest uncommitted frame
   * @param newFrameCount the frames that have been added since the last call
   */
  void sendDueFrames(@Nullable Frame firstFrame, int newFrameCount) {
    int readyZones = findReadyZones();
    int quorumZones = readyZones;
    while (Integer.bitCount(quorumZones) > route.getQuorumSize()) {
      quorumZones &= ~(1 << findSlowestZone(quorumZones, newFrameCount));
    }
    long nowNanos = cluster.getLoop().getNanoTime();
    int spareFrameCount = newFrameCount + 1;
    if (isLinkCongested(firstFrame, nowNanos)) {
      spareFrameCount = 0;
    } else if (firstFrame != null && isVoterLate(firstFrame, nowNanos)) {
      spareFrameCount = Integer.MAX_VALUE;
      if (readyZones == quorumZones) {
        hedgeFrames(firstFrame, readyZones & ~firstFrame.acknowledgedZones, nowNanos);
      }
    }
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      boolean isRequired = (quorumZones >> zoneIndex & 1) != 0 || !route.isQuorum(readyZones);
      sender.sendDeferredFrames(
          zoneIndex,
          isRequired ? Integer.MAX_VALUE : (readyZones >> zoneIndex & 1) * spareFrameCount);
    }
  }

  /**
   * Connects ahead of a hedge, and returns voters to the route's channel when they need no other.
   */
  void handleTick(@Nullable Frame firstFrame, boolean isIdle) {
    baseLatencyNanos += BASE_LATENCY_NANOS_PER_TICK;
    boolean mayHedge =
        !isIdle
            && route.getTrafficClass() == TrafficClass.APPEND
            && Integer.bitCount(route.getResponsiveZones()) <= route.getQuorumSize();
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      NodeChannel channel = sender.findChannel(zoneIndex);
      if (mayHedge && channel != null && channel.isResponsive()) {
        // One handshake per tick, because all writers of the node lose their spare voter at once.
        cluster
            .getHedgeChannel(channel.getNodeId(), (int) (cluster.getTick() % CHANNEL_COUNT))
            .connect();
      } else if (voters.get(zoneIndex).channelIndex != 0) {
        sender.switchChannel(zoneIndex, 0, firstFrame);
      }
    }
  }

  /** Returns true if the voter trails because this policy defers its frames. */
  boolean isDeferring(int zoneIndex) {
    return !voters.get(zoneIndex).deferredFrames.isEmpty()
        && (findReadyZones() >> zoneIndex & 1) != 0;
  }

  private int findReadyZones() {
    return route.getWritableZones() & route.getResponsiveZones();
  }

  private int findSlowestZone(int zoneMask, int newFrameCount) {
    int slowestIndex = Integer.numberOfTrailingZeros(zoneMask);
    for (int zones = zoneMask; zones != 0; zones &= zones - 1) {
      int zoneIndex = Integer.numberOfTrailingZeros(zones);
      // A deferral shows in the acknowledgements only a round trip later. The new frames are
      // queued for every voter, so only older entries are a deferral.
      if (voters.get(zoneIndex).deferredFrames.getEntryCount() > newFrameCount) {
        return zoneIndex;
      }
      if (voters.get(zoneIndex).answeredEnd < voters.get(slowestIndex).answeredEnd) {
        slowestIndex = zoneIndex;
      }
    }
    return slowestIndex;
  }

  /** Returns true if all voters are late, so the cause is on the path that they share. */
  private boolean isLinkCongested(@Nullable Frame firstFrame, long nowNanos) {
    Frame frame = firstFrame;
    while (frame != null && frame.acknowledgedZones != 0) {
      frame = frame.next;
    }
    return frame != null && nowNanos - frame.sentNanos > baseLatencyNanos + LATE_NANOS;
  }

  private static boolean isVoterLate(Frame frame, long nowNanos) {
    return frame.acknowledgedZones != 0 && nowNanos - frame.firstAckNanos > LATE_NANOS;
  }

  private void hedgeFrames(Frame firstFrame, int lateZones, long nowNanos) {
    budgetStartNanos = Math.max(budgetStartNanos, nowNanos - HEDGE_COST_FACTOR * HEDGE_BURST_NANOS);
    // Most short delays end by themselves, so they may use only a third of the budget.
    boolean isShortDelay = nowNanos - firstFrame.firstAckNanos < 2 * LATE_NANOS;
    long reserveNanos = isShortDelay ? HEDGE_COST_FACTOR * HEDGE_BURST_NANOS * 2 / 3 : 0;
    long costNanos = HEDGE_COST_FACTOR * (nowNanos - firstFrame.sentNanos);
    for (int zones = lateZones; zones != 0; zones &= zones - 1) {
      int zoneIndex = Integer.numberOfTrailingZeros(zones);
      VoterProgress voter = voters.get(zoneIndex);
      if (route.getTrafficClass() == TrafficClass.APPEND
          && nowNanos > voter.nextHedgeNanos
          // The frames in flight must be all that the voter lacks, or they would arrive as a gap.
          && voter.answeredEnd == firstFrame.sequence
          && budgetStartNanos + costNanos + reserveNanos <= nowNanos) {
        budgetStartNanos += costNanos;
        voter.nextHedgeNanos =
            nowNanos + firstFrame.firstAckNanos - firstFrame.sentNanos + LATE_NANOS;
        sender.switchChannel(zoneIndex, (voter.channelIndex + 1) % CHANNEL_COUNT, firstFrame);
      }
    }
  }
}
