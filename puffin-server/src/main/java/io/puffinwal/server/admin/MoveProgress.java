package io.puffinwal.server.admin;

/**
 * The work that a drain or a rebalance has left.
 *
 * @param pendingMoveCount partitions that have yet to be assigned to another node
 * @param joiningCount partitions whose new node does not vote yet
 * @param historyPartitionCount moved partitions not yet known to be complete on every voter
 * @param missingRecordCount records that the voters of the moved partitions have yet to copy
 */
public record MoveProgress(
    int pendingMoveCount, int joiningCount, int historyPartitionCount, long missingRecordCount) {
  public boolean isComplete() {
    return pendingMoveCount == 0 && joiningCount == 0 && historyPartitionCount == 0;
  }
}
