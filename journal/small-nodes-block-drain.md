# Small nodes kept a drain from ending

2027-01-10. Found by an independent tester (a model), operator part.

**How it showed.** The other nodes of a zone were one with space for all three partitions, and two on which none fit. `node drain` never ended, and its message named only the small nodes. With one small node, it ended.

**Cause.** A substitute holds at most twice an even share. That share counted the nodes without space, so the limit stopped the only possible receiver.

**Fix.** For each partition, a drain computes the share over the active nodes that have space for it. A node that is down still counts unless its last report shows no space, so failures do not raise the limit.

The replacement of a full node keeps the lower limit. It is automatic, and would otherwise move the load of a whole zone that fills up to one new node. A partition without a quorum already ignores the limit.

**Tests.** `PartitionPlannerTest.drainsOntoOnlyNodeWithSpace` fails without the fix. `limitsDrainToTwiceEvenShareWhileNodesAreDown` covers the limit that remains.

**Cost.** A drain can leave a node with more than twice an even share, until balancing finds space on the others. The append path is unchanged.
