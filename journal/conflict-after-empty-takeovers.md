Superseded in part by [cursors-after-a-lossless-fork](cursors-after-a-lossless-fork.md): a join no longer checks open segments.

# Takeovers without records hid a conflict

2027-01-09. Known as a limit (K10). Reproduced by an independent tester (a model), operator part.

## How it showed

One history acknowledged a record, and the other only took the log over eleven times. After `--accept-fork`, the log was empty, and health never reported `CONFLICT`.

## Cause

Two entries were compared only in the segments that both still list. Empty and truncated segments leave the list, so the later epoch won without a comparison.

## Fix (R22)

- Entries are also compared in their epoch ranges, which outlast the segments and are final (R13): the same sequences, and the same opening where both record one.
  Epoch 0 is exempt, because an import's first sequence is not final.
- An entry does not show the records of its open segment. After an accepted fork, a join that would replace an entry therefore first reads that segment's partition, as a joiner does (`OpenSegmentCheck`).
  A commit position, or a position that a quorum has acknowledged, beyond what the later entry accounts for is a conflict. At first the joiner did not count its own acknowledgement, so one
  node replaced its entry while another reported the conflict.

The second check does not run in other joins. Within one history, a stale minority can commit the remains of a deleted segment after its tombstones have expired (R15), which would stop a healthy partition.
The first idea, to consult the comparing node's own replica of the segment, has that flaw, and misses segments on other nodes.

Forgotten ranges are not compared. For archived ones, see [conflict-in-archives](conflict-in-archives.md).

## Tests

`AcceptedForkTest.takeoversWithoutRecordsDoNotHideAConflict`, with the segment in the same and in another partition, and three tests of `ConflictRulesTest`.

## Cost

A comparison of two different entries decodes their ranges. After an accepted fork, a partition's first joins wait for the sources of the partitions that hold such segments.
