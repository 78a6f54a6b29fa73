# A rebuild decides for each partition whether a fork is lossless

Topic: recovery. Date: 2027-01-10. Result: The state records the write behind each partition's last join, so a lossless fork keeps its cursors, and rival joins always stop their partition.

## Problem

The lineage of 0.3.1 held one last join for the whole cluster. If each history had a join anywhere, the rebuild needed `--accept-fork`, and that had two faults.

- **It reset every consumer**, although crashes and a restore of ZooKeeper suffice for such a fork, and lose nothing. One of about 100,000 random seeds had reached this.
- **It could hide a conflict.** After an accepted fork, the nodes searched the logs for contradictions. Six classes compared archives, open segments and the bytes of old segments, and three known issues
  still listed cases that they missed: a deleted open segment, forgotten epochs, and a deferred comparison that a restart dropped.

The simulator came first. `FORKED_METADATA` lets disjoint nodes join in two histories, and `UNDONE_JOIN` restores the store to just before a join. With both forced, a fifth of the seeds reach a fork with joins
on both sides, and 5 of 400 failed on the old code with a lost cursor. The oracle now also fails any rebuild that stops a partition in a cluster that started at level 6.

## Failed attempt in 0.3.1: compare member ids

The rebuild kept the cursors if, in every partition, all histories had the same member ids, or one history had the latest id in every zone and a quorum of its members held only that history.

On 2027-01-10 an independent tester (a model), consumer part, showed that a consumer then skipped stored, acknowledged records without an error or a `CONFLICT`: 45 and 90 records in two runs.

1. In the first history, a1 restarted, a writer appended sequences 5 to 19, and the consumer committed 20.
2. All disks and ZooKeeper were restored from a snapshot. All nodes joined, and a new owner appended other records at 5 to 24.
3. c1, which stored the cursors, started on its original disk, and the operator accepted the fork. The logs continued with the second history, and the cursor was 20.

Member ids are counters that both histories assign, so the second history appeared to include the joins of the first. Its quorum proved nothing, because those disks had made the first history's joins before their rollback.
[The check at each open](cursors-beyond-the-end.md) missed it, because the log had grown past the cursor. [Epoch tags](cursor-epoch-tags.md) detect it only if the commit has a tag and the epochs differ.

That trigger is beyond the fault model, but a skipped record is worse than a repeated one. The attempt was reverted, and no release had it.

## Options

| Option | Result |
|---|---|
| Record the write that completed each partition's last join | The plan. **52 of 400 seeds stop a lossless fork**; see below |
| **Record the write that created the generation at which that join ran** (chosen) | 0 of the same 400 |
| Store it in `Membership` | Clients would carry it, and memberships that change together would differ. It is a table beside the lineage instead |
| Derive the generation's write from the change ages, or take it from the node that records the join | Both can be later than the true write, and thus after the fork |
| Record only versions | After a merge, two writes have one version |
| Let the rebuild take the history to keep as an option | Simpler for one conflict, but it is `--accept-fork` again, and holds back the partitions without one |

**The wrong guess** was that at most one history completes a join. [The argument for standbys](standbys.md#safety-argument) says less: a join may run at a generation that both histories contain, and be recorded in only one.
The other history then holds its set as pending, and its own joins read every quorum of that set. So both have a join in one partition, and nothing is lost. What only one history can have is a join at a generation *of its own*.

## Decision (R22, R23)

`JoinOrigins` has two writes per partition: the origin of the last join's generation, and, while a zone is vacant, that of the current generation. If one history includes the join origins of all others, the partition is merged
as before, by the greatest member id. Otherwise the rebuild marks a conflict, resets the cursors and makes every node keep a copy. `trust-disks` names the history, and resets the cursors again.

**Safety.** A join's sources answer only if their disks hold its generation. If history F includes the origin of H's last join, then every join of H ran at a generation that F contains, and F's commit set covers it by R21.
That is the premise under which such forks were merged before. If neither includes the other's origin, both have had witnesses in a majority of zones, which the fault model excludes, and nothing is assumed about the records.
A recorded write may always be replaced by a descendant, because that can only add conflicts. Three cases use this:

| Case | Treatment |
|---|---|
| Level 5 | Nothing is stored, and every partition's origin is the cluster's last join. A fork with joins on both sides stops all partitions, and the operator names all nodes. That is one command more than in 0.3.1, and loses no record |
| An origin below the lineage's horizon | One node that restarts a hundred times pushes the other partitions' origins there. It counts as included if both histories share a later write that follows the last rebuild. Before a rebuild, a greater version does not imply descent |
| More than 1,024 distinct writes | The older half becomes the oldest remaining one. The largest state thus grows by about 30 KB, and the node limits stay: 7 KB remain with 7 zones and 4,096 partitions |

A typical table has two bytes per partition and about 11 per distinct write. A delta carries only the changed partitions.

**The members of a stopped partition.** The greatest member id may belong to a history whose disks were rolled back to before they joined. An operator who named the other history, which those disks now hold, would have resumed the partition
from members without replicas. In a conflict, each zone therefore takes the first member whose present disk names it as a member or joiner. Within the fault model that replaces only a faulty node, or one that never voted.

**Histories of 0.2.0** can share segment ids, which only the deleted byte comparison told apart. A rebuild refuses rival joins if a history has not been migrated.

## What remains beyond the fault model

A history can commit without a join, if the snapshot was taken while its voters ran. If a majority of that partition's disks is then rolled back, the states equal those of a lossless fork, and no rule on states can tell them apart.
0.3.1 reset the cursors there only if both histories happened to have joins elsewhere. `consumerSkipsNoRecordWhenAForkLooksLossless` scripts it.
Every forked rebuild therefore raises the history number, which costs nothing but a new segment per writer, and lets a consumer find that its cursor is beyond the loss.

A state below the horizon still counts as an ancestor unless one of its counters is greater, so such a disk can return without a fork.

Two histories without any fork are compared only by their current entries and positions. The archive comparisons found some more of these cases, but never all. They are deleted, and the guarantees state the limit.

## Tests

`JoinOriginsTest` covers the comparison, and `RivalForkTest` the scripted forks. `RandomForkTest` runs a cluster twice from one snapshot, mixes the disks at random, names the histories in a random order,
and requires that every readable record below a cursor was delivered.

| Check | Result |
|---|---|
| 2,700 seeds with the two faults forced, and 1,000 without | No failure. 248 of the first 1,200 merged a fork with joins on both sides |
| `RandomForkTest` with `-DseedCount=200` | No skipped record |
| Without the new history number at a fork | `consumerSkipsNoRecordWhenAForkLooksLossless` fails |
| Without the choice of members | `resolvedConflictContinuesOnTheMembersOfTheNamedHistory` fails |
| Real processes, 3 x 2 nodes, 32 partitions and 30 logs: disjoint nodes restart in two histories | The rebuild needs no option, no node keeps a copy, and the consumer receives only the 30 new records |
| The same on a level 5 cluster that 0.3.1 created | All partitions stop. After `trust-disks` with all nodes, the consumer receives all 60 records |
| Real processes, 3 x 1 nodes: all disks are rolled back, and one returns with a greater cursor | All partitions stop. After `trust-disks a1 b1`, the consumer receives all 120 records of that history |
