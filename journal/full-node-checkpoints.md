# A full node wrote checkpoints back to back, and grew beyond its capacity

2027-01-09. Found by an independent tester (a model), scale part.

## How it showed

Full nodes of 256 MiB wrote up to 2.4 GiB during a takeover of 40,000 logs. Once, nodes of 900 MiB grew to 2.5 GiB and did not shrink.

## Causes

Near the limit, one file of writes made a checkpoint due, and a checkpoint's own snapshots counted as such writes.

The growth was reproduced in a store of 4 MiB whose checkpoint had ten files: it reached 43 MB. A pass above the limit could empty only one file, and its checkpoint, which refolded index nodes then spanned, was ten files of new garbage.

## Fix

- A checkpoint's own bytes do not count, and the next one waits for at least as many bytes as it will write.
- A pass may move one file and one checkpoint's size, which the reserve already allowed, and more as far as the store is above its capacity and the volume has space.
- Victims are ranked by their garbage less the pass's own checkpoint.

A first attempt let a pass take up to eight checkpoints of files by their estimated live bytes. The store then emptied its last checkpoint again and again, which gains exactly what it costs, and never reached the real garbage.
That showed the need for the third rule, which made the attempt unnecessary.

## Test

`FullNodeCheckpointTest`. The same store now stays within 1.125 times its capacity. In four other mixes of 9,000 copied tails it reached at most 1.15 times, and returned to about its capacity.

## Cost

On a full node, a truncation that is smaller than a checkpoint may wait for the periodic checkpoint before its files are reused.
