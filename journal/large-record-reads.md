# Reads of large records exhausted the heap

2027-01-09. Found by an independent tester (a model), storage part.

## How it showed

Each of 200 logs had one record of 2 MiB and then small ones. One client read all first records at once, and all three nodes of 1 GiB exited with `OutOfMemoryError`.

## Cause

A read's cost came from the mean record size of its index node, here 20 KiB. The node reserved that much, merged dozens of such reads into one task, and loaded them into one array.
A read also loaded the chunk after its last record, so a read of small records could load 2 MiB that it did not return. Reads from memory had no limit on their tasks.

## Fix

- A read ends before it loads a record that exceeds its reservation, and reports the size. `ReplicaReader` releases its memory and queues again at that size. The store repeats its other reads itself.
- One round of a task loads at most one largest record's bytes, for all its reads together, and no large record that the read cannot return.
- The number of tasks, from memory too, and the idle buffers scale with the heap. Large buffers are no longer rounded up to a power of two.

That also bounds the reads of `DuplicateVerifier`, which bypass the node's read scheduler. Reserving 2 MiB for every read inside an index node was rejected, because it would serialize small reads.

## Test

`MixedRecordSizeTest.loadsOneLargestRecordAtATimeWhereverAReadEnds` and `reportsTheSizeOfARecordThatExceedsItsReservation`; `ReadLoadScenarioTest.reservesMemoryAgainForALargeRecordAmongSmallOnes`.

## Cost

A record that is much larger than its neighbors queues twice, and its index nodes are loaded twice. A heap below 384 MiB runs fewer disk tasks.
