package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.StreamTable;
import io.puffinwal.client.internal.quorum.SubscriptionTable;
import io.puffinwal.client.internal.reader.ReadService;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.ChangedLogs;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.WatchLogs;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the logs of one partition under a prefix. It subscribes to one voter's changes and then
 * lists the partition, and repeats both only if that subscription ends. Without a subscription the
 * consumer would miss new logs, so a lasting refusal fails its scope. Not thread-safe.
 */
final class PartitionWatch implements StreamTable.Handler, SubscriptionTable.Subscription {
  /** Receives each log at least once after each change of its metadata log. */
  interface Listener {
    void handleListedLog(LogName log, ReplicaState metadataLog);

    void handleChangedLog(LogName log);
  }

  private static final long NO_TICK = -1;

  private final ClusterView cluster;
  private final ReadService reads;
  private final Scope scope;
  private final WatchLogs request;
  private final Listener listener;
  private final Backoff backoff = new Backoff(NodeChannel.TICK, Duration.ofSeconds(1));
  private @Nullable NodeChannel channel;
  private @Nullable Scope listing;
  private boolean isListed;
  private long streamId;
  private int zoneIndex;

  // The refusals since a voter last accepted the watch.
  private final Map<NodeChannel, Failure> refusalsByChannel = new HashMap<>();
  private long limitRefusalTick = NO_TICK;

  PartitionWatch(
      ClusterView cluster, ReadService reads, Scope scope, WatchLogs request, Listener listener) {
    this.cluster = cluster;
    this.reads = reads;
    this.scope = scope.createChild();
    this.request = request;
    this.listener = listener;
    this.scope.addEndListener(this::cancel);
  }

  void start() {
    Route route = cluster.getControlRoute(request.partition());
    failIfRefused(route);
    if (scope.isEnded()) {
      return;
    }
    NodeChannel voter = route.findResponsiveChannel(zoneIndex++ + request.partition());
    if (voter != null) {
      streamId = cluster.getStreams().register(this);
      if (voter.send(streamId, request)) {
        channel = voter;
        reads.getSubscriptions().addSubscription(voter, this);
        return;
      }
      cluster.getStreams().unregister(streamId);
    }
    handleChannelLoss();
  }

  /** Reports all logs again, from a listing that starts after this call. */
  void repeatListing() {
    isListed = false;
    if (listing != null) {
      listing.end();
      startListing();
    }
  }

  /** Returns true if a listing has ended since the start or the last {@link #repeatListing}. */
  boolean isListed() {
    return isListed;
  }

  void stop() {
    scope.end();
  }

  @Override
  public void handleStreamMessage(NodeChannel source, Message message) {
    if (!(message instanceof ChangedLogs changes)) {
      if (message instanceof Failure failure) {
        recordRefusal(source, failure);
      }
      handleChannelLoss();
      return;
    }
    refusalsByChannel.clear();
    limitRefusalTick = NO_TICK;
    if (listing == null) {
      startListing();
    }
    changes.names().forEach(listener::handleChangedLog);
  }

  @Override
  public void handleChannelLoss() {
    cancel();
    cluster.suspectStaleState();
    backoff.scheduleRetry(cluster.getLoop(), this::start);
  }

  private void startListing() {
    listing = scope.createChild();
    reads.listPartition(
        listing,
        request.partition(),
        request.prefix(),
        listener::handleListedLog,
        () -> {
          isListed = true;
          backoff.resetDelay();
        });
  }

  private void recordRefusal(NodeChannel voter, Failure failure) {
    refusalsByChannel.put(voter, failure);
    if (!failure.isRequestLimit()) {
      return;
    }
    limitRefusalTick = limitRefusalTick == NO_TICK ? cluster.getTick() : limitRefusalTick;
    Duration refusalDuration = NodeChannel.TICK.multipliedBy(cluster.getTick() - limitRefusalTick);
    if (refusalDuration.compareTo(cluster.getSettings().operationTimeout()) >= 0
        && hasTriedEveryVoter()) {
      scope.fail(
          new RequestRefusedException(
              "No voter accepts the consumer's watch for new logs: partition=%d nodeId=%s. %s"
                  .formatted(request.partition(), voter.getNodeId(), failure.description())));
    }
  }

  private boolean hasTriedEveryVoter() {
    Route route = cluster.getControlRoute(request.partition());
    return IntStream.range(0, route.getZoneCount())
        .mapToObj(route::getChannel)
        .allMatch(
            voter ->
                voter == null || !voter.isResponsive() || refusalsByChannel.containsKey(voter));
  }

  /**
   * Fails the scope if no quorum is left beside the voters that deny the watch or the connection.
   */
  private void failIfRefused(Route route) {
    int refusingZones = 0;
    for (int index = 0; index < route.getZoneCount(); index++) {
      NodeChannel voter = route.getChannel(index);
      Failure failure =
          voter == null
              ? null
              : voter.getLastFailure() != null
                  ? voter.getLastFailure()
                  : refusalsByChannel.get(voter);
      if (failure != null && ClusterView.isPermanent(failure)) {
        refusingZones |= 1 << index;
        if (route.intersectsEveryQuorum(refusingZones)) {
          scope.fail(new RequestRefusedException(failure.description()));
        }
      }
    }
  }

  private void cancel() {
    if (channel != null) {
      reads.getSubscriptions().removeSubscription(channel, this);
      cluster.getStreams().unregister(streamId);
      channel.cancelStream(streamId);
      channel = null;
    }
    if (listing != null) {
      listing.end();
      listing = null;
    }
  }
}
