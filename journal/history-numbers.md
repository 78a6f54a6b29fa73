# History numbers

Topic: consumers. Date: 2027-01-10. Result: Reverted before 0.4.0, and [applied again as feature level 7](history-numbers-level-7.md), which supersedes the parts about level 5 and the revert.

## The problem

A false statement loses acknowledged records and metadata entries. The next writer then assigns their sequences again, and often their epoch too. Release 0.3.1 inferred the loss in four ways:
the opener compared cursors with its settled end and had nodes reset the consumer, cursors had a 16-bit tag of their epoch, running readers compared epochs and opener ids, and a watcher guessed from memberships that a disk was given up.
All four relied on values that the loss repeats. Two known issues and seven expected failures remained.

No seed could show this, because the oracle assumes that acknowledged records survive. So the simulation came first. With `--false-statements`, each payload names its predecessor, which makes "skipped" checkable without knowing what was lost.
On the code of 0.3.1, 29 of 300 seeds failed: a consumer skipped a record in 5, a tail or standby in 10, and a reader never reached the last record in 14. The last figure includes an unknown number of false alarms, see below.

## The design (R26)

The cluster knows when a loss is possible: at the statement. So the statement raises a history number, as a promotion starts a timeline in PostgreSQL. The first open of a log under a number adds a boundary to its entry.
A reader's position is the number and epoch of its last record, and its next sequence. `MetadataEntry.findCommonEnd` maps a position to the sequence up to which the log still has the reader's records.
Resuming, releasing, deleting, listing and exporting all use that function.

**A number and an epoch name one open.** An epoch repeats only if a quorum has lost its promise. Such a quorum includes a member that joined after the statement, and a client counts that member only by a state that has the new number.
The grants therefore need no field for it. An open whose number changes between its grants and its settled end starts again, because it may need the new number while its grants are lost.

**No skip.** One open defines one series of records, and closed ends are final. If the position's epoch is the one from which the boundary's open derived, both agree below the settled end. If it is a lost later epoch, both agree below the start of the
surviving one. If the entry lacks the position's number, nothing is known and the result is 0.

**No repetition after a true statement.** By R9, an open settles at or after every committed record, and derives from an entry that includes every epoch with such a record. So no position exceeds its limit.
An entry that is older than a cursor gives too low a result. A node then only releases later, the cap ignores the result, and a consumer reads the entry again before it moves back.

## Options

| Option | Assessment |
|---|---|
| Reset all consumers at every statement | It repeats records after true statements. [Tried before](cursors-beyond-the-end.md) |
| Position of number and sequence; nodes refuse records for segments of an earlier number | The first design. It skips records, see below, and it adds a refusal to the append path |
| Epochs that jump at a statement, as the only history | Applications choose epochs as fencing tokens |
| The number and epoch of the entry under which a reader ran, not of its record | A second instance that lags would move the cursor back |
| **Position of number, epoch and sequence; writers recover by themselves** (chosen) | Nodes and segments are unchanged |

**Why the epoch is needed.** Let one voter hold uncommitted records 5 to 9 of epoch 1. Epoch 2 settles at 5 without it, and a consumer reads its records 5 to 7. The statement loses epoch 2, and the next open settles at 10 from that voter.
The cursor 8 is below the boundary, although the consumer has never seen the present records 5 to 7. Refusing appends does not help, because they were stored before the statement.
With the epoch ignored at boundaries, a consumer skipped a record in 20 of 278 seeds.

**Why the boundary has its own epoch.** Nodes accept the writes of a client whose state is stale, so a lost owner can overwrite the first entry of the new history. A later open then starts the same number again, at a greater epoch.

**Why a running instance fails instead of moving back.** An application may commit a page that it has constructed from a sequence. After a repetition in one instance, that sequence could mean either record.
Delivered records carry their number, so the lost pages of a failed instance commit no replacement when the next instance commits them.

