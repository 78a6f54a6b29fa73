package io.puffinwal.server.repair;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.server.replica.NodeContext;
import java.time.Duration;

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
  private int answeredZoneMask;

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
   * Retries until all voters and a majority of the members have answered. That majority shows that
   * no later membership has other voters. Last voters count toward it, so that nodes whose joins
   * wait for heap can still expire tombstones.
   */
  void sendRequests() {
    Membership membership = context.cluster().getState().getMembership(request.id().partition());
    boolean hasQuorum = membership.countVoters() >= membership.getQuorumSize();
    pendingCount = 1;
    answeredZoneMask = 0;
    for (int index = 0; index < membership.members().size(); index++) {
      int zoneIndex = index;
      Member member = membership.members().get(zoneIndex);
      if (member.nodeId().equals(context.table().getNodeId())) {
        answeredZoneMask |= 1 << zoneIndex;
      } else if (member.isVoter() || !hasQuorum) {
        pendingCount++;
        voterRequests.sendRequest(
            member.nodeId(), request, response -> handleResponse(membership, zoneIndex, response));
      }
    }
    finishStep(membership);
  }

  private void handleResponse(Membership membership, int zoneIndex, Message response) {
    if (response instanceof StatusResponse status
        && (membership.members().get(zoneIndex).isVoter()
            ? membership.isVote(zoneIndex, status.memberId(), status.generation())
            : status.generation() <= membership.getResponseGeneration())) {
      context.table().raiseTombstoneGeneration(status.tombstoneGeneration());
      answeredZoneMask |= 1 << zoneIndex;
    }
    finishStep(membership);
  }

  private void finishStep(Membership membership) {
    if (--pendingCount > 0) {
      return;
    }
    if ((membership.selectZones(Member::isVoter) & ~answeredZoneMask) == 0
        && Integer.bitCount(answeredZoneMask) >= membership.getQuorumSize()) {
      onComplete.run();
    } else {
      context.loop().schedule(RETRY_DELAY.toNanos(), this::sendRequests);
    }
  }
}
