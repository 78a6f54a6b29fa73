package io.puffinwal.client.internal.placement;

import io.puffinwal.client.internal.placement.ShareTable.Selection;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses shares and their destination from the results of one poll. Loads, retained records and
 * delays are all converted to KiB/s, so that they can be added. Immutable.
 */
final class SharePlanner {
  /** Each partition in use costs a frame per flush. */
  private static final int MAX_PARTITION_COUNT = 4;

  /** Above this share of its capacity, a node's retained records count against it. */
  private static final int LOW_SPACE_PERCENT = 40;

  /**
   * Above this share, an uneven load divides shares. A later correction would have to overshoot,
   * and would recur in each retention period.
   */
  static final int SPLIT_PERCENT = 20;

  /** A node is full at about 85% to 92%, depending on its size. */
  private static final int NEARLY_FULL_PERCENT = 80;

  /**
   * Each such step above {@link #LOW_SPACE_PERCENT} costs this event loop's load, but at most a
   * third of a node's. More would cause oscillation, because space follows load slowly.
   */
  private static final int PERCENT_PER_WRITER = 15;

  /** A delay of this length costs as much as the mean load of a node. */
  private static final double DELAY_PER_MEAN_LOAD_NANOS = Duration.ofMillis(12).toNanos();

  /** Such a delay is worse than a node that becomes full later. */
  static final long SEVERE_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  // Fractions of the mean load of a node.
  private static final double SPLIT_COST = 0.3;
  private static final double NODE_CHANGE_COST = 0.2;
  private static final double MIN_BALANCE_GAIN = 0.2;
  private static final double MAX_MERGE_LOSS = 0.1;

  enum Reason {
    FAILURE,
    DELAY,
    LOAD,
    SPACE,
    MERGE
  }

  /**
   * What a poll and this event loop's measurements say about a working node.
   *
   * @param ownKibPerSecond this event loop's part of {@code kibPerSecond}
   * @param minDelayNanos the delay that a share must expect there
   * @param peakNanos the greatest recent delay of its event loop
   * @param maxDelayNanos includes older measurements, and only ranks destinations
   */
  record NodeEstimate(
      double kibPerSecond,
      double ownKibPerSecond,
      int livePercent,
      long minDelayNanos,
      long peakNanos,
      long maxDelayNanos) {}

  /** Of two moves for one purpose, the one with the greater {@code score} is better. */
  record Move(Reason reason, Selection shares, int destination, double score) {}

  /** The sums over the zones in which two partitions have different voters. */
  private static final class Comparison {
    int changedZones;
    int repairedZones;
    int comparedCount;
    double loadGain;
    double ownLoadGain;
    double spaceGain;
    double delayGain;
    double repairCost;
    double maxExcessKibPerSecond = -Double.MAX_VALUE;
    int sourcePercent;
    int destinationPercent;
    double maxAddedKibPerSecond = Double.MAX_VALUE;
    boolean relievesFullNode;
    boolean hasMissingNode;
  }

  private final ClusterState state;
  private final ShareTable shares;
  private final Map<String, NodeEstimate> estimateByNodeId;
  private final double ownKibPerSecond;
  private final double meanKibPerSecond;
  private final double unitKibPerSecond;

  /** The load at which a node becomes nearly full, one retention period later. */
  private final double fillingKibPerSecond;

  /** Stands in for a voter in use that has missed the poll. */
  private final NodeEstimate missingNode;

  private final int firstPartition;

  /** Ties between destinations go to the first one from {@code firstPartition}. */
  SharePlanner(
      ClusterState state,
      ShareTable shares,
      Map<String, NodeEstimate> estimateByNodeId,
      double ownKibPerSecond,
      int firstPartition) {
    this.state = state;
    this.shares = shares;
    this.estimateByNodeId = estimateByNodeId;
    this.ownKibPerSecond = ownKibPerSecond;
    this.firstPartition = firstPartition;
    Collection<NodeEstimate> nodes = estimateByNodeId.values();
    meanKibPerSecond = nodes.stream().mapToDouble(NodeEstimate::kibPerSecond).average().orElse(0);
    unitKibPerSecond = Math.max(meanKibPerSecond, ownKibPerSecond);
    missingNode = new NodeEstimate(unitKibPerSecond, 0, 0, 0, 0, 0);
    double meanPercent = nodes.stream().mapToInt(NodeEstimate::livePercent).average().orElse(0);
    fillingKibPerSecond = meanKibPerSecond * NEARLY_FULL_PERCENT / Math.max(1, meanPercent);
  }

