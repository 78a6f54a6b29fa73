# Cursors exhausted the heap of every zone

2027-01-09. Found by an independent tester (a model), among the leads.

The thresholds are superseded by [cursor-limit-deadlock](cursor-limit-deadlock.md) and [cursors-after-upgrade](cursors-after-upgrade.md).

## How it showed

Nodes with 512 MiB stored 41,000 logs. One consumer after another committed in 30,000 of them. At the 58th, two of three nodes exited with `OutOfMemoryError`, at 71% of their replica limit.

## Cause

`ReplicaLimit` counted replicas and entries, but not the 16 bytes of each cursor, and nothing refused a cursor. A dropped consumer's cursors also stayed until another consumer committed in the same log.

## Fix

Cursors count. From 3/4 of the limit a node refuses new consumers, and from 7/8 a cursor that would enlarge a log's state. Both lie below the limit, so that consumers cannot stop new logs, and new consumers
fail before running ones do. Cursors may always use 1/32 and 1/16 of the limit, so that a node with many logs still serves a few consumers.

`CursorCollector` removes the cursors of dropped consumers in the background. Without it, a drop would not have ended the refusal.

Its first version repeated its pass until it found nothing. A random seed showed that this need not end: each voter removed the cursor at another time, and anti-entropy restored it in between. The endless state changes
also kept postponing the recovery of an abandoned open. Anti-entropy now removes these cursors from what it merges. Both wait until no node of 0.3.0 remains, because that node would keep them, and its digests would differ for ever.

## Test

`CursorLimitScenarioTest.nodesRefuseFurtherCursorsAndConsumersUntilADrop`. `votersRemoveADroppedCursorThatAPeerSends` covers the removal,
and `droppedCursorsStayUntilEveryNodeIsUpgraded` the mixed cluster.

## Cost

A cluster with many cursors reaches its replica limit earlier. A refused cursor delays its consumer's later commits in the same partition. A drop causes one state write per cursor. As for logs, repair and joins
ignore the limit, so nodes need similar heaps.
