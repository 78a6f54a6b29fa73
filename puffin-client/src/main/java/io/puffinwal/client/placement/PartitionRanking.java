package io.puffinwal.client.placement;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.NodeLoad;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Compares partitions by the results of one survey.
 *
 * @param loadByNodeId holds only the nodes that may receive new segments
 * @param ownKibPerSecond the load that this client would move
 */
record PartitionRanking(
    ClusterState state, Map<String, NodeLoad> loadByNodeId, long ownKibPerSecond) {
  /** Above this share of its capacity, a node's retained records count against it. */
  static final int LOW_SPACE_PERCENT = 40;

  /**
   * Each such step above {@link #LOW_SPACE_PERCENT} costs as much as one writer like this one. So a
   * lone writer leaves a node long before it is full, when a roll could not commit its records in
   * flight, but a new, empty node does not attract all writers of a well-filled cluster.
   */
  private static final int PERCENT_PER_WRITER = 15;

  /** A move must gain this share of one node's cost, so that noise causes none. */
  private static final double MIN_RELATIVE_GAIN = 0.2;

  /**
   * How well a partition would serve this client; lower is better.
   *
   * @param impairedCount zones without a healthy voter that answered the survey
   * @param cost other writers' load and the lack of space, summed over the remaining zones
   */
  record Score(int partition, int impairedCount, long cost) {}

  Score computeScore(int partition) {
    int impairedCount = 0;
    long cost = 0;
    for (Member member : state.getMembership(partition).members()) {
      NodeLoad load = member.isVoter() ? loadByNodeId.get(member.nodeId()) : null;
      if (load == null) {
        impairedCount++;
      } else {
        int excessPercent = Math.max(0, load.livePercent() - LOW_SPACE_PERCENT);
        cost += load.otherKibPerSecond() + ownKibPerSecond * excessPercent / PERCENT_PER_WRITER;
      }
    }
    return new Score(partition, impairedCount, cost);
  }

  /** Returns the best partition's score. Ties go to the first one from {@code firstPartition}. */
  Score findBest(int firstPartition) {
    int partitionCount = state.partitions().size();
    return IntStream.range(0, partitionCount)
        .mapToObj(offset -> computeScore((firstPartition + offset) % partitionCount))
        .min(Comparator.comparingInt(Score::impairedCount).thenComparingLong(Score::cost))
        .orElseThrow();
  }

  /**
   * Returns true if moving from {@code current} to {@code best} evens out the nodes' costs. Each
   * such move lowers the sum of their squares, so the moves come to an end.
   */
  boolean improvesBalance(Score current, Score best) {
    double minGain =
        Math.max(ownKibPerSecond / 2.0, MIN_RELATIVE_GAIN * current.cost / state.zones().size());
    return current.impairedCount == 0
        && best.impairedCount == 0
        && current.cost - best.cost > minGain;
  }
}
