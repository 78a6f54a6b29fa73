# Refused retries overloaded nodes at their replica limit

2027-01-09. An independent tester (a model) saw the symptom ([recovered-segments-exhaust-the-heap](recovered-segments-exhaust-the-heap.md)), and a developer (a model) found these causes on real processes. **Fixed.**

## How it showed

Three nodes with heaps of 128 MiB, ZooKeeper and the client shared four cores of a busy machine. 22,000 logs appended after each of three restarts of the cluster, so about 21,000 writers waited for replicas.
The heaps were 97% full or more after collections, and `cluster health` reported `NOT_SYNCHRONIZED` for 90 s. Tombstones expire only after that comparison, so the replica count can stay up.

## Causes

A waiting writer repeats its record at least once a second.

1. The node formatted and queued a warning for every refusal, up to 960,000 a minute. The filter of repeated lines acts only behind the queue, so the event loop paid for each, and the queue could hold 4 MiB of the heap.
2. The node kept each frame until its commit watermark. A stream whose logs all wait sends none, so refused frames filled their whole bound of 12 MiB.

## Fix

1. `ReplicaLimit` logs each problem once per tombstone generation.
2. A frame whose entries were all refused as `FULL` is not kept. The watermark commits only stored records, and a node may forget any frame, as if the watermark were lost.

| The same script, one run each | Before | After |
|---|---|---|
| Writers that had recovered from the second restart after 21 s | 15,000 | All 22,000, after 9 s |
| Their truncations | 6,462 timed out | All returned in 9 s |
| `cluster health` after the third restart | Failed | Passed |
| The new owner's appends committed, after its truncations | 75 s | 13 s; tombstones had just expired |

The tester's wait of 4 minutes did not recur even without the fix, so these are its probable causes, not proven ones.

## What remains

Each recovery of a waiting writer turns its empty segment into a tombstone. While those fill the takeover reserve, for about 90 s, an open whose last segment no node has created times out: it must store a seal.
In a second run with the fix, repeated opens had all succeeded after 106 s, and all appends after 137 s. One batch of 11,000 opens added 29,000 replicas, probably because an opener repeats the deletions that its entry still lists.
Not creating the empty segments saves nothing, because each recovery and each open then creates one with its seal. That was rejected by counting, not implemented.

## Tests

`ResourceLimitsIT.servesWithinMemoryAndDescriptorLimits` and `FrameServiceTest.framesThatAFullNodeRefusesDoNotEvictAnUncommittedFrame` fail without the fixes.

## Cost

One integer comparison per frame. A full node that has received a refused frame's records by a relay learns of their commit from the writer's next entry or from its peers.

## The same mistake in anti-entropy

An independent tester (a model) saw 100 warnings in 5 s. At the heap's bound for copies, `AntiEntropy` formatted one per refused replica and logged one per request. It now logs once per tombstone generation.
`ReplicaLimitScenarioTest.repairLogsItsRefusalsOncePerTombstoneGeneration` counts 14 lines without the fix, where 3 are allowed. The simulator discards logs, so the build runs this test in a JVM of its own.
