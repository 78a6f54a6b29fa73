package io.puffinwal.server.repair;

import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.server.replica.NodeContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends small requests over the CONTROL connection to one node. It limits the requests in flight,
 * because a burst would be coalesced into packets that a wrong MTU drops. Not thread-safe.
 */
final class SmallRequestQueue {
  /** Four requests with log names of 255 bytes fit into a packet of 1,500 bytes. */
  private static final int MAX_PENDING_COUNT = 4;

  private record QueuedRequest(Message request, Consumer<Message> callback) {}

  private final NodeContext context;
  private final String nodeId;
  private final ArrayDeque<QueuedRequest> queuedRequests = new ArrayDeque<>();
  private int pendingCount;

  SmallRequestQueue(NodeContext context, String nodeId) {
    this.context = context;
    this.nodeId = nodeId;
  }

  /** {@code callback} receives the response, or the failure of this or an earlier request. */
  void sendRequest(Message request, Consumer<Message> callback) {
    queuedRequests.add(new QueuedRequest(request, callback));
    sendQueuedRequests();
  }

  private void sendQueuedRequests() {
    while (pendingCount < MAX_PENDING_COUNT && !queuedRequests.isEmpty()) {
      QueuedRequest queued = queuedRequests.remove();
      pendingCount++;
      context.requestPeer(
          nodeId,
          TrafficClass.CONTROL,
          queued.request(),
          response -> handleResponse(queued, response));
    }
  }

  private void handleResponse(QueuedRequest answered, Message response) {
    pendingCount--;
    if (response instanceof Failure) {
      // Consecutive timeouts would delay the queued requests long after the node's removal.
      List<QueuedRequest> failedRequests = List.copyOf(queuedRequests);
      queuedRequests.clear();
      failedRequests.forEach(failed -> failed.callback().accept(response));
    }
    answered.callback().accept(response);
    sendQueuedRequests();
  }
}
