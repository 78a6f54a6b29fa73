package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.StreamTable;
import io.puffinwal.client.internal.quorum.SubscriptionTable;
import io.puffinwal.client.internal.reader.ReadService;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Cancel;
import io.puffinwal.protocol.message.ChangedLogs;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.WatchLogs;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Finds the logs of one partition under a prefix. It subscribes to one voter's changes and then
 * lists the partition, and repeats both only if that subscription ends. Not thread-safe.
 */
final class PartitionWatch implements StreamTable.Handler, SubscriptionTable.Subscription {
  /** Receives each log at least once after each change of its metadata log. */
  interface Listener {
    void handleListedLog(LogName log, ReplicaState metadataLog);

    void handleChangedLog(LogName log);
  }

  private final ClusterView cluster;
  private final ReadService reads;
  private final Scope scope;
  private final WatchLogs request;
  private final Listener listener;
  private final Backoff backoff = new Backoff(NodeChannel.TICK, Duration.ofSeconds(1));
  private @Nullable NodeChannel channel;
  private @Nullable Scope listing;
  private long streamId;
  private int zoneIndex;

  PartitionWatch(
      ClusterView cluster, ReadService reads, Scope scope, WatchLogs request, Listener listener) {
    this.cluster = cluster;
    this.reads = reads;
    this.scope = scope;
    this.request = request;
    this.listener = listener;
    scope.addEndListener(this::cancel);
  }

  void start() {
    if (scope.isEnded()) {
      return;
    }
    NodeChannel voter =
        cluster
            .getControlRoute(request.partition())
            .findResponsiveChannel(zoneIndex++ + request.partition());
    if (voter != null) {
      channel = voter;
      streamId = cluster.getStreams().register(this);
      reads.getSubscriptions().addSubscription(voter, this);
    }
    if (voter == null || !voter.send(streamId, request)) {
      handleChannelLoss();
    }
  }

  @Override
  public void handleStreamMessage(NodeChannel source, Message message) {
    if (!(message instanceof ChangedLogs changes)) {
      handleChannelLoss();
      return;
    }
    if (listing == null) {
      listing = scope.createChild();
      reads.listPartition(
          listing,
          request.partition(),
          request.prefix(),
          listener::handleListedLog,
          backoff::resetDelay);
    }
    changes.names().forEach(listener::handleChangedLog);
  }

  @Override
  public void handleChannelLoss() {
    cancel();
    cluster.suspectStaleState();
    backoff.scheduleRetry(cluster.getLoop(), this::start);
  }

  private void cancel() {
    if (channel != null) {
      reads.getSubscriptions().removeSubscription(channel, this);
      cluster.getStreams().unregister(streamId);
      channel.send(streamId, new Cancel());
      channel = null;
    }
    if (listing != null) {
      listing.end();
      listing = null;
    }
  }
}
