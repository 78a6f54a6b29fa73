# A fork within the fault model reset all cursors

2027-01-09. Found by a developer (a model), who compared the code with the promises of 0.3.0. The fix for [cursors-after-a-fork](cursors-after-a-fork.md) caused it. No release had it.

## How it showed

The nodes of one partition restarted and joined. ZooKeeper was restored, and the nodes of another partition, which had been down, joined in the restored history. The rebuild needed `--accept-fork` and lost no record.
It still reset every consumer, so the next open received committed records again. The fault model tolerates these faults, and CONSUMER promises that an open resumes at or after every acknowledged commit.

## Cause

The rebuild reset the cursors whenever several histories had joins of their own. Records are at risk only if they have joined in the same partition, which takes a rollback of most of its disks.

## Fix (R26)

`RivalJoins` compares each partition's members. The cursors remain if, in every partition, all histories have the same member ids, or one history has the latest id in every zone and a quorum of its members still holds only that history.
The second condition is necessary, because two histories assign the same ids. A resolved `CONFLICT` still resets all cursors.

## Still open

If a join reached only two disks and one of them is then rolled back, the states do not prove that the other history has no join there. They look like those of two rolled-back disks that have joined again under the same ids.
The rebuild then resets the cursors, because a repeated record is safer than a skipped one. So does any accepted fork before the consumers of 0.2.0 are migrated. A proof would need each partition's last join in the lineage, which is a new format.

`forkWhoseJoinIsLeftOnOneDiskKeepsTheCursors` and `forkBeforeTheConsumerMigrationKeepsTheCursors` are expected to fail.

## Tests

`AcceptedForkTest.forkWithJoinsInSeparatePartitionsKeepsTheCursors`, `forkWithJoinsInOnePartitionResetsTheCursors` and `RivalJoinsTest`.

## Cost

Beyond the fault model, a partition can lose a whole history without evidence in the member ids. Only [the checks of each log](cursors-beyond-the-end.md) then protect a consumer.
