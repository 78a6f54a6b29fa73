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
 * ping at a time, however many subscriptions it has. Not thread-safe.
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
    for (NodeChannel channel : channels) {
      channel.markNeeded();
      if (!channel.isResponsive()) {
        // The answer to a ping may be queued behind a large push.
        notifySubscriptions(
            channel,
            channel.isReceivingMessage()
                ? Subscription::handleSlowChannel
                : Subscription::handleChannelLoss);
      }
    }
  }

  @Override
  public void handleReconnect(NodeChannel channel) {
    notifySubscriptions(channel, Subscription::handleChannelLoss);
  }

  private void notifySubscriptions(NodeChannel channel, Consumer<Subscription> handler) {
    List.copyOf(subscriptionsByChannel.getOrDefault(channel, Set.of())).forEach(handler);
  }
}