  /** Returns the mean load of a node, or this event loop's if that is greater. */
  double getUnitKibPerSecond() {
    return unitKibPerSecond;
  }

  /** Moves all shares of {@code source} to working voters in some of {@code repairableZones}. */
  @Nullable Move planRepair(int source, int failedZones, int repairableZones) {
    Selection all = shares.selectAll(source);
    return findBestMove(
        destination -> {
          Comparison comparison = comparePartitions(source, destination, failedZones);
          int repairedCount =
              comparison == null ? 0 : Integer.bitCount(comparison.repairedZones & repairableZones);
          return comparison == null || repairedCount == 0
              ? null
              : new Move(
                  Reason.FAILURE,
                  all,
                  destination,
                  1e6 * unitKibPerSecond * repairedCount
                      + computeUrgentScore(comparison, destination)
                      - comparison.repairCost);
        });
  }

  /**
   * Moves the busiest shares of {@code source} to a node of {@code zoneIndex} that has at most half
   * of {@code delayNanos}. Each step doubles the load that has left.
   *
   * @param isReported true if the old voter reports the delay. Nodes that pause equally often
   *     differ by chance, so a new voter is then judged by its whole peak
   * @param maxExcessKibPerSecond by how much a new voter's load, with the shares, may exceed the
   *     old one's. A delay ends only after the queue has drained, so without this limit all writers
   *     would leave a node that is slightly overloaded, and overload the next one
   */
  @Nullable Move planRelief(
      int source,
      int failedZones,
      int zoneIndex,
      long delayNanos,
      boolean isReported,
      double maxExcessKibPerSecond) {
    Selection all = shares.selectAll(source);
    double minFraction = Math.min(0.5, Math.max(0.125, 0.5 * delayNanos / SEVERE_DELAY_NANOS));
    Selection part = shares.selectAtLeast(all, Math.max(minFraction, 1 - all.fraction()));
    // Without a spare voter, a further step would take too long for the logs that stay.
    Move move =
        failedZones != 0 && delayNanos >= SEVERE_DELAY_NANOS
            ? findRelief(all, failedZones, zoneIndex, delayNanos, isReported, maxExcessKibPerSecond)
            : null;
    return move != null
        ? move
        : findRelief(part, failedZones, zoneIndex, delayNanos, isReported, maxExcessKibPerSecond);
  }

  private @Nullable Move findRelief(
      Selection selection,
      int failedZones,
      int zoneIndex,
      long delayNanos,
      boolean isReported,
      double maxExcessKibPerSecond) {
    int source = selection.partition();
    return findBestMove(
        destination -> {
          Comparison comparison = comparePartitions(source, destination, failedZones);
          if (comparison == null
              || (comparison.changedZones >> zoneIndex & 1) == 0
              || comparison.maxExcessKibPerSecond + selection.fraction() * ownKibPerSecond
                  > maxExcessKibPerSecond
              || exceedsPartitionLimit(selection, destination)
              || !areNewVotersFaster(
                  destination, comparison.changedZones, delayNanos / 2, isReported ? 1 : 4)
              || (delayNanos < SEVERE_DELAY_NANOS
                  && selection.fraction() * ownKibPerSecond > comparison.maxAddedKibPerSecond)) {
            return null;
          }
          double score = computeUrgentScore(comparison, destination);
          return new Move(Reason.DELAY, selection, destination, score);
        });
  }

