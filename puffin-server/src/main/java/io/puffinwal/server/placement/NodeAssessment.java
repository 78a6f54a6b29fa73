package io.puffinwal.server.placement;

import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.NodeReport;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.List;

/**
 * What the controller currently believes about a node.
 *
 * @param condition the observed condition
 * @param isSuspect true if the node may be worse than its condition and severity, or is not known
 *     yet
 * @param isSilent true if the node has not answered recently, or cannot store what it receives
 * @param isEvictable true if the node is unhealthy and its partitions may be given to substitutes
 * @param isRestartTimeoutExpired true if the node has been down for the restart timeout
 * @param isInBackoff true if the node has recovered too recently to receive partitions back
 * @param hasFreeSpace true if the node has room for other nodes' records
 * @param isLagging true if its latency has just exceeded the limit, whatever the cause
 * @param severity a {@code SLOW} node's latency as a multiple of the limit, otherwise 0
 * @param nearlyFullBytes as in {@link NodeReport}
 * @param partitionSizes as in {@link NodeReport}
 * @param isDiskPersistentlySlow true if a fault has made its disk severely slow for several seconds
 */
@RecordBuilder
public record NodeAssessment(
    NodeInfo.Condition condition,
    boolean isSuspect,
    boolean isSilent,
    boolean isEvictable,
    boolean isRestartTimeoutExpired,
    boolean isInBackoff,
    boolean hasFreeSpace,
    boolean isLagging,
    double severity,
    long writtenBytesPerSecond,
    long liveBytes,
    long capacityBytes,
    long nearlyFullBytes,
    List<NodeReport.PartitionSize> partitionSizes,
    boolean isDiskPersistentlySlow)
    implements NodeAssessmentBuilder.With {
  /** A node about which there is no observation. */
  public static final NodeAssessment UNKNOWN =
      new NodeAssessment(
          NodeInfo.Condition.HEALTHY,
          true,
          true,
          false,
          false,
          false,
          false,
          false,
          0,
          0,
          0,
          0,
          0,
          List.of(),
          false);

  public boolean isHealthy() {
    return condition == NodeInfo.Condition.HEALTHY && !isSuspect;
  }

  /**
   * Returns a copy without the write rate, which decides where a partition moves but not whether.
   */
  public NodeAssessment withoutRate() {
    return withWrittenBytesPerSecond(0);
  }

  /** Returns a copy without the byte counts, whose changes are urgent only while a node is full. */
  public NodeAssessment withoutByteCounts() {
    return withLiveBytes(0)
        .withCapacityBytes(0)
        .withNearlyFullBytes(0)
        .withPartitionSizes(List.of());
  }

  /** Returns true if the node can be expected to answer, even if slowly. */
  boolean isResponsive() {
    return condition != NodeInfo.Condition.DOWN && !isSuspect;
  }

  public boolean isFull() {
    return condition == NodeInfo.Condition.FULL;
  }

  /** Returns true if the node can be expected to acknowledge a new record. */
  boolean acceptsRecords() {
    return !isSilent && !isFull();
  }

  boolean isDown() {
    return condition == NodeInfo.Condition.DOWN;
  }
}
