# `cluster rebalance` waited for moves that never came

2027-01-09

**Found by** an independent tester (a model), node part. With a2 at 76% of its capacity, the command showed "11 to move" until its timeout, and then claimed that the moves continued.

**Cause.** The count of pending moves ignored the rule that balancing gives nothing to a node that is three quarters full.

**Fix.** The count uses the controller's rule. The command ends when no partition can move, and names the nodes that stay below their share. Its JSON output then has `"balanced": false` and `nodesWithoutSpace`.

**Tests:** `PartitionPlannerTest.countsOnlyMovesToNodesWithFreeSpace` and `AdminClientTest.finishesRebalanceAndNamesNodeWithoutFreeSpace`. **Cost:** none.