**Writers.** With the epoch in the position, readers are safe without any rule for writers. But a writer whose open was lost would keep acknowledging records that no entry lists. Writers therefore run the recovery of R29 when the number
rises, and fail if their entry or their records are gone. This is no guarantee: appends are acknowledged until the writer receives the state.

## Results

| Code | Seeds | Failures |
|---|---|---|
| 0.3.1, false statements | 1050000000-1050000299 | 29 |
| History numbers, false statements | 1050000000-1050001499 | 0 |
| The same, also with a voter that keeps running, and with constructed pages | 1050002000-1050003499 | 0 |
| History numbers, ordinary seeds with the unchanged oracle | 1050010000-1050011199, 1050012000-1050012999 | 0 |

On real processes, three nodes lost the last record of 2,000 logs, and in half of them its open too. A consumer committed those records only after their replacement.

| | 0.3.1 | History numbers | History numbers, true statement |
|---|---|---|---|
| Records that the consumer skipped | 2,000 | 0 | 0 |
| Surviving records that it repeated | 0 | 1,000 | 0 |
| Appends of the earlier writers | 2,000 pending after 40 s | 2,000 failed at once | 2,000 committed |
| Takeovers of standbys that failed | 2,000 | 2,000 | 0 |

The run with a true statement committed on time. The race of the standbys did not occur on 0.3.1 in this run; `standbyFailsIfItsOpenPrecedesItsNewQuery` forces it.

## Wrong guesses

- The progress check first required every running tail to reach the last record. Two of 300 seeds failed with the fix. Their loss had undone a truncation whose records were already released, so the log listed records that no node had.
  A tail waits there, and skips nothing. The check now exempts a tail whose next record a new consumer does not receive either, and the manual states the limit.
- Tags could not be deleted entirely. During a rolling upgrade, nodes of both releases compare digests of their cursors, which would differ at every commit. At level 5, nodes still store the same tag, but nothing evaluates it.
- The first version deleted the comparison of openers too. But two histories of a fork can grant one epoch under the same number, and a tail has no cursor that a conflict resets. A tail therefore still compares the opening of its last record's epoch between entries.
- A list type that carries the position of a page would have left `LogRecord` unchanged, but `LogPage` copies its list.

## Independent test

An independent tester (a model) found these cases. `ReadersAfterLossTest` has a test for each.

| Case | Cause | Result |
|---|---|---|
| A tail or standby that starts at the log's end skips the replacement of the record before it | Its position was empty until its first record | The first view that covers the start sets the position. The standby asks its stream instead of keeping a second position |
| After a rollback without a statement, a consumer skips replacements from the second open on | Only the last epoch limited a position | The epoch ranges limit it too, until they are archived |
| An instance that has delivered a lost record continues if the log was deleted meanwhile | Deletion entries were not compared | They are compared |
| One page with another cluster's history number makes the consumer repeat the log at every start | No later number exceeds it | Such a page counts as constructed |
| A statement at level 5 | No number rises. On real processes a consumer skipped 8 of 31 replacements, and none with 0.3.1 | It resets all consumers, see below |
| A listed record that no node stores, and a deletion after a lost open | The design has no way to pass such a record, or to lower a cursor | KI-206 and KI-207 |

The progress check had exempted every log that could not be opened or read, even after true statements. It now does so only after a rollback.
In 304 runs with the stricter check, 72 of the 234 that had a rollback still exempted a log. Mostly the next writer could not read the record that its chain needs.

## Feature level 5

The first version left level 5 unprotected, which was a regression: 0.3.1 had reset the affected consumers. Now a statement, or a rebuild that gives up a disk, replaces all consumer ids in the same change of the state.
A cursor of a lost record then belongs to a dropped id, however late it is committed and whenever the level is raised. Nodes and clients of 0.3.1 already handle such a change, because a resolved conflict makes it too.

