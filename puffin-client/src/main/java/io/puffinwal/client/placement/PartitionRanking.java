package io.puffinwal.client.placement;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.NodeLoad;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.IntStream;

/** Decides whether another partition is worth moving to. Pure functions. */
final class PartitionRanking {
  /** A move must relieve the nodes by this share of one node's load, so that noise causes none. */
  private static final double MIN_RELATIVE_GAIN = 0.05;

  /**
   * How well a partition would serve this client; lower is better.
   *
   * @param impairedCount zones without a healthy voter that answered the survey
   * @param otherKibPerSecond the load of other writers, summed over the remaining zones
   */
  record Score(int partition, int impairedCount, long otherKibPerSecond) {}

  private PartitionRanking() {}

  /** Scores a partition. {@code loadByNodeId} holds only nodes that may receive new segments. */
  static Score computeScore(ClusterState state, int partition, Map<String, NodeLoad> loadByNodeId) {
    int impairedCount = 0;
    long otherKibPerSecond = 0;
    for (Member member : state.getMembership(partition).members()) {
      NodeLoad load = member.isVoter() ? loadByNodeId.get(member.nodeId()) : null;
      if (load == null) {
        impairedCount++;
      } else {
        otherKibPerSecond += load.otherKibPerSecond();
      }
    }
    return new Score(partition, impairedCount, otherKibPerSecond);
  }

  /** Returns the best partition's score. Ties go to the first one from {@code firstPartition}. */
  static Score findBest(
      ClusterState state, int firstPartition, Map<String, NodeLoad> loadByNodeId) {
    int partitionCount = state.partitions().size();
    return IntStream.range(0, partitionCount)
        .mapToObj(
            offset -> computeScore(state, (firstPartition + offset) % partitionCount, loadByNodeId))
        .min(
            Comparator.comparingInt(Score::impairedCount)
                .thenComparingLong(Score::otherKibPerSecond))
        .orElseThrow();
  }

  /**
   * Returns true if moving {@code ownKibPerSecond} from {@code current} to {@code best} evens out
   * the nodes' loads. Each such move lowers the sum of their squares, so the moves come to an end.
   */
  static boolean improvesBalance(Score current, Score best, long ownKibPerSecond, int zoneCount) {
    double minGain =
        Math.max(ownKibPerSecond / 2.0, MIN_RELATIVE_GAIN * current.otherKibPerSecond / zoneCount);
    return current.impairedCount == 0
        && best.impairedCount == 0
        && current.otherKibPerSecond - best.otherKibPerSecond > minGain;
  }
}
