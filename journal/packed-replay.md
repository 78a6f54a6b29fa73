# A long replay exhausted a small heap

**Found by** the author (a model) of [index-roots-on-small-heaps](index-roots-on-small-heaps.md), by reading.

## How it showed

Release 0.3.0 allows 2 million writes after a checkpoint, whatever the heap. A replay kept 32 to 48 bytes for each, which is up to 96 MB of the 128 MiB heap of a node of 512 MiB.

## Cause

Only a fold shrinks a root, and a fold writes. A write before the node has registered could hide a rollback of its disk (R20).

## Fix

Beyond an eighth of the heap, `ChunkPacker` keeps each run of 8 or more chunks in its disk encoding, and puts one placeholder extent in the root. After 1.39 million writes to 20,000 logs, the opened store held 27 MiB of heap instead of 62 MiB.
A placeholder covers its records as a node does, so trims, the search for missing records and the size estimates need no change. That answers the earlier objection, that a start reads every root.

`beginIncarnation` unpacks and folds one run at a time, before anything else uses the index. Until then, a read unpacks its log, and the verification of suspect files unpacks the runs that span them.
No placeholder reaches the disk.

Rejected: folding into the journal's write buffer during the replay. The nodes' offsets depend on the journal's end, which needs a second replay.

## Cost

No format changes, and the append path is untouched. A damaged file that holds most of the replayed writes still needs the unpacked size, and so do the offline commands, which run on any heap that the operator gives them.

## Tests

`IndexMemoryTest.replaysTheJournalOfALargerHeapWithinItsOwn` fails without the fix. `packedReplayRetainsEveryRecord` and `packedReplayLosesOnlyADamagedRecord` check the packed roots.
The storage module's tests also ran once with every replay packed in runs of 2. Only the first test failed then, because such runs save too little.
