# Health checks filled an idle node

Topic: storage. Date: 2027-01-10. Result: A run of empty batches now starts a checkpoint, as written bytes do.

## Problem

Fresh seed 4000022316 failed on 571ed425 with `PROGRESS`: five of seven idle nodes of 128 KiB were full, with 548 live bytes on the one that I traced.
Their space rose for 17 s and then fell, which was that seed's scrub interval.

Every health check writes an empty batch, and so does every probe of a slow disk. The schedule of checkpoints follows the write offset, which an empty batch does not advance, and only a checkpoint releases journal files.
The rule "checkpoint when the store becomes full" did not help, because the scrub's checkpoint had started on a full store and left `wasFullAtCheckpoint` set. The simulated operator repeated its check for as long as a node was full, which kept the nodes full.

My first guess was the compactor's limit of three ineffective passes. A trace of its decisions showed that it was hardly called, and a count of the callers of `openBatch` showed the health check.

A real node writes 4 KiB per check, and its scrub starts a checkpoint every ten minutes, so this needs a tiny or nearly full node that takes no appends.

## Options

- **Count the journal's end offset instead of the write offset.** A checkpoint's own padding could then make the next one due on a small store. Not tried.
- **Clear `wasFullAtCheckpoint` once the store has space.** The node would still become full first, and one near the limit could checkpoint continually. Not tried.
- **Count the bytes since the later of the last write and the last checkpoint's end.** This changes nothing on a node with appends. Chosen.

`CheckpointScheduleTest.reclaimsTheEmptyBatchesOfAnIdleStore` fails without the change. Its first two versions passed without it, because the scrub's checkpoint came first.
