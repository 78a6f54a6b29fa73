package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Without a spare voter, every commit waits for the slowest connection, so a late voter's frames
 * continue on another one. The measurements are in journal/hedging.md. Not thread-safe.
 */
final class FrameHedger {
  /** An acknowledgement is late this long after the first voter's. */
  private static final long LATE_NANOS = Duration.ofMillis(10).toNanos();

  /** Connections to one node often share a stalled path, so one alternative is not enough. */
  private static final int CHANNEL_COUNT = 4;

  /** The inverse of the share of traffic that hedges may repeat; more saturates a busy link. */
  private static final int HEDGE_COST_FACTOR = 20;

  /** The greatest span of traffic that a burst of hedges may repeat. */
  private static final long HEDGE_BURST_NANOS = 15 * LATE_NANOS;

  private final ClusterView cluster;
  private final Route route;
  private final List<Voter> voters;
  private final StreamSender sender;

  /** The hedge budget accrues from this time on. */
  private long budgetStartNanos = Long.MIN_VALUE;

  FrameHedger(ClusterView cluster, Route route, List<Voter> voters, StreamSender sender) {
    this.cluster = cluster;
    this.route = route;
    this.voters = voters;
    this.sender = sender;
  }

  /**
   * Connects ahead of a hedge, and returns voters to the route's channel when they need no other.
   */
  void handleTick(boolean isIdle) {
    boolean mayHedge = !isIdle && mayHedge();
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      NodeChannel channel = sender.findChannel(zoneIndex);
      if (mayHedge && channel != null && channel.isResponsive()) {
        // One handshake per tick, because all writers of the node lose their spare voter at once.
        cluster
            .getHedgeChannel(channel.getNodeId(), (int) (cluster.getTick() % CHANNEL_COUNT))
            .connect();
      } else if (voters.get(zoneIndex).channelIndex != 0) {
        sender.switchChannel(zoneIndex, 0);
      }
    }
  }

  /** Hedges the voters that are late for {@code firstFrame}, the oldest one in flight. */
  void hedgeLateVoters(@Nullable Frame firstFrame) {
    if (firstFrame == null || firstFrame.acknowledgedZones == 0) {
      return;
    }
    long nowNanos = cluster.getLoop().getNanoTime();
    long lateNanos = nowNanos - firstFrame.firstAckNanos;
    if (lateNanos <= LATE_NANOS || !mayHedge()) {
      return;
    }
    budgetStartNanos = Math.max(budgetStartNanos, nowNanos - HEDGE_COST_FACTOR * HEDGE_BURST_NANOS);
    // Most short delays end by themselves, so they may use only a third of the budget.
    long reserveNanos =
        lateNanos < 2 * LATE_NANOS ? HEDGE_COST_FACTOR * HEDGE_BURST_NANOS * 2 / 3 : 0;
    long costNanos = HEDGE_COST_FACTOR * (nowNanos - firstFrame.sentNanos);
    int lateZones = route.getResponsiveZones() & ~firstFrame.acknowledgedZones;
    for (int zones = lateZones; zones != 0; zones &= zones - 1) {
      int zoneIndex = Integer.numberOfTrailingZeros(zones);
      Voter voter = voters.get(zoneIndex);
      if (nowNanos > voter.nextHedgeNanos
          && voter.state == Voter.State.REPLICATE
          // The frames in flight must be all that the voter lacks, or it would skip the others.
          && voter.answeredEnd == firstFrame.sequence
          && budgetStartNanos + costNanos + reserveNanos <= nowNanos) {
        budgetStartNanos += costNanos;
        voter.nextHedgeNanos =
            nowNanos + firstFrame.firstAckNanos - firstFrame.sentNanos + LATE_NANOS;
        sender.switchChannel(zoneIndex, (voter.channelIndex + 1) % CHANNEL_COUNT);
      }
    }
  }

  private boolean mayHedge() {
    return route.getTrafficClass() == TrafficClass.APPEND
        && Integer.bitCount(route.getResponsiveZones()) <= route.getQuorumSize();
  }
}