| Option | Assessment |
|---|---|
| Restore the tags and the opener's reset | It keeps cursors after a true statement, but restores the deleted mechanisms and their known skips for a temporary level |
| Raise the number together with the level | Consumers skip until then, and opens before it leave no boundary |
| Refuse statements at level 5 | Blocked partitions would stay unavailable |
| **Reset all consumers** (chosen) | Two conditions. A true statement repeats all stored records too |

An opener of 0.3.1 still reports a cursor beyond its end, and the unknown message failed its open. Nodes answer it again, but change nothing: they confirm an id that is dropped, and otherwise fail the request, so that no replacement is appended.
The oracle now accepts replaced ids after a statement or rebuild, but only in a state of level 5.

## Cost and limits

- A cursor takes 32 bytes of heap instead of 16. The cursors' budget was doubled, to half of the replicas' heap, so that an upgraded node admits as many.
- Each statement costs a query per tail, and a recovery and a segment per active writer. An open with a fencing token that spans the statement fails like a timeout.
- An entry grows by at most one boundary per statement.
- At level 5, upgraded tails and standbys only compare openers. A statement that a node of 0.3.1 executes resets nothing, and neither does one before the registry is migrated. A cursor of level 5 has no epoch until its next commit.
- After a lost open, the consumer repeats the surviving epoch. A lost cursor is superseded only by a greater sequence or number, so that can recur until the consumer commits a record of the next open.
- Two histories that both continue, after a fork or from a restored copy of a given-up disk, are not ordered by numbers. A resolved conflict still resets all cursors.

## Whether to keep the design

The plan was to revert this design if it is broken twice. Its first independent test found seven faults, which the sections above describe. Four were fixed at once, and the consumers' skip at level 5 afterwards. Two outages remain as known issues.
That counts here as being broken once, because they came from one attempt, and because a revert would skip more: 2,000 records against none in the same run on real processes.
The fixes have not been attacked yet. A wrong answer in a second independent test decides against the design.

## The revert

The second independent test, by another model, found a wrong answer in 4 of 4 seeds. An application reads a log, and opens a standby at its end while the partition waits for the statement.
The stream takes its position from its first view, which is already of the new history. The standby then takes over with the lost record in its state. Release 0.3.1 gives the same wrong answer.

That is the second break, so the design is reverted, as planned. The tester thought the case fixable within the design, by remembering the client's number at the subscription. The same was true of the first round's cases,
and the rule exists to end such a series of fixes for a fault beyond the model.

**The revert removes no wrong answer, and brings some back.** The tester advised against it, and ran one random test of 1,200 seeds against each version:

| Seeds with | 0.3.1 | History numbers | After the revert |
|---|---|---|---|
| An append that was acknowledged after the statement, and is then absent or different | 26 | 0 | 0 |
| A consumer that skips a record, or a tail that keeps a lost one | 7 | 0 | 6 |
| A consumer that never receives the new records | 39 | 13 | 18 |

The first row was unknown when the rule was set. One step therefore stays, because it needs no number: writers recover when the cluster state shows a given-up disk, and fail if their writes are gone (`WritersAfterLossTest`).
KI-8 and KI-9 are open again, with four further cases in `ReadersAfterLossTest`.
The simulation of false statements stays, as an expected failure. Cursors take 16 bytes again, a true statement at level 5 resets no consumer, and KI-207 and KI-211 are gone.

The design's most complete form is commit 9b88d48b, which also protects the snapshots of owner groups. Whoever returns to it should let the *application* hold the position, as that commit does with
`LogWriter.containsPosition`: both rounds broke it where a stream had to guess the history of records that the application had read elsewhere.

An owner group would need no history number for that: the epoch and the open time of a state's last record, compared with the entry of the next owner's open, caught the lost snapshot and the lost standby at level 5 in that commit.
It was left out because it adds public API for a fault beyond the model, so both cases stay in KI-210. That commit's test of a truncation inside a batch is now KI-240.
