# Index roots exhausted a small heap

2027-01-09. Found by an independent tester (a model), storage part.

## How it showed

Nodes of 512 MiB with 20,000 logs, under half of their replica limit, exited with `OutOfMemoryError` after 110 to 300 records per log. Some of the next starts exited too.

## Cause

The replica limit allows 768 bytes per replica, but a root grew to 2 KiB. A sorting pass copied whole roots and charged only the extents in its ranges. A replay held up to 2,000,000 unfolded extents.
None of these limits depended on the heap.

## Fix

The store knows the heap's size. With less than 8 KiB of it per replica, all logs fold as sparse ones do, and free their unused capacity. A walk is charged for every entry that it copies.
Its budget, and the writes between two checkpoints, scale with the heap.

That was enough at half of the replica limit. At the limit, 105 to 113 MB of a heap of 134 MB were live, and two nodes still exited: the limit left nothing for the heap's fixed part.
Below a heap of 384 MiB, replicas now get three fifths of what exceeds 64 MiB. Nodes of 512 MiB then survived 450 records in each of 26,000 logs, which is their limit.

**Not settled.** With 1 GiB and 78,000 logs, which is 99% of that limit, one of three nodes exited after 29.7 million appends on an overloaded machine. A second run ended at 24 million without a full collection.
In a third, 167 MB of 268 MB were live, and 191 MB after a pause of 6 s, when the node held a copy of every replica's state for its joins. That may be the cause, but the exit was not reproduced.

With the old limit and 43,000 logs on nodes of 512 MiB, a later run had 85 to 121 MB of 134 MB live, of which joins held about 5 MB, and one node exited. So [bounded joins](join-copies-cursors.md) do not allow the old limit.

The lower limit first refused takeovers from 9/8 of it. A cluster of 0.3.0 between the two limits could then neither truncate nor delete, so it could not get below the new one. A segment without records has no root,
so takeovers now continue up to 9/8 of the old limit. Only new logs and the first records of new segments are refused at the lower one.

Counting roots in the replica limit was rejected: roots grow after their logs are admitted, so it would have had to refuse appends.

A directory that 0.3.0 left with more writes after its checkpoint than the heap can replay is the subject of [packed-replay](packed-replay.md).

## Test

`IndexMemoryTest`, `ReplicaLimitScenarioTest.takeoverReserveLetsOwnersDeleteLogsFarAboveTheLimit`, `ProcessBudgetTest.leavesASmallHeapItsFixedPartBesideTheReplicas`. `ResourceLimitsIT` required more than 80,000 logs on such a node, which is the limit that ended it. It now requires the new limit, from both sides.

## Cost

The replica limit falls from 87,381 to 52,428 with 512 MiB of memory, and from 174,762 to 157,286 with 1 GiB. With many logs for the heap, a node per 8 chunks in place of 32, and deeper indexes. More frequent checkpoints on heaps below 768 MiB.
