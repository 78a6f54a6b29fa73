# A fork within the fault model resets all cursors

2027-01-09. Open: one attempt failed and was reverted. Found by a developer (a model), who compared the code with the promises of 0.3.0. The fix for [cursors-after-a-fork](cursors-after-a-fork.md) caused it.

## How it shows

The nodes of one partition restart and join. ZooKeeper is restored, and the nodes of another partition, which were down, join in the restored history. The rebuild needs `--accept-fork` and loses no record.
It still resets every consumer, so the next open receives committed records again. The fault model tolerates these faults, and CONSUMER promises that an open resumes at or after every acknowledged commit.

One random seed has reached it, and failed with `ConsumerNotFoundException`: 2208162 on 73b44e57. The oracle does not excuse the reset, so further seeds can fail in that way.

## Cause

The rebuild resets the cursors whenever several histories have joins of their own. Records are at risk only if they have joined in the same partition, which takes a rollback of most of its disks.
The migration of the consumers of 0.2.0 also resets them after any accepted fork.

## Failed attempt: compare member ids

The rebuild kept the cursors if, in every partition, all histories had the same member ids, or one history had the latest id in every zone and a quorum of its members held only that history.

On 2027-01-10 an independent tester (a model), consumer part, showed that a consumer then skipped stored, acknowledged records without an error or a `CONFLICT`: 45 and 90 records in two runs.

1. In the first history, a1 restarted, a writer appended sequences 5 to 19, and the consumer committed 20.
2. All disks and ZooKeeper were restored from a snapshot. All nodes joined, and a new owner appended other records at 5 to 24.
3. c1, which stored the cursors, started on its original disk, and the operator accepted the fork. The logs continued with the second history, and the cursor was 20.

Member ids are counters that both histories assign, so the second history appeared to include the joins of the first. Its quorum proved nothing, because those disks had made the first history's joins before their rollback.
[The check at each open](cursors-beyond-the-end.md) missed it, because the log had grown past the cursor. [Epoch tags](cursor-epoch-tags.md) detect it only if the commit has a tag and the epochs differ.

That trigger is beyond the fault model, but a skipped record is worse than a repeated one. The attempt was reverted, so every accepted fork resets the cursors. No release had it.
A proof that a fork is lossless would need each partition's last join in the lineage, which is a new format.

## Tests

All are in `AcceptedForkTest`.

| Test | Result |
|---|---|
| `consumerSkipsNoRecordWhenMemberIdsHideRivalJoins` | Passes. With the attempt, the consumer skips a record |
| `forkWithJoinsInOnePartitionResetsTheCursors` | Passes |
| `forkWithJoinsInSeparatePartitionsKeepsTheCursors` | Expected to fail. It passed with the attempt |
| `forkWhoseJoinIsLeftOnOneDiskKeepsTheCursors` | Expected to fail. It failed with the attempt too |
| `forkBeforeTheConsumerMigrationKeepsTheCursors` | Expected to fail, because of the migration's reset alone |

## Cost

After a lossless fork, running consumers fail, and the next open delivers all stored records again.
