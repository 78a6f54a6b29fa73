# A full voter was not replaced while a zone was down

2027-01-09

**Found by** an independent tester (a model), node part. With zone c down, a1 stayed `FULL` with 32 partitions beside an empty a2.

**Cause.** `PartitionPlanner.restoreQuorums` covered only nodes that are down, and an eviction needs healthy voters in all other zones. Two full voters of one partition blocked each
other's replacement in the same way.

**Fix.** A partition needs a substitute if the other zones' nodes that accept records are no quorum. A node of the zone that answers and [has space](full-clusters.md) may take it. Nodes with free space come first.

**Tests:** `FailedNodeScenarioTest.fullNodeIsReplacedWhileZoneIsDown` and `PartitionPlannerTest.replacesOneOfTwoFullVotersOfPartition`.

**Cost.** The first version accepted any node that was not full, which [kept a full cluster full](full-clusters.md).
