package io.puffinwal.client.internal.placement;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.NodeLoad;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Compares partitions by the results of one poll. Immutable. */
final class PartitionRanking {
  /**
   * Each such step above {@link SpaceLimits#LOW_SPACE_PERCENT} costs as much as one writer like
   * this one. So a lone writer leaves a node long before it is full, when a roll could not commit
   * its records in flight, but a new, empty node does not attract all writers of a well-filled
   * cluster.
   */
  private static final int PERCENT_PER_WRITER = 15;

  /** A move must gain this share of one node's cost, so that noise causes none. */
  private static final double MIN_RELATIVE_GAIN = 0.2;

  /** The difference in occupancy for which a writer leaves a node that is filling up. */
  private static final int MIN_SPACE_GAIN_PERCENT = 4;

  private static final Comparator<Score> SCORE_ORDER =
      Comparator.comparingInt(Score::degradedCount).thenComparingLong(Score::cost);

  /**
   * How well a partition would serve this client; lower is better.
   *
   * @param degradedCount zones without a healthy voter that answered the poll
   * @param cost other writers' load and the lack of space, summed over the remaining zones
   */
  record Score(int partition, int degradedCount, long cost) {}

  private final ClusterState state;
  private final Map<String, NodeLoad> loadByNodeId;
  private final long ownKibPerSecond;
  private final Map<String, Long> surchargeByNodeId;

  /**
   * Creates a ranking.
   *
   * @param loadByNodeId holds only the nodes that may receive new segments
   * @param ownKibPerSecond the load that this client would move
   */
  PartitionRanking(ClusterState state, Map<String, NodeLoad> loadByNodeId, long ownKibPerSecond) {
    this(state, loadByNodeId, ownKibPerSecond, Map.of());
  }

  /** Adds {@code surchargeByNodeId}, in KiB/s, to the nodes' costs. */
  PartitionRanking(
      ClusterState state,
      Map<String, NodeLoad> loadByNodeId,
      long ownKibPerSecond,
      Map<String, Long> surchargeByNodeId) {
    this.surchargeByNodeId = surchargeByNodeId;
    this.state = state;
    this.loadByNodeId = loadByNodeId;
    this.ownKibPerSecond = ownKibPerSecond;
  }

  Score computeScore(int partition) {
    Membership membership = state.getMembership(partition);
    int degradedCount = 0;
    long cost = 0;
    for (Member member : membership.members()) {
      NodeLoad load = member.isVoter() ? loadByNodeId.get(member.nodeId()) : null;
      if (load == null) {
        degradedCount++;
      } else {
        int excessPercent = Math.max(0, load.livePercent() - SpaceLimits.LOW_SPACE_PERCENT);
        cost += load.otherKibPerSecond() + ownKibPerSecond * excessPercent / PERCENT_PER_WRITER;
        cost += surchargeByNodeId.getOrDefault(member.nodeId(), 0L);
      }
    }
    return new Score(partition, degradedCount, cost);
  }

  /**
   * Returns the best score of the partitions that pass {@code filter}, of which there must be one.
   * Ties go to the one that keeps most nodes of {@code currentPartition}, so that a zone that is
   * down returns to an even load, and then to the first one from {@code firstPartition}.
   */
  Score findBest(int currentPartition, int firstPartition, IntPredicate filter) {
    int partitionCount = state.partitions().size();
    return IntStream.range(0, partitionCount)
        .map(offset -> (firstPartition + offset) % partitionCount)
        .filter(filter)
        .mapToObj(this::computeScore)
        .min(SCORE_ORDER.thenComparingInt(score -> countChanges(currentPartition, score)))
        .orElseThrow();
  }

  private int countChanges(int currentPartition, Score score) {
    List<Member> currentMembers = state.getMembership(currentPartition).members();
    List<Member> members = state.getMembership(score.partition).members();
    int changeCount = 0;
    for (int index = 0; index < members.size(); index++) {
      String nodeId = members.get(index).targetNodeId();
      changeCount += nodeId.equals(currentMembers.get(index).targetNodeId()) ? 0 : 1;
    }
    return changeCount;
  }

  /**
   * Returns true if moving from {@code current} to {@code best} evens out the nodes' costs. Each
   * such move lowers the sum of their squares, so the moves come to an end. While a zone is down,
   * writers avoid slow nodes, and only a lack of space overrules that.
   */
  boolean improvesBalance(Score current, Score best) {
    double minGain =
        relievesFillingNode(current, best)
            ? (double) ownKibPerSecond * MIN_SPACE_GAIN_PERCENT / PERCENT_PER_WRITER
            : Math.max(
                ownKibPerSecond / 2.0, MIN_RELATIVE_GAIN * current.cost / state.zones().size());
    return current.degradedCount == best.degradedCount
        && (current.degradedCount == 0 || lacksSpace(current))
        && current.cost - best.cost > minGain;
  }

  /**
   * The usual minimum gain grows with the number of writers, and can exceed a node's free space.
   * Without the gain in space, a small writer would follow the variation of the others' loads.
   */
  private boolean relievesFillingNode(Score current, Score best) {
    List<Member> currentMembers = state.getMembership(current.partition).members();
    List<Member> bestMembers = state.getMembership(best.partition).members();
    return IntStream.range(0, currentMembers.size())
        .anyMatch(
            zoneIndex -> {
              NodeLoad source = loadByNodeId.get(currentMembers.get(zoneIndex).nodeId());
              NodeLoad destination = loadByNodeId.get(bestMembers.get(zoneIndex).nodeId());
              return source != null
                  && destination != null
                  && source.livePercent() >= SpaceLimits.FILLING_PERCENT
                  && source.livePercent() - destination.livePercent() > MIN_SPACE_GAIN_PERCENT;
            });
  }

  /** Returns true if a node of this client's partition is nearly full, or will be. */
  boolean lacksSpace(Score current) {
    SpaceLimits space = new SpaceLimits(state, loadByNodeId, ownKibPerSecond);
    return state.getMembership(current.partition).members().stream()
        .map(Member::nodeId)
        .anyMatch(space::lacksSpace);
  }
}
