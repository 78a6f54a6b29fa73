package io.puffinwal.server.repair;

import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.ProbeNode;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.server.join.SourceRouter;
import io.puffinwal.server.replica.NodeContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends the requests that tombstones wait for (R15), through a third zone while the link to their
 * voter is down. Each response comes from that voter and follows the request. Not thread-safe.
 */
final class VoterRequests {
  /** The controller removes a failed voter earlier, so its failure causes no probes from here. */
  private static final Duration FORWARDING_DELAY = Duration.ofSeconds(5);

  private final NodeContext context;
  private final SourceRouter router;
  private final Map<String, Long> silenceStartNanosByNodeId = new HashMap<>();

  VoterRequests(NodeContext context) {
    this.context = context;
    router = new SourceRouter(context);
  }

  boolean isDirectlyReachable(String nodeId) {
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

  /** {@code callback} receives the response, a failure, or the report of a forwarder of 0.3.0. */
  void sendRequest(String nodeId, Message request, Consumer<Message> callback) {
    String recipientId = selectRecipient(nodeId);
    context.requestPeer(
        recipientId,
        TrafficClass.BULK,
        recipientId.equals(nodeId) ? request : ProbeNode.wrapRequest(nodeId, request),
        callback);
  }

  private String selectRecipient(String nodeId) {
    if (isDirectlyReachable(nodeId)) {
      return nodeId;
    }
    long nowNanos = context.loop().getNanoTime();
    long silenceNanos = nowNanos - silenceStartNanosByNodeId.computeIfAbsent(nodeId, _ -> nowNanos);
    return silenceNanos < FORWARDING_DELAY.toNanos() ? nodeId : router.selectRecipient(nodeId);
  }
}
