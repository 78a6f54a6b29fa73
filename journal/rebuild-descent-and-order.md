# A rebuild records its descent and its order

2027-01-09

Found by independent testers (models): the membership part, the nodes part, and the part on known bugs.

## How it showed

- **Descent.** A rebuilt state was written and no node read it. The old history continued, and partitions moved. When the rebuilt state came back, from a restored directory or a second
  ensemble, the nodes accepted it. Up to 57 of 200 logs vanished, sequence 0 was acknowledged again, and health passed.
- **Order.** Two nodes that were no members stored a chain of two rebuilds, and a client fetched the result. A third rebuild from the other nodes had lower generations. The client
  then counted a removed voter: two opens returned one epoch, and a fenced owner passed `verifyOwnership`.
- **A hang.** A node that had answered a rebuild, and could not reach ZooKeeper, ignored the rebuilt state on its peers. One restart then stopped all logs.

## Cause

A rebuilt state claimed to descend from the 524,288 versions after the latest one that it had read, and the clock was to put it above earlier rebuilds. Both guesses relied on a promise
that lived in memory and ended at the next acceptable read of any store.

## Fix

1. **A rebuilt lineage is the union of the version vectors that it merged.** Its gap starts directly after them. Any other state is a fork. Below the horizon, the latest member id of each
   partition must not decrease either; a rebuild raises every generation, so the test of generations alone always passed.
2. **The version is a ballot.** Every rebuild, also an automatic one, chooses a version above all states and promises that it has read, and sends it with `PrepareRebuild`. A node writes it to
   disk before it answers, and from then on accepts only states of that rebuild or a later one, from ZooKeeper or from peers. It flags any other content as outdated.
3. **The version determines the other counters.** The tombstone generation equals it, and every generation is an eighth of it, so one number orders all three.
4. A rebuild no longer counts as a join, unless it has merged rival histories. A history that precedes a rebuild, and has no join of its own, is merged without an operator.

No format changes. The promise is the id of the flag on the node's copy, which 0.3.0 decodes and ignores. The fix therefore also holds at feature levels 3 and 4.

## Safety argument

**A rebuild is one more branch.** By 1, the rebuilt state descends from exactly the states whose memberships it contains. To [the argument for forks](standbys.md#safety-argument) it is an ordinary
successor that keeps voters only where one history exists and their processes serve. A node deletes records only along its own branch. None of this depends on a promise.

**Rebuilds are ordered.** A client with a rebuilt state counts every response of a lower generation as an ancestor's. So no lower history may change a membership afterwards.
Rebuild R has promises from nodes that cover every quorum of every commit set: each quorum has a process that has run throughout, or has answered completely.
A join or barrier needs witnesses in a majority of zones at its generation, and a later rebuild needs the same coverage as R. Either therefore meets a node that has promised and whose disk is not faulty.
That node stores no later state of a lower history, so it is no witness there, and it makes the later rebuild exceed R. A change that it witnessed before its promise is
a pending set in the state that it reported, and R keeps that set.

**What remains.** A node of 0.3.0 keeps no durable promise, and `--accept-unreachable` skips the coverage. The clock term stays for those cases; 1 protects the records in both.

## Tests

`RebuildOrderTest`, `RebuildPromiseTest`, and two cases of `StoredClusterStateTest`. The simulator has lost its third constraint on faults. It restores or erases the store at any time, keeps each
replaced content as a backup, hides rebuilt states from random sets of nodes, and gives the operator any clock. With `--faults LOST_METADATA,RESTORED_METADATA`, 86 of the first 300 seeds fail
on the old logic, and none on the new.

The wider faults found one more bug, in seed 72000755. A merge applied every loss that any history had declared, even an old backup's, whose node had since rejoined. With a real loss in another zone, the partition
stopped with `STATE_LOST`. A loss is now skipped if the node's present disk holds a later join (`HistoryMergerTest`).

They also found two mistakes in the fix itself. A corrupt answer with a huge promise overflowed the version and stopped the node. And the command and the automatic rebuild took the promises from each other
for 90 s (seed 1789), because each waited 5 s for a dead address in the middle of its round. That round now asks only the addresses that have just answered.

## Cost

- An automatic rebuild takes a second round of queries, and one write to each node's disk. The append path is unchanged.
- A confirmed command that is interrupted, or is given the wrong ensemble, makes the nodes refuse their store. They rebuild it themselves if all are running; otherwise the command must be repeated.
- A node that was unreachable during a rebuild, and holds a later state, used to discard it. It now causes a fork: all nodes restart, and the histories are merged.
- A running node of 0.3.0 whose incarnation a rebuild of this release ends exits with code 4 instead of restarting. [Since narrowed](rebuild-ends-earlier-release.md) to forks and unproven memberships.

## Rejected

| Option | Why |
|---|---|
| Accept an unmerged state unless it has a later join | A source that has stored a vacancy, but not the join, would return to a membership in which the removed node votes. Consumers and the feature level would be lost silently |
| Only record descent | A client that holds the rebuilt state still counts the votes of the continued old history |
| A node that has promised raises the old history's counters itself | That write is a rebuild without promises |
| A promise that expires | The order would depend on a time limit again |
