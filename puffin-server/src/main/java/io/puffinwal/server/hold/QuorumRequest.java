package io.puffinwal.server.hold;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.StoreCursorsResponse;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.ReplicaRules;
import io.puffinwal.server.replica.ReplicaTable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** R17: one attempt to collect a quorum of responses from a partition's voters. Single use. */
final class QuorumRequest {
  private final NodeContext context;
  private final int partition;
  private final Consumer<List<Message>> onVotes;
  private final Map<Integer, Message> responsesByZoneIndex = new TreeMap<>();
  private int pendingCount = 1;
  private boolean isDone;

  /** {@code onVotes} runs in a later task, with a quorum's responses or else with none. */
  QuorumRequest(NodeContext context, int partition, Consumer<List<Message>> onVotes) {
    this.context = context;
    this.partition = partition;
    this.onVotes = onVotes;
  }

  /**
   * Passes the merged states of a quorum of {@code id} to {@code onState}, or null without one. Its
   * cursors include every commit that was acknowledged before this call.
   */
  static void readState(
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
  void sendRequests(
      Message request, TrafficClass trafficClass, Consumer<Consumer<Message>> localHandler) {
    List<Member> members = context.cluster().getState().getMembership(partition).members();
    for (int index = 0; index < members.size(); index++) {
      int zoneIndex = index;
      Member member = members.get(index);
      Consumer<Message> onResponse =
          response -> {
            responsesByZoneIndex.put(zoneIndex, response);
            finishStep();
          };
      if (!member.isVoter()) {
        continue;
      }
      if (member.nodeId().equals(context.table().getNodeId())) {
        pendingCount++;
        localHandler.accept(onResponse);
      } else if (context.peers().getChannel(member.nodeId(), trafficClass).isResponsive()) {
        pendingCount++;
        context.requestPeer(member.nodeId(), trafficClass, request, onResponse);
      }
    }
    finishStep();
  }

  private void finishStep() {
    pendingCount--;
    if (isDone) {
      return;
    }
    Membership membership = context.cluster().getState().getMembership(partition);
    List<Message> votes =
        responsesByZoneIndex.entrySet().stream()
            .filter(response -> isVote(membership, response.getKey(), response.getValue()))
            .map(Map.Entry::getValue)
            .toList();
    boolean isQuorum = votes.size() >= membership.getQuorumSize();
    if (isQuorum || pendingCount == 0) {
      isDone = true;
      context
          .loop()
          .executeInGroup(
              SchedulingGroup.MAINTENANCE, () -> onVotes.accept(isQuorum ? votes : List.of()));
    }
  }

  private static boolean isVote(Membership membership, int zoneIndex, Message response) {
    return switch (response) {
      case StatusResponse status ->
          (status.result() == Result.OK || status.result() == Result.DELETED)
              && membership.isVote(zoneIndex, status.memberId(), status.generation());
      case StoreCursorsResponse stored ->
          stored.result() == Result.OK
              && membership.isVote(zoneIndex, stored.memberId(), stored.generation());
      default -> false;
    };
  }
}
