# A full voter was not replaced while a zone was down

2027-01-09

**Found by** an independent tester (a model), node part. With zone c down, a1 stayed `FULL` with 32 partitions beside an empty a2.

**Cause.** `PartitionPlanner.restoreQuorums` covered only nodes that are down, and an eviction needs healthy voters in all other zones. Two full voters of one partition blocked each
other's replacement in the same way.

**Fix.** A partition needs a substitute if the other zones' nodes that accept records are no quorum. Any node of the zone that answers and is not full may take it. Nodes with free space come first.

**Tests:** `FailedNodeScenarioTest.fullNodeIsReplacedWhileZoneIsDown` and `PartitionPlannerTest.replacesOneOfTwoFullVotersOfPartition`.

**Cost.** A substitute that is more than three quarters full can fill up while it copies the history. The manual already exempted partitions without a quorum from that limit.
