package io.puffinwal.server.quorum;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.StoreCursors;
import io.puffinwal.protocol.message.StoreCursorsResponse;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.ReplicaRules;
import io.puffinwal.server.replica.ReplicaTable;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** R17: one attempt to collect a quorum of responses from a partition's voters. Single use. */
public final class QuorumRequest {
  private final NodeContext context;
  private final Consumer<List<Message>> onVotes;
  private final VoteCounter<Message> counter;
  private int pendingCount = 1;
  private boolean isDone;

  /** {@code onVotes} runs in a later task, with a quorum's responses or else with none. */
  public QuorumRequest(NodeContext context, int partition, Consumer<List<Message>> onVotes) {
    this.context = context;
    counter = new VoteCounter<>(context, partition);
    this.onVotes = onVotes;
  }

  /**
   * Passes the merged states of a quorum of {@code id} to {@code onState}, or null without one. Its
   * cursors include every commit that was acknowledged before this call.
   */
  public static void readState(
      NodeContext context,
      QuorumLogId id,
      TrafficClass trafficClass,
      Consumer<@Nullable ReplicaState> onState) {
    ReplicaTable table = context.table();
    new QuorumRequest(
            context,
            id.partition(),
            votes ->
                onState.accept(
                    votes.stream()
                        .map(vote -> ((StatusResponse) vote).state())
                        .reduce(ReplicaRules::mergeSources)
                        .orElse(null)))
        .sendRequests(
            new GetStatus(id, Long.MAX_VALUE),
            trafficClass,
            onResponse -> table.loadState(id, () -> onResponse.accept(createStatus(table, id))));
  }

  private static StatusResponse createStatus(ReplicaTable table, QuorumLogId id) {
    Partition partition = table.getPartition(id.partition());
    return new StatusResponse(
        table.checkAdmission(id, Long.MAX_VALUE),
        partition.getMemberId(),
        partition.getGeneration(),
        table.getTombstoneGeneration(),
        ReplicaTable.getStateOrEmpty(table.findReplica(id)),
        Position.ZERO,
        0,
        0,
        "");
  }

  /** {@code localHandler} executes {@code request} on this node, and passes on its response. */
  public void sendRequests(
      Message request, TrafficClass trafficClass, Consumer<Consumer<Message>> localHandler) {
    Membership membership = counter.findMembership();
    for (Member member : membership == null ? List.<Member>of() : membership.members()) {
      Consumer<Message> onResponse =
          response -> {
            countResponse(member.nodeId(), request, response);
            finishStep();
          };
      if (!member.isVoter()) {
        continue;
      }
      if (member.nodeId().equals(context.table().getNodeId())) {
        pendingCount++;
        localHandler.accept(onResponse);
      } else if (context.peers().getRequestChannel(member.nodeId(), trafficClass).isResponsive()) {
        pendingCount++;
        context.callNode(member.nodeId(), trafficClass, request, onResponse);
      }
    }
    finishStep();
  }

  private void finishStep() {
    pendingCount--;
    if (isDone) {
      return;
    }
    List<Message> votes = counter.listQuorumVotes();
    if (!votes.isEmpty() || pendingCount == 0) {
      isDone = true;
      context.loop().executeInGroup(SchedulingGroup.MAINTENANCE, () -> onVotes.accept(votes));
    }
  }

  /** A response of the wrong type is no vote. */
  private void countResponse(String nodeId, Message request, Message response) {
    if (request instanceof GetStatus
        && response instanceof StatusResponse status
        && (status.result() == Result.OK || status.result() == Result.DELETED)) {
      counter.addResponse(nodeId, status.memberId(), status.generation(), response);
    } else if (request instanceof StoreCursors
        && response instanceof StoreCursorsResponse stored
        && stored.result() == Result.OK) {
      counter.addResponse(nodeId, stored.memberId(), stored.generation(), response);
    }
  }
}
