# A decommission waited for an unrelated vacancy

2027-01-09

**Found by** an independent tester (a model), node part. The decommission of a destroyed node never finished, although all of its partitions had three complete voters.

**Cause.** It required that those voters have no unsynchronized partition at all, and a partition with a vacancy always counts as one.

**Fix.** The poll subtracts each voter's partitions with a vacancy. It knows their number exactly, because the report counts only for the same generations. The node's own partitions must still have every voter.

**Test:** `AdminClientTest.removesDestroyedNodeDespiteVacancyInAnotherPartition`. **Cost:** none; the report is unchanged.
