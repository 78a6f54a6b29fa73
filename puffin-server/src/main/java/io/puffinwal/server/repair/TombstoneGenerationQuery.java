package io.puffinwal.server.repair;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.quorum.VoteCounter;
import io.puffinwal.server.replica.NodeContext;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * R15: raises this node's tombstone generation to that of every voter of one partition. It then
 * bounds the leases that the partition can have confirmed for segments that were deleted before the
 * query. A quorum would not suffice: a voter that has missed the seal can confirm a lease after its
 * answer. Single use. Not thread-safe.
 */
final class TombstoneGenerationQuery {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final NodeContext context;
  private final VoterRequests voterRequests;
  private final GetStatus request;
  private final Runnable onComplete;
  private int pendingCount;

  /** Any segment id yields the generation, so {@code name} need not belong to {@code partition}. */
  TombstoneGenerationQuery(
      NodeContext context,
      VoterRequests voterRequests,
      int partition,
      LogName name,
      Runnable onComplete) {
    this.context = context;
    this.voterRequests = voterRequests;
    this.onComplete = onComplete;
    request = new GetStatus(new QuorumLogId(name, partition, 1, 0), Long.MAX_VALUE);
  }

  /**
   * Retries until all voters and a majority of the members have answered. Last voters count toward
   * that majority, so that nodes whose joins wait for heap can still expire tombstones.
   */
  void sendRequests() {
    VoteCounter<Long> counter = new VoteCounter<>(context, request.id().partition());
    counter.addLocalResponse(context.table().getTombstoneGeneration());
    pendingCount = 1;
    Membership membership = counter.findMembership();
    if (membership != null) {
      boolean hasQuorum = membership.countVoters() >= membership.getQuorumSize();
      for (Member member : membership.members()) {
        String nodeId = member.nodeId();
        if (!nodeId.equals(context.table().getNodeId()) && (member.isVoter() || !hasQuorum)) {
          pendingCount++;
          sendRequest(nodeId, response -> handleResponse(counter, nodeId, response));
        }
      }
    }
    finishStep(counter);
  }

  private void sendRequest(String nodeId, Consumer<Message> callback) {
    NodePool peers = context.peers();
    if (!peers.prefersDirect(nodeId) && peers.getCallChannel(nodeId).isResponsive()) {
      context.callNode(nodeId, TrafficClass.BULK, request, callback);
    } else {
      voterRequests.sendRequest(nodeId, request, callback);
    }
  }

  private void handleResponse(VoteCounter<Long> counter, String nodeId, Message response) {
    if (response instanceof StatusResponse status) {
      counter.addResponse(
          nodeId, status.memberId(), status.generation(), status.tombstoneGeneration());
    }
    finishStep(counter);
  }

  private void finishStep(VoteCounter<Long> counter) {
    if (--pendingCount > 0) {
      return;
    }
    List<Long> tombstoneGenerations = counter.listResponsesOfAllVoters();
    if (tombstoneGenerations.isEmpty()) {
      context.loop().schedule(RETRY_DELAY.toNanos(), this::sendRequests);
    } else {
      tombstoneGenerations.forEach(context.table()::raiseTombstoneGeneration);
      onComplete.run();
    }
  }
}
