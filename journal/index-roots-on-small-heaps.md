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

Counting roots in the replica limit was rejected: roots grow after their logs are admitted, so it would have had to refuse appends.

A directory that 0.3.0 left with more writes after its checkpoint than the heap can replay still needs one start with a larger heap. A replay cannot fold, because it must not write.

## Test

`IndexMemoryTest`.

## Cost

With many logs for the heap, a node per 8 chunks in place of 32, and deeper indexes. More frequent checkpoints on heaps below 768 MiB.
