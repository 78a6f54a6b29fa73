package io.puffinwal.client.internal.cluster;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetClusterState;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Fetches the cluster state from the configured endpoints: at first, and again whenever no known
 * node is reachable. Asks one more endpoint after each failure and at each tick. Not thread-safe.
 */
final class EndpointProbe {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final List<NodeChannel> channels = new ArrayList<>();
  private final Set<NodeChannel> pendingChannels = new LinkedHashSet<>();
  private final Map<NodeChannel, Failure> failures = new LinkedHashMap<>();
  private final Consumer<ClusterState> onState;
  private final Consumer<Failure> onRefusal;
  private int nextIndex;
  private boolean isClosed;

  EndpointProbe(
      EventLoop loop,
      Network network,
      List<String> endpoints,
      UUID clusterId,
      Consumer<ClusterState> onState,
      Consumer<Failure> onRefusal) {
    this.onState = onState;
    this.onRefusal = onRefusal;
    ChannelListener listener = new ChannelListener() {};
    for (String address : endpoints) {
      channels.add(
          new NodeChannel(loop, network, address, clusterId, "", TrafficClass.CONTROL, listener));
    }
    nextIndex = loop.getRandom().nextInt(channels.size());
    askNextEndpoint();
  }

  void advanceTick() {
    channels.forEach(NodeChannel::advanceTick);
    askNextEndpoint();
  }

  /** Returns why no endpoint has answered so far. */
  String describeProblem() {
    List<String> problems = new ArrayList<>();
    for (NodeChannel channel : channels.subList(0, Math.min(3, channels.size()))) {
      Failure failure = failures.get(channel);
      problems.add(
          failure == null ? channel.getAddress() + ": no response" : failure.description());
    }
    return "no endpoint is reachable (" + String.join("; ", problems) + ")";
  }

  void close() {
    isClosed = true;
    channels.forEach(NodeChannel::close);
  }

  private void askNextEndpoint() {
    NodeChannel channel = channels.get(nextIndex);
    nextIndex = (nextIndex + 1) % channels.size();
    if (!isClosed && pendingChannels.add(channel)) {
      channel.request(
          new GetClusterState(), REQUEST_TIMEOUT, response -> handleResponse(channel, response));
    }
  }

  private void handleResponse(NodeChannel channel, Message response) {
    pendingChannels.remove(channel);
    if (isClosed) {
      return;
    }
    if (response instanceof ClusterStateResponse stateResponse) {
      onState.accept(stateResponse.state());
    } else if (response instanceof Failure failure) {
      boolean isFirstFailure = failures.put(channel, failure) == null;
      if (failures.size() == channels.size()) {
        failures.values().stream()
            .filter(candidate -> candidate.code() != Failure.Code.UNAVAILABLE)
            .findFirst()
            .filter(refusal -> refusal.code() != Failure.Code.WRONG_IDENTITY || isUnanimous())
            .ifPresent(onRefusal);
      } else if (isFirstFailure) {
        askNextEndpoint();
      }
    }
  }

  /** One reused address may lead to another cluster while the other endpoints are restarting. */
  private boolean isUnanimous() {
    return failures.values().stream()
        .allMatch(failure -> failure.code() != Failure.Code.UNAVAILABLE);
  }
}
