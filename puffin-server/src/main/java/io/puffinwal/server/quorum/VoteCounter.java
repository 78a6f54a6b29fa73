package io.puffinwal.server.quorum;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * R17, R23: counts the responses of one partition's members by the latest confirmed cluster state.
 * Nothing counts before this process has confirmed a state. Not thread-safe.
 *
 * @param <T> the value that the caller needs of each response
 */
public final class VoteCounter<T> {
  private record Response<T>(long memberId, long generation, T value) {}

  private final NodeContext context;
  private final int partition;
  private final Map<String, Response<T>> responsesByNodeId = new HashMap<>();

  public VoteCounter(NodeContext context, int partition) {
    this.context = context;
    this.partition = partition;
  }

  /** Returns the membership that counts the votes, or null if no state is confirmed. */
  public @Nullable Membership findMembership() {
    ClusterState confirmed = context.cluster().getConfirmedState().findState();
    return confirmed == null ? null : confirmed.getMembership(partition);
  }

  /** {@code memberId} and {@code generation} are those that the response of the node names. */
  public void addResponse(String nodeId, long memberId, long generation, T value) {
    responsesByNodeId.put(nodeId, new Response<>(memberId, generation, value));
  }

  /** Adds this node's response, which like a peer's may be ahead of the confirmed state. */
  public void addLocalResponse(T value) {
    Partition local = context.table().getPartition(partition);
    addResponse(context.table().getNodeId(), local.getMemberId(), local.getGeneration(), value);
  }

  /** Returns the values of the votes in zone order if they form a quorum, or else none. */
  public List<T> listQuorumVotes() {
    return listValues(/* isEveryVoterRequired= */ false);
  }

  /**
   * Returns the values of the members if these include every voter and form a majority, or else
   * none. That majority shows that no later membership has other voters. The last voter of a vacant
   * zone counts toward it, unless it knows of a later membership.
   */
  public List<T> listResponsesOfAllVoters() {
    return listValues(/* isEveryVoterRequired= */ true);
  }

  private List<T> listValues(boolean isEveryVoterRequired) {
    Membership membership = findMembership();
    if (membership == null) {
      return List.of();
    }
    List<T> values = new ArrayList<>();
    for (int zoneIndex = 0; zoneIndex < membership.members().size(); zoneIndex++) {
      Member member = membership.members().get(zoneIndex);
      Response<T> response = responsesByNodeId.get(member.nodeId());
      if (response != null
          && (member.isVoter()
              ? membership.isVote(zoneIndex, response.memberId, response.generation)
              : isEveryVoterRequired
                  && response.generation <= membership.getResponseGeneration())) {
        values.add(response.value);
      } else if (isEveryVoterRequired && member.isVoter()) {
        return List.of();
      }
    }
    return values.size() >= membership.getQuorumSize() ? values : List.of();
  }
}
