# Truncated large records were never reclaimed

2027-01-09. Found by an independent tester (a model), storage part.

## How it showed

A log had 70 records of 2 MiB and then 17,600 of 100 bytes, on nodes of 256 MiB. After the large ones were truncated, all three nodes stayed full, also
after a restart. `log top` and the per-log limits counted 141 MiB for 1.76 MB.

## Cause

A clipped extent kept the mean record size of its whole subtree, and its span of files. Live bytes, the garbage per file and a log's size all follow from that mean.
The same held for a clipped chunk, for a discarded tail, for an extent that damage or repair had split, and in the opposite direction.

## Fix

Every cut queues its extent. `SizeCorrector` loads the nodes and chunks along the two ends of that extent, and stores the measured mean and lowest offset in the root.
The format already has both fields. A checkpoint does not say which extents are clipped, so a start measures the first extent of each trimmed log and the last of each sealed one;
that also heals directories of 0.3.0. `LogStore.measureRecords` offers the same measurement to the consumer cap.

Replacing a cut node by its children was rejected: the roots would grow, and the next fold would undo it. Measuring only nodes was not enough, since many logs
with 60 KB of trimmed bytes in one chunk fill a small node too.

What remains is the rounding of the mean, up to one byte per record and index level. An extent that is split in its middle and folded before its measurement keeps its error until a trim reaches it.

## Test

`MixedRecordSizeTest`, `RangeMeasurementTest`.

## Cost

A few loads per trim that cuts an extent, in the background: at most 1,000 loads and 8 MB per second, and eight times that on a nearly full node. Large extents go first.
With more trims than that, a log's size stays an estimate for longer. 17 bytes of heap per replica, and a queue entry while it waits.
