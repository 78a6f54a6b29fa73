package io.puffinwal.server.repair;

import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.ProbeNode;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.server.join.SourceRouter;
import io.puffinwal.server.join.StallHistory;
import io.puffinwal.server.replica.NodeContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests that tombstones wait for (R15), through a third zone while the link to their
 * voter is down. Each response comes from that voter and follows the request. Not thread-safe.
 */
final class VoterRequests {
  /** The controller removes a failed voter earlier, so its failure causes no probes from here. */
  private static final Duration FORWARDING_DELAY = Duration.ofSeconds(5);

  /**
   * A channel is unresponsive after 200 ms, which a busy node often exceeds. Only a silence in two
   * consecutive rounds of anti-entropy fails the health check. See
   * journal/late-pings-fail-health.md.
   */
  private static final Duration MAX_TOLERATED_SILENCE = Duration.ofMillis(900);

  /**
   * Exceeds the silence after which a channel disconnects, and starts again with each response to
   * an earlier request. A voter that is only delayed therefore completes its requests.
   */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(6);

  private final NodeContext context;
  private final SourceRouter router;
  private final Map<String, Long> silenceStartNanosByNodeId = new HashMap<>();

  /** Failures of BULK connections while CONTROL answered. */
  private final StallHistory stalls;

  private final VoterFailures failures;

  VoterRequests(NodeContext context) {
    this.context = context;
    failures = new VoterFailures(context.loop());
    router = new SourceRouter(context);
    stalls = new StallHistory(context.loop());
  }

  VoterFailures getFailures() {
    return failures;
  }

  boolean isDirectlyReachable(String nodeId) {
    return (isBulkChannelResponsive(nodeId) || isBrieflySilent(nodeId))
        && findForwarderAfterStalls(nodeId) == null;
  }

  /**
   * Counts a request to an unresponsive node as failed, unless its connection is still open. An
   * idle node sends no later request whose success would clear the failure.
   */
  void recordUnsentRequest(String nodeId, MessageType type) {
    if (!isBulkChannelConnected(nodeId)) {
      failures.recordFailure(nodeId, type);
    }
  }

  private boolean isBulkChannelConnected(String nodeId) {
    return context.peers().getChannel(nodeId, TrafficClass.BULK).isConnected();
  }

  private boolean isBrieflySilent(String nodeId) {
    return isBulkChannelConnected(nodeId)
        && measureSilenceNanos(nodeId) < MAX_TOLERATED_SILENCE.toNanos();
  }

  /** Returns the time since the channel was first found unresponsive after its last response. */
  private long measureSilenceNanos(String nodeId) {
    long nowNanos = context.loop().getNanoTime();
    return nowNanos - silenceStartNanosByNodeId.computeIfAbsent(nodeId, _ -> nowNanos);
  }

  private boolean isBulkChannelResponsive(String nodeId) {
    NodeChannel channel = context.peers().getChannel(nodeId, TrafficClass.BULK);
    channel.connect();
    if (channel.isResponsive()) {
      silenceStartNanosByNodeId.remove(nodeId);
    }
    return channel.isResponsive();
  }

  /** Returns true if the node does not answer directly, but through a forwarder. */
  boolean isForwarded(String nodeId) {
    return !selectRecipient(nodeId).equals(nodeId);
  }

  /** {@code callback} receives the response or a failure. */
  void sendRequest(String nodeId, Message request, Consumer<Message> callback) {
    String recipientId = selectRecipient(nodeId);
    NodeChannel channel = context.peers().getChannel(recipientId, TrafficClass.BULK);
    channel.requestInOrder(
        recipientId.equals(nodeId) ? request : ProbeNode.wrapRequest(nodeId, request),
        REQUEST_TIMEOUT,
        response -> {
          if (response instanceof Failure && recipientId.equals(nodeId)) {
            recordStall(nodeId);
          } else if (recipientId.equals(nodeId)) {
            silenceStartNanosByNodeId.remove(nodeId);
          }
          if (response instanceof Failure) {
            failures.recordFailure(nodeId, request.getType());
          } else {
            failures.recordSuccess(nodeId, request.getType());
          }
          callback.accept(response);
        });
  }

  /** Ignores a failure that the node has sent, and one that affects CONTROL too. */
  private void recordStall(String nodeId) {
    if (!context.peers().getChannel(nodeId, TrafficClass.BULK).isResponsive()
        && router.isControlChannelResponsive(nodeId)) {
      stalls.recordStall(nodeId, context.loop().getNanoTime());
    }
  }

  private @Nullable String findForwarderAfterStalls(String nodeId) {
    return stalls.hasRepeatedStalls(nodeId) ? router.findForwarder(nodeId) : null;
  }

  private String selectRecipient(String nodeId) {
    String forwarderId = findForwarderAfterStalls(nodeId);
    if (forwarderId != null) {
      return forwarderId;
    }
    if (isBulkChannelResponsive(nodeId)) {
      return nodeId;
    }
    return measureSilenceNanos(nodeId) < FORWARDING_DELAY.toNanos()
        ? nodeId
        : router.selectRecipient(nodeId);
  }
}
