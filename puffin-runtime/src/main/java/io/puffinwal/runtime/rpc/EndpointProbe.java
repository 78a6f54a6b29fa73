package io.puffinwal.runtime.rpc;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Fetches the cluster state from the configured endpoints: at first, and again whenever no known
 * node is reachable. Asks one more endpoint after each failure and at each tick. Not thread-safe.
 *
 * <p>Without a cluster id, as on loopback, it asks all endpoints at once, and refuses if two
 * answers name different clusters. See journal/required-cluster-id.md.
 */
public final class EndpointProbe {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** The longest wait for further answers after the first one, without a cluster id. */
  private static final int AGREEMENT_TIMEOUT_TICKS = 20;

  private final Message stateRequest;
  private final boolean isClusterKnown;

  /** A later failure removes no entry, so an outage cannot hide a disagreement. */
  private final Map<NodeChannel, ClusterState> states = new LinkedHashMap<>();

  private final List<NodeChannel> channels = new ArrayList<>();
  private final Set<NodeChannel> pendingChannels = new LinkedHashSet<>();
  private final Map<NodeChannel, Failure> failures = new LinkedHashMap<>();
  private final Consumer<ClusterState> onState;
  private final Consumer<Failure> onRefusal;
  private int nextIndex;
  private int ticksSinceFirstState;
  private boolean isClosed;

  public EndpointProbe(
      EventLoop loop,
      Network network,
      List<String> endpoints,
      UUID clusterId,
      Message stateRequest,
      Consumer<ClusterState> onState,
      Consumer<Failure> onRefusal) {
    this.stateRequest = stateRequest;
    this.onState = onState;
    this.onRefusal = onRefusal;
    ChannelListener listener = new ChannelListener() {};
    for (String address : endpoints) {
      channels.add(
          new NodeChannel(loop, network, address, clusterId, "", TrafficClass.CONTROL, listener));
    }
    nextIndex = loop.getRandom().nextInt(channels.size());
    isClusterKnown = !clusterId.equals(Hello.ANY_CLUSTER);
    for (int count = isClusterKnown ? 1 : channels.size(); count > 0; count--) {
      askNextEndpoint();
    }
  }

  public void advanceTick() {
    channels.forEach(NodeChannel::advanceTick);
    if (!states.isEmpty() && !isClosed) {
      ticksSinceFirstState++;
      evaluateStates();
    }
    askNextEndpoint();
  }

  /** Returns why no state has been accepted so far. */
  public String describeProblem() {
    if (!states.isEmpty()) {
      return "not all endpoints have answered; set the cluster id, so that one answer suffices";
    }
    List<String> problems = new ArrayList<>();
    for (NodeChannel channel : channels.subList(0, Math.min(3, channels.size()))) {
      Failure failure = failures.get(channel);
      problems.add(
          failure == null ? channel.getAddress() + ": no response" : failure.description());
    }
    return "no endpoint is reachable (" + String.join("; ", problems) + ")";
  }

  /**
   * Returns each endpoint's last failure if all have failed and none has answered, else nothing.
   */
  public List<Failure> listFailuresIfAllFailed() {
    return states.isEmpty() && failures.size() == channels.size()
        ? List.copyOf(failures.values())
        : List.of();
  }

  public void close() {
    isClosed = true;
    channels.forEach(NodeChannel::close);
  }

  private void askNextEndpoint() {
    NodeChannel channel = channels.get(nextIndex);
    nextIndex = (nextIndex + 1) % channels.size();
    if (!isClosed && pendingChannels.add(channel)) {
      channel.request(stateRequest, REQUEST_TIMEOUT, response -> handleResponse(channel, response));
    }
  }

  private void handleResponse(NodeChannel channel, Message response) {
    pendingChannels.remove(channel);
    if (isClosed) {
      return;
    }
    if (response instanceof ClusterStateResponse stateResponse) {
      states.put(channel, stateResponse.state());
      evaluateStates();
    } else if (response instanceof Failure failure) {
      boolean isFirstFailure = failures.put(channel, failure) == null;
      if (!states.isEmpty()) {
        evaluateStates();
      } else if (failures.size() == channels.size()) {
        failures.values().stream().filter(this::isRefusal).findFirst().ifPresent(onRefusal);
      } else if (isFirstFailure) {
        askNextEndpoint();
      }
    }
  }

  private void evaluateStates() {
    if (states.values().stream().map(ClusterState::clusterId).distinct().count() > 1) {
      onRefusal.accept(new Failure(Failure.Code.WRONG_IDENTITY, describeDisagreement()));
      return;
    }
    ClusterState state =
        Collections.max(states.values(), Comparator.comparingLong(ClusterState::version));
    if (isClusterKnown
        || ticksSinceFirstState >= AGREEMENT_TIMEOUT_TICKS
        || channels.stream().noneMatch(channel -> isAnswerNeeded(channel, state))) {
      onState.accept(state);
    }
  }

  /** A silent node of the cluster that has answered does not delay the client's start. */
  private boolean isAnswerNeeded(NodeChannel channel, ClusterState state) {
    return !states.containsKey(channel)
        && !failures.containsKey(channel)
        && state.nodes().values().stream()
            .noneMatch(node -> node.address().equals(channel.getAddress()));
  }

  private String describeDisagreement() {
    return "Endpoints belong to different clusters: %s. Correct the endpoints or set the cluster id."
        .formatted(
            states.entrySet().stream()
                .map(
                    entry ->
                        entry.getKey().getAddress()
                            + " has clusterId="
                            + entry.getValue().clusterId())
                .sorted()
                .collect(Collectors.joining(", ")));
  }

  private boolean isRefusal(Failure failure) {
    return switch (failure.code()) {
      case UNAVAILABLE -> false;
      case WRONG_IDENTITY -> isUnanimous(failure.code());
      // After nodes have exchanged addresses, no certificate matches until DNS has been updated.
      case UNVERIFIED_PEER -> !isClusterKnown && isUnanimous(failure.code());
      default -> true;
    };
  }

  /** One reused address may lead to another cluster while the other endpoints are restarting. */
  private boolean isUnanimous(Failure.Code code) {
    return failures.values().stream().allMatch(failure -> failure.code() == code);
  }
}
