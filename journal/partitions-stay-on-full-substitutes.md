# Partitions stayed on small, full substitutes after a crash

2027-01-10. Found by an independent tester (a model), operator part.

**How it showed.** A zone had one large node, and two on which no partition fit. The large one was killed and restarted after 2 s. Its partitions moved to the small nodes, which became full, and never returned.
Health failed, although the large node had every record. No record was lost.

**Cause.** The replacement of a node that is down checks no space. Two full nodes then exceeded the zone's eviction limit, and balancing takes partitions only from a healthy node.
The limit of twice an even share would also have kept one of the three partitions from returning.

**Fix.** `PartitionPlanner.returnUncopiedPartitions` moves a full node's partition to a healthy former voter that has more of its records, regardless of those two limits.
The receiver must have space and be out of backoff, and a voter is removed only while all other zones have healthy voters. The step runs after the existing ones, so the moves that restore a quorum are unchanged.

**Rejected, by reading.** A space check in the replacement of a node that is down would leave the zone without a voter for new records. The moves that restore a quorum must ignore space, and would still cause this state.

**Tests.** `PartitionPlannerTest.returnsPartitionsFromFullSubstitutesToRestartedNode` fails without the fix. The three tests after it cover the conditions of a return, and a partition without a quorum. Both of the tester's scripts pass with real processes.

**Cost.** A node can get back more than twice an even share. The small nodes still fill up until the large one is out of backoff. If no former voter has more records, as after a disk replacement,
the [limits on substitution](../docs/internals/membership.md#limits-on-substitution) apply as before. The append path is unchanged.
