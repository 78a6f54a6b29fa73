# An intact disk erased the last copy of records

**Found by** an independent tester (a model), operator part.

## How it showed

Each zone got a new node, and the old ones were drained. During the copy, the old nodes restarted on empty disks. The operator followed the manual's "Bringing back intact disks".
Within seconds of their start on the real disks, the nodes deleted 18,000 of 20,000 acknowledged records, and kept no copy.

## Cause

A former member leaves a partition once the voters hold every record that it stores. On the empty disk that was true at once. Back on the real disk, the node saw that the partition no longer named it,
and removed its replicas without asking anyone. The release had been proven for one disk, and was applied to another. An old snapshot or a clone has the same effect.

## Fix

A node asks the voters about the disk that it has before it removes any replica. If one lacks records that it stores, the node adds itself to the former members again, so that repair reads from it.

Refusing the release while any voter lacks records was rejected: a faulty writer can announce records that no node has, which would block every drain. Marking former members as lost at a start depends on a disk mark, which a rebuilt metadata store lacks.

## Cost

One more request per voter before a partition's replicas are removed. A node keeps them while the partition has no quorum.

## Test

`ReturningDiskScenarioTest` fails without the fix.
