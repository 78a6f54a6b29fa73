# A small node kept the others from their share

2027-01-09

**Found by** an independent tester (a model), operator part. Node a1 had six partitions of 62 MiB, and its zone gained a2 (128 MiB) and a3 (768 MiB). The counts stayed at 4, 1 and 1,
and `cluster rebalance` showed "1 to move" until its timeout.

**Cause.** Balancing tried only the eligible node with the fewest partitions. That was a2, which was less than three quarters full but had no space for another partition. The command rightly counted the move to a3, which the controller never tried.

**Fix.** Balancing tries the eligible nodes in ascending order of their partition counts. Every other reason to refuse a receiver also holds for those after it, so the moves differ only where space is the limit.
The counts become 3, 1 and 2, and the command ends and names a2. Drains and the replacement of full nodes already considered every node with space.

**Test:** `PartitionPlannerTest.balancesOntoNextReceiverIfNoPartitionFitsOnFirst`.

**Cost.** While no partition can move to them, the controller searches the donors' partitions once per round for each such node, instead of for one. The append path is unchanged.