  /**
   * Evens out the nodes' loads and retained records, or reunites shares. Each move but a merge
   * lowers the sum of the nodes' squared costs. Only a lack of space divides a partition's shares.
   *
   * @param permitsLoadMove false while the declared loads are incomplete or a zone is down
   */
  @Nullable Move planBalance(int source, int failedZones, boolean permitsLoadMove) {
    Selection all = shares.selectAll(source);
    return findBestMove(
        destination -> {
          Comparison comparison = comparePartitions(source, destination, failedZones);
          return comparison == null || comparison.repairedZones != 0 || comparison.hasMissingNode
              ? null
              : evaluateBalance(comparison, all, destination, permitsLoadMove);
        });
  }

  private @Nullable Move evaluateBalance(
      Comparison comparison, Selection all, int destination, boolean permitsLoadMove) {
    // Writers have left a delayed node, so by its load it would be the best destination.
    double delayLoss = comparison.relievesFullNode ? 0 : Math.max(0, -comparison.delayGain);
    double gain = comparison.loadGain + comparison.spaceGain - delayLoss;
    double tieBreak = Integer.bitCount(comparison.changedZones) * 1e-6;
    double loadPerFraction = comparison.comparedCount * ownKibPerSecond;
    // With enough space, this event loop's own imbalance is preferred to its additional frames.
    double mergeLoss =
        Math.max(comparison.sourcePercent, comparison.destinationPercent) <= SPLIT_PERCENT
            ? comparison.ownLoadGain
            : all.fraction() * loadPerFraction + Math.max(0, comparison.spaceGain);
    if (shares.listPartitions().contains(destination)
        && gain - mergeLoss >= -MAX_MERGE_LOSS * unitKibPerSecond) {
      return new Move(Reason.MERGE, all, destination, ownKibPerSecond * (2 - all.fraction()) * 1e6);
    }
    if (!permitsLoadMove && !comparison.relievesFullNode) {
      return null;
    }
    Selection selection = all;
    double minGain =
        all.fraction() * loadPerFraction
            + Math.max(all.fraction() * ownKibPerSecond / 2, MIN_BALANCE_GAIN * meanKibPerSecond);
    if (comparison.sourcePercent > SPLIT_PERCENT) {
      // The tolerated imbalance falls as the source fills.
      double tolerance =
          MIN_BALANCE_GAIN + Math.max(0, NEARLY_FULL_PERCENT - comparison.sourcePercent) / 150.0;
      Selection part = shares.selectAtMost(all, 0.6 * gain / loadPerFraction);
      if (!part.isWhole()
          && !part.shares().isEmpty()
          && !exceedsPartitionLimit(part, destination)) {
        selection = part;
        minGain = tolerance * unitKibPerSecond * comparison.comparedCount;
      }
    }
    double score = selection.fraction() * (gain - selection.fraction() * loadPerFraction);
    return gain <= minGain
        ? null
        : new Move(
            selection.isWhole() ? Reason.LOAD : Reason.SPACE,
            selection,
            destination,
            (shares.listPartitions().contains(destination) ? 2 * score : score) - tieBreak);
  }

  private double computeUrgentScore(Comparison comparison, int destination) {
    return comparison.loadGain
        - comparison.ownLoadGain
        + comparison.spaceGain
        + comparison.delayGain
        - unitKibPerSecond
            * (NODE_CHANGE_COST * Integer.bitCount(comparison.changedZones)
                + (shares.listPartitions().contains(destination) ? 0 : SPLIT_COST));
  }

  private boolean addsPartition(Selection selection, int destination) {
    return !selection.isWhole() && !shares.listPartitions().contains(destination);
  }

  private boolean exceedsPartitionLimit(Selection selection, int destination) {
    return addsPartition(selection, destination)
        && shares.listPartitions().size() >= MAX_PARTITION_COUNT;
  }

