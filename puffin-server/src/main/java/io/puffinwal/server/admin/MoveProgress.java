package io.puffinwal.server.admin;

import java.util.List;

/**
 * The work that a drain or a rebalance has left.
 *
 * @param pendingMoveCount partitions that have yet to be assigned to another node
 * @param joiningCount partitions whose new node does not vote yet
 * @param historyPartitionCount moved partitions not yet known to be complete on every voter
 * @param missingRecordCount records that the voters of the moved partitions have yet to copy
 * @param unhealthyNodeIds active nodes that get their share only once they are healthy
 * @param nodeIdsWithoutSpace active nodes that lack the space for further partitions
 */
public record MoveProgress(
    int pendingMoveCount,
    int joiningCount,
    int historyPartitionCount,
    long missingRecordCount,
    List<String> unhealthyNodeIds,
    List<String> nodeIdsWithoutSpace) {
  public boolean isComplete() {
    return pendingMoveCount == 0
        && joiningCount == 0
        && historyPartitionCount == 0
        && unhealthyNodeIds.isEmpty();
  }
}
