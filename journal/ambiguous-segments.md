Superseded by [cursors-after-a-lossless-fork](cursors-after-a-lossless-fork.md), which deletes these comparisons.

# Reads returned the records of a history that was given up

2027-01-09. Known since [unique segment ids](unique-segment-ids.md) (K10). Reproduced by an independent tester (a model), operator part.

## How it showed

Two histories of 0.2.0 each appended one record to eight logs. After the upgrade, `--accept-fork` and `trust-disks b1 c1`, three logs returned the bytes of the history of a1, while health passed.

## Cause

Release 0.2.0 numbered an epoch's segments from 0, so both histories used one id, and the checksums of both are valid. A lost member keeps its records when it joins (R20).
If the segment is in another partition than its metadata log, that partition's states do not even differ, so no member of it becomes lost.

## Fix (R22)

After an accepted fork, a join compares the node's records of such segments with those of its sources, byte for byte (`RecordComparison`). If they differ, a node that is itself a source stops the
partition with `CONFLICT`. Any other node removes its replica, which its kept copy still holds, and copies the records again. Repair asks the voters for such segments before any other node.

Removing these segments from every lost or former member would be simpler. But it also removes the only copy of a record in one history, and misses the partitions without a conflict.

A former member of the losing history keeps its records until the voters have theirs. It is asked only if no voter supplies a record, and its answer is not compared.

## Test

`AcceptedForkTest.replacesTheLosingRecordsOfAnAmbiguousSegment`, whose segments differ only in their last record. `takeoversWithoutRecordsAreNoConflict` has equal ones.

## Cost

The first joins after an accepted fork read every retained record of 0.2.0 from each source. Until the next rebuild, so does a lost or former member that joins. Other clusters pay nothing.
