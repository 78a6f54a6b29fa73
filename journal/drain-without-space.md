# A drain or rebalance waited for space without saying so

2027-01-09

**Found by** a developer (a model), after drains and balancing had started to [respect the sizes of partitions](../docs/internals/membership.md#limits-on-substitution).

**How it showed.** If no remaining partition fit on another node of the zone, `node drain` and `node decommission` printed an unchanged count of moves, and no cause.
`cluster rebalance` did the same for a node that was less than three quarters full, but had no space for any further partition.

**Cause.** The commands' progress did not apply the controller's rule for space.

**Fix.** They apply it to the sizes in the nodes' reports. A drain names the nodes without space and keeps waiting, because a truncation lets it finish. A rebalance ends and names them, as it does for
[nodes that are three quarters full](rebalance-without-space.md).

**Tests:** `AdminClientTest.drainNamesNodeWithoutSpaceForAnyPartition` and `finishesRebalanceAndNamesNodeWithoutSpaceForAnyPartition`. **Cost:** none.
