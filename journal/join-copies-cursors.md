# A restart's joins copied every cursor

2027-01-09. Found by an independent tester (a model), consumer part. Partly fixed.

## How it showed

A node of 512 MiB with 900,000 cursors, below its replica limit, exited with `OutOfMemoryError` at each start after a kill. With the lower limit of small heaps, 2,160,000 cursors showed it again, and 1,800,000 did not.

## Cause

A join keeps each source's states until it is recorded. The node thus held its own cursors and one copy per other zone, while the limit counts one.

## Fix

A source's state references the node's own cursors if they are equal. With 2,160,000 cursors, three starts of three failed without that, and two of two succeeded with it.

**Open.** Cursors that changed while the node was down, or that an empty disk lacks, are still held once per source. Merging them into the node's replicas on arrival was rejected, because that would precede the check for a fork.

## Test

`JoinSourceTest`. It covers the sharing, but not its use in a join.

## Cost

One lookup and one comparison per state that a join reads.
