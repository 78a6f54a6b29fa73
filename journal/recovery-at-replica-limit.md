# A recovery can reach the replica limit

2027-01-09. Found by an independent tester (a model), writer recovery part. A regression of [restored-writers](restored-writers.md). **Fixed within the heap's bound; open beyond it.**

## How it showed

20,000 logs used 76% of the nodes' replica limit. After a restart of the whole cluster, the next append of 9,236 logs stayed pending. With 0.3.0 all commit.
The same tester suspected that truncations then wait too, which the simulator confirmed.

## Causes

1. After the loss of all its connections, a writer continues in a new segment (R29), which needs a replica as a takeover does. At the limit, nodes refuse that segment's first record.
   An application that must append a snapshot before it can truncate then never continues.
2. At 9/8 of the limit, nodes do not even create the new segment. A truncation is an append to it, so it waited, although it would have freed the old one.

No record was lost, and no outcome was wrong.

## Fixes

1. Joins may fill 3/2 of the limit, but clients only 9/8. A segment that has promised a recovery epoch now uses that difference, less 1/16 for joins and less the cursors, and counts against the limit only beyond it.
   So does its tombstone, or the truncation that frees it would refuse appends for 90 s. The order of refusals is unchanged, so the last eighth remains for takeovers, and clients stay below the heap that joins could already use.
   On small heaps the takeover reserve is the same memory, so the two do not add up. Nodes decide this alone, with no new message.
2. If an empty open segment does not commit a truncation with its frame, the owner also commits the part below that segment in an entry, and releases the closed segments. A roll's entry carries an uncommitted point in the same way,
   so R14's argument is unchanged. The call still returns only after the segment has committed it. This also helps the owner after a takeover.

## What remains

Each loss adds a replica to a log that is never truncated, and the heap is finite. Logs at 7/8 of the limit survive one loss between truncations, and logs at half of it three. Beyond that, appends wait for a truncation.
At 9/8, a writer whose open segment the nodes never created cannot recover from a further loss until other logs are truncated.

| Option | Assessment |
|---|---|
| Admit every recovery's segment | Exhausts the heap |
| Admit its records up to 9/8 only | Raises the bound from 2/3 to 3/4 of the limit, and fills the reserve that takeovers need to truncate |
| Continue in the old segment if all voters have only the writer's records | Unsafe. A running original can still send another record at the same index |
| Do so only if all voters have restarted | Unsafe. The original may have kept a confirmed connection throughout a rolling restart, which a copy cannot tell from a simultaneous one |
| Nodes grant a segment to one process, and revoke it for a recovery | Removes the cause. It needs a new ballot in the stored state, frames, joins and repair, and a way to discard a minority's record. Not built |
| Undo R29 | Restores a wrong answer, two records with one sequence, in exchange for availability |

## Tests

In `WriterRecoveryScenarioTest`: `writersWithinTheReplicaLimitContinue`, `logsThatAreTruncatedBetweenLossesAlwaysContinue` and `truncationFreesReplicasIfTheNodesRefuseTheOpenSegment` fail without the fixes.
`repeatedLossesKeepTheHeapBoundAndTruncationsEndTheWait` guards the bound. `writersThatNeverTruncateContinueAfterRepeatedLosses` is expected to fail.

The second fix failed up to 1% of the simulator's seeds. The oracle accepts a truncation that an entry has committed, but it learned of that commit only from a delivered message, and the owner's trim can overtake the commit notice.
It now counts an entry once a majority has durably acknowledged that very position, as it does for a segment.

## Cost

Recovered segments take heap that the partitions of a failed node could have used, so such joins can wait sooner. The metric of the limit omits them while they fit. A node keeps one reference per recovered segment. Nothing per append.