  private boolean areNewVotersFaster(
      int destination, int changedZones, long maxDelayNanos, int peakDivisor) {
    List<Member> members = state.getMembership(destination).members();
    for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
      NodeEstimate node = findEstimate(members.get(zoneIndex));
      if ((changedZones >> zoneIndex & 1) != 0
          && node != null
          && Math.max(node.minDelayNanos, node.peakNanos / peakDivisor) >= maxDelayNanos) {
        return false;
      }
    }
    return true;
  }

  /** Returns null if {@code destination} would replace a working voter by an unavailable one. */
  private @Nullable Comparison comparePartitions(int source, int destination, int failedZones) {
    List<Member> oldMembers = state.getMembership(source).members();
    List<Member> newMembers = state.getMembership(destination).members();
    Comparison comparison = new Comparison();
    for (int zoneIndex = 0; zoneIndex < oldMembers.size(); zoneIndex++) {
      Member oldMember = oldMembers.get(zoneIndex);
      Member newMember = newMembers.get(zoneIndex);
      if (oldMember.targetNodeId().equals(newMember.targetNodeId())
          && oldMember.isVoter() == newMember.isVoter()) {
        continue;
      }
      comparison.changedZones |= 1 << zoneIndex;
      NodeEstimate oldNode = findEstimate(oldMember);
      NodeEstimate newNode = findEstimate(newMember);
      boolean hasFailed = (failedZones >> zoneIndex & 1) != 0;
      if (newNode == null && !hasFailed) {
        return null;
      } else if (newNode != null && hasFailed) {
        comparison.repairedZones |= 1 << zoneIndex;
        comparison.repairCost +=
            newNode.kibPerSecond + computeSpaceCost(newNode) + computeDelayCost(newNode);
      } else if (newNode != null) {
        addDifference(comparison, oldNode == null ? missingNode : oldNode, newNode);
        comparison.hasMissingNode |= oldNode == null;
      }
    }
    return source == destination ? null : comparison;
  }

  private void addDifference(Comparison comparison, NodeEstimate oldNode, NodeEstimate newNode) {
    comparison.comparedCount++;
    comparison.maxExcessKibPerSecond =
        Math.max(comparison.maxExcessKibPerSecond, newNode.kibPerSecond - oldNode.kibPerSecond);
    comparison.loadGain += oldNode.kibPerSecond - newNode.kibPerSecond;
    comparison.ownLoadGain += oldNode.ownKibPerSecond - newNode.ownKibPerSecond;
    comparison.spaceGain += computeSpaceCost(oldNode) - computeSpaceCost(newNode);
    comparison.delayGain += computeDelayCost(oldNode) - computeDelayCost(newNode);
    comparison.sourcePercent = Math.max(comparison.sourcePercent, oldNode.livePercent);
    comparison.destinationPercent = Math.max(comparison.destinationPercent, newNode.livePercent);
    comparison.relievesFullNode |= computeFreeKibPerSecond(oldNode) < 0;
    comparison.maxAddedKibPerSecond =
        Math.min(comparison.maxAddedKibPerSecond, computeFreeKibPerSecond(newNode));
  }

  /** Returns the load that the node can take without becoming nearly full. */
  private double computeFreeKibPerSecond(NodeEstimate node) {
    if (node.livePercent <= LOW_SPACE_PERCENT) {
      return Double.MAX_VALUE;
    }
    return node.livePercent >= NEARLY_FULL_PERCENT ? -1 : fillingKibPerSecond - node.kibPerSecond;
  }

  private double computeSpaceCost(NodeEstimate node) {
    return Math.min(ownKibPerSecond, unitKibPerSecond / 3)
        * Math.max(0, node.livePercent - LOW_SPACE_PERCENT)
        / PERCENT_PER_WRITER;
  }

  private double computeDelayCost(NodeEstimate node) {
    return unitKibPerSecond * node.maxDelayNanos / DELAY_PER_MEAN_LOAD_NANOS;
  }

  private @Nullable NodeEstimate findEstimate(Member member) {
    return member.isVoter() ? estimateByNodeId.get(member.nodeId()) : null;
  }

  private @Nullable Move findBestMove(IntFunction<@Nullable Move> evaluateDestination) {
    int partitionCount = state.partitions().size();
    Move best = null;
    for (int offset = 0; offset < partitionCount; offset++) {
      Move move = evaluateDestination.apply((firstPartition + offset) % partitionCount);
      best = move != null && (best == null || move.score > best.score) ? move : best;
    }
    return best;
  }
}
