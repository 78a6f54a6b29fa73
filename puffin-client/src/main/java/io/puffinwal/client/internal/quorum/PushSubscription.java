package io.puffinwal.client.internal.quorum;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.StreamTable;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.GrantCredit;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Subscribe;
import io.puffinwal.runtime.rpc.NodeChannel;
import org.jspecify.annotations.Nullable;

/**
 * One subscription to one voter of a quorum log. It ends at the first irregularity, and its owner
 * then subscribes again. Not thread-safe.
 */
public final class PushSubscription implements StreamTable.Handler, SubscriptionTable.Subscription {
  /** Why a subscription has ended. */
  public enum EndCause {
    /**
     * The connection is lost, or the node no longer serves the partition. The view is unaffected.
     */
    NODE_UNAVAILABLE,
    /** The replica is behind, damaged or overloaded, and another one may not be. */
    REPLICA_FAILED,
    /** The records are discarded, or the confirmed tombstone generation has expired. */
    VIEW_OUTDATED
  }

  /** Receives the events of a subscription. */
  public interface Listener {
    /** Handles verified committed records, which are valid only during the call. */
    void handlePush(RecordBatch records);

    /** Called at most once, last, unless the owner cancels the subscription. */
    void handleEnd(EndCause cause);
  }

  /** A channel that is slow again within this time has not recovered from the previous delay. */
  private static final int RECOVERY_TICKS = 40;

  private final ClusterView cluster;
  private final SubscriptionTable table;
  private final QuorumLogId id;
  private final NodeChannel channel;
  private final Listener listener;
  private final long streamId;
  private final boolean hasUntriedVoter;
  private boolean hasDeliveredRecords;

  /** The tick of the subscription's start, or the last one in which its channel was slow. */
  private long lastSlowTick;

  private long nextIndex;
  private boolean isEnded;

  private PushSubscription(
      ClusterView cluster,
      SubscriptionTable table,
      NodeChannel channel,
      Subscribe request,
      boolean hasUntriedVoter,
      Listener listener) {
    this.hasUntriedVoter = hasUntriedVoter;
    this.cluster = cluster;
    this.table = table;
    this.channel = channel;
    this.listener = listener;
    id = request.id();
    lastSlowTick = cluster.getTick();
    nextIndex = request.startIndexInclusive();
    streamId = cluster.getStreams().register(this);
  }

  /**
   * Subscribes to the first responsive voter, counting from the preferred zone plus {@code
   * zoneOffset}. Returns null if there is none.
   */
  public static @Nullable PushSubscription subscribe(
      ClusterView cluster,
      SubscriptionTable table,
      Subscribe request,
      int zoneOffset,
      Listener listener) {
    Route route = cluster.getControlRoute(request.id().partition());
    int firstZoneIndex = cluster.getPreferredZoneIndex(request.id()) + zoneOffset;
    for (int step = 0; step < route.getZoneCount(); step++) {
      NodeChannel channel =
          route.getChannel(Math.floorMod(firstZoneIndex + step, route.getZoneCount()));
      if (channel != null && channel.isResponsive()) {
        boolean hasUntriedVoter = zoneOffset + step < route.getZoneCount() - 1;
        PushSubscription subscription =
            new PushSubscription(cluster, table, channel, request, hasUntriedVoter, listener);
        if (channel.send(subscription.streamId, request)) {
          table.addSubscription(channel, subscription);
          return subscription;
        }
        cluster.getStreams().unregister(subscription.streamId);
      }
    }
    cluster.suspectStaleState();
    return null;
  }

  public QuorumLogId getId() {
    return id;
  }

  /**
   * Leaves for a voter that may be faster. Once all have been tried, the reader's own link is the
   * likely cause, and leaving would only transfer the pushes in flight again.
   */
  @Override
  public void handleSlowChannel() {
    boolean isNewDelay = hasDeliveredRecords && cluster.getTick() - lastSlowTick >= RECOVERY_TICKS;
    lastSlowTick = cluster.getTick();
    if (hasUntriedVoter || isNewDelay) {
      end(EndCause.NODE_UNAVAILABLE);
    }
  }

  /** Returns true while a message, which may be a push of this subscription, is arriving. */
  public boolean isReceivingMessage() {
    return channel.isReceivingMessage();
  }

  /** Adds credit and renews the confirmed tombstone generation. */
  public void grantCredit(int creditBytes, long confirmedTombstoneGeneration) {
    if (!isEnded
        && !channel.send(streamId, new GrantCredit(creditBytes, confirmedTombstoneGeneration))) {
      end(EndCause.NODE_UNAVAILABLE);
    }
  }

  /** Ends the subscription without calling the listener. */
  public void cancel() {
    if (!isEnded) {
      isEnded = true;
      table.removeSubscription(channel, this);
      cluster.getStreams().unregister(streamId);
      channel.cancelStream(streamId);
    }
  }

  @Override
  public void handleStreamMessage(NodeChannel source, Message message) {
    if (!(message instanceof Records push) || push.result() != Result.OK) {
      cluster.suspectStaleState();
      end(
          switch (message instanceof Records refusal ? refusal.result() : Result.NOT_STORED) {
            case NOT_VOTER -> EndCause.NODE_UNAVAILABLE;
            case NOT_STORED -> EndCause.REPLICA_FAILED;
            default -> EndCause.VIEW_OUTDATED;
          });
      return;
    }
    RecordBatch records = push.records().slice(nextIndex, Long.MAX_VALUE);
    if (records.count() == 0) {
      return;
    }
    if (!id.isMetadataLog() && records.firstIndex() != nextIndex) {
      end(EndCause.REPLICA_FAILED);
    } else if (!records.isIntact(id)) {
      cluster.getCounters().add(Counters.Name.CHECKSUM_FAILURES, 1);
      end(EndCause.REPLICA_FAILED);
    } else {
      nextIndex = records.getEndIndex();
      hasDeliveredRecords = true;
      listener.handlePush(records);
    }
  }

  @Override
  public void handleChannelLoss() {
    end(EndCause.NODE_UNAVAILABLE);
  }

  private void end(EndCause cause) {
    if (!isEnded) {
      cancel();
      listener.handleEnd(cause);
    }
  }
}
