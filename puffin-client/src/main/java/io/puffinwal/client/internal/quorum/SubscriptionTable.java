package io.puffinwal.client.internal.quorum;

import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Watches the connections of all subscriptions of one event loop. A silent connection costs one
 * ping at a time, however many subscriptions it has.
 *
 * <p>Moving a connection's subscriptions is work for two nodes, and can itself make their pings
 * late. Each silence that has ended subscriptions therefore quadruples the silence that the
 * connection's next ones tolerate. Not thread-safe.
 */
public final class SubscriptionTable implements Watcher {
  /** A request that a node answers with pushes. */
  public interface Subscription {
    /** Called if its connection is silent or was lost. It must then remove itself. */
    void handleChannelLoss();

    /** Called at each tick in which a ping is overdue while a message is still arriving. */
    default void handleSlowChannel() {}
  }

  /** Bounds the pings of a client that follows logs on many nodes. They then take turns. */
  private static final int MAX_PINGS_PER_TICK = 4;

  /** The tolerated silence after the first loss, beyond that of an unresponsive channel. */
  private static final int MIN_TOLERATED_TICKS = 8;

  /** A channel disconnects after about this long in any case. */
  private static final int MAX_TOLERATED_TICKS = 128;

  /**
   * The tolerated silence halves after a minute without a late ping. Each tombstone generation
   * causes a burst of queries, so a shorter memory would be lost between two of them.
   */
  private static final int DECAY_TICKS = 1200;

  /** The recent late pings of one channel. */
  private static final class Silence {
    int toleratedTicks;
    int silentTicks;
    int responsiveTicks;

    /** Returns true if nothing is left to remember. */
    boolean advanceTick(boolean isResponsive) {
      silentTicks = isResponsive ? 0 : silentTicks + 1;
      responsiveTicks = isResponsive ? responsiveTicks + 1 : 0;
      if (responsiveTicks > 0 && responsiveTicks % DECAY_TICKS == 0) {
        toleratedTicks /= 2;
      }
      return toleratedTicks < MIN_TOLERATED_TICKS;
    }
  }

  private final Map<NodeChannel, Silence> silenceByChannel = new LinkedHashMap<>();
  private int nextPingIndex;
  private final Map<NodeChannel, Set<Subscription>> subscriptionsByChannel = new LinkedHashMap<>();

  public void addSubscription(NodeChannel channel, Subscription subscription) {
    subscriptionsByChannel.computeIfAbsent(channel, key -> new LinkedHashSet<>()).add(subscription);
  }

  public void removeSubscription(NodeChannel channel, Subscription subscription) {
    Set<Subscription> subscriptions = subscriptionsByChannel.get(channel);
    if (subscriptions != null && subscriptions.remove(subscription) && subscriptions.isEmpty()) {
      subscriptionsByChannel.remove(channel);
    }
  }

  @Override
  public void handleTick() {
    List<NodeChannel> channels = List.copyOf(subscriptionsByChannel.keySet());
    for (int count = Math.min(MAX_PINGS_PER_TICK, channels.size()); count > 0; count--) {
      nextPingIndex = (nextPingIndex + 1) % channels.size();
      // Pushes are not responses, so the channel would otherwise send only its keepalive.
      channels.get(nextPingIndex).expectMessage();
    }
    silenceByChannel
        .entrySet()
        .removeIf(entry -> entry.getValue().advanceTick(entry.getKey().isResponsive()));
    for (NodeChannel channel : channels) {
      channel.markNeeded();
      if (!channel.isResponsive()) {
        handleUnresponsiveChannel(channel);
      }
    }
  }

  @Override
  public void handleReconnect(NodeChannel channel) {
    notifySubscriptions(channel, Subscription::handleChannelLoss);
  }

  private void handleUnresponsiveChannel(NodeChannel channel) {
    if (channel.isReceivingMessage()) {
      // The answer to a ping may be queued behind a large push.
      notifySubscriptions(channel, Subscription::handleSlowChannel);
    } else if (channel.getLastFailure() != null) {
      notifySubscriptions(channel, Subscription::handleChannelLoss);
    } else {
      Silence silence = silenceByChannel.computeIfAbsent(channel, key -> new Silence());
      if (silence.silentTicks >= silence.toleratedTicks) {
        silence.toleratedTicks =
            Math.max(
                MIN_TOLERATED_TICKS, Math.min(MAX_TOLERATED_TICKS, 4 * silence.toleratedTicks));
        notifySubscriptions(channel, Subscription::handleChannelLoss);
      }
    }
  }

  private void notifySubscriptions(NodeChannel channel, Consumer<Subscription> handler) {
    List.copyOf(subscriptionsByChannel.getOrDefault(channel, Set.of())).forEach(handler);
  }
}
