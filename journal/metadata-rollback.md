Superseded in part by [standbys](standbys.md), [kept-histories](kept-histories.md) and [in-process-restart](in-process-restart.md): "Not covered" and the gap in "Confirmed states" are closed, and a node restarts after a fork. [rebuild-descent-and-order](rebuild-descent-and-order.md) replaces "Two rebuilds" and the limits of the simulated faults.

# A disposable metadata store

## Problem

Release 0.1.0 believed whatever ZooKeeper held, unless its version was below that of the node's last start. With 3 x 2
nodes: copy ZooKeeper's data, drain a1, b1 and c1, stop everything, restore the copy and start. The cluster was healthy,
and 10 of 100 logs were gone, because a2, b2 and c2 deleted partitions that the old state did not give them. If ZooKeeper
lost its data, no command could bring the intact records back.

## Decision (R23)

1. A node writes each cluster state to its disk before it uses it.
2. It accepts only states that descend from its own, and flags any other in ZooKeeper, so that stale nodes refuse it too.
3. A source answers a join only once its own durable state includes the write in which the joiner saw the generation.
4. A node that cannot use ZooKeeper fetches states from its peers. Otherwise point 3 would make it useless as a source.
5. A rebuild writes a state that supersedes all copies. The nodes run it if that needs no decision; otherwise `cluster rebuild-metadata` does.
6. Votes are counted only by a state that nodes in a majority of zones hold on disk. See "Confirmed states".

## Proving descent

A restored store assigns versions again, and its version soon overtakes a stopped node's. Watches skip versions.

| Option | Assessment |
|---|---|
| Compare versions, or generations | A fork overtakes both |
| Hashes of the last N states | A node that is down during a rolling restart falls out of any small window |
| A version vector by node id | Wrong: a node whose disk was rolled back with ZooKeeper writes in both histories |
| A version vector by process | Wrong: after a write with an unknown outcome and a restore, one process writes one version twice |
| **A version vector by random writer id, renewed at each start and unknown outcome** (chosen) | Exact. 9 to 11 bytes per writer; a controller uses one id for any number of writes |
| Use a state only once a majority of all nodes has stored it | One history by construction. But with 3 x 2 nodes, one zone and one more node down would block every restart, and each change would cost a further round among all nodes. Not built |

The vector keeps 256 + 4 x nodes writers. For a copy that is older than all of them, the test is that no partition's
generation has decreased. A partition that waits for the node cannot complete a join in a fork, so its generation stays low there.

## Why records survive

**Deletion.** A node deletes a partition's records when its state no longer involves it. That state descends from the one
in which it voted, so the only way there is its own release, after every voter confirmed that it holds those records.

**A fork.** Let B be the backup, H the history that followed it, and F what stale nodes write after the restore. Nodes
that stored any state of H never accept F, and by point 3 are no source for it. Every start vacates the node's voters, so F
commits in a partition only after a join, and with restarted members R21 makes that join read the whole commit set.
It succeeds only if none of those members stored a state of H. Then H has read no source at a later generation, so it completed
at most the one join that B had prepared, and each of its quorums contains a member that F reads. F therefore has all of
H's commits, and its member ids are the greater ones. In every other partition F has no join. This is why a rebuild takes,
for each partition, the membership with the greatest member id, and keeps the other histories' members as former members.

**Running nodes.** An empty or merely outdated store is an outage: no second history exists, and the flag prevents one.
Once two exist, a generation may name two memberships, and R17 compares generations as numbers. Nodes that learn of a fork
therefore exit, and the rebuild makes everyone rejoin.

**The rebuild.** It needs a majority of each partition's members, which must also be sufficient sources by R21, with all zones as the commit set and
running processes as the continuous ones. A zone restored from a snapshot plus a stale zone is thus refused. Unreachable
nodes may have used a later state, so their zones are marked restarted and return to the commit set. Version, generations and
tombstone generation rise by 2^20 plus the Unix time in milliseconds, above anything that a client has seen. With a fixed gap, a second rebuild
reused the version of a first one that no reached node held ([two of 100,000 seeds](simulator-fault-coverage.md#100000-seeds)). The time term exceeds one
such rebuild if the operator's clock has advanced since; it does not exceed a chain of two.

**Not covered.** Nobody can notice a rollback while every node that holds the later state, in a majority of zones, is
stopped, cut off or rolled back too. The remaining nodes then look exactly like a cluster in which those nodes failed earlier.
Both histories may then commit. A rebuild keeps one membership, and R22 stops the partition only if those members' replicas contradict each other.

## Confirmed states

With points 1 to 5 alone, one isolated node was enough to lose records. `MetadataRestoreScenarioTest` has two such runs, and
both failed in 5 of 5 seeds with "Committed positions diverge".

- **The joiner.** Only c2 learns of its own join. A client fetches that state from c2 and commits on a1 and c2. ZooKeeper
  is restored, c1 rejoins from itself and b1, and a takeover on b1 and c1 misses the records.
- **Any node.** Only c2, which is no member, learns of a later generation, and a client fetches it. After the restore, a2 replaces a1
  at a lower generation. R17 compares generations as numbers, so the client still counts a1 together with b1, which was a2's source.

The common cause is not that a joiner votes, but that someone counts votes by a state that one disk holds.

| Option | Assessment |
|---|---|
| The sources confirm the completing state before a joiner votes | The first plan. It does not cover the second run |
| Every possible source confirms | A returning zone could no longer join from one survivor |
| A node publishes a state only once it is confirmed | One place, but a lone node could not finish a join or an administrative change, so nodes could not start one after another |
| Generations carry a hash, and a membership lists its recent ancestors | Exact for the second run only. It changes the stored format and every response |
| **A node gives clients, and uses for relays, only a state that a majority of zones has stored** (chosen) | No change to responses or storage. Each state reaches clients one round trip between zones later |

`StateConfirmer` asks two nodes of each other zone, and others every 100 ms. A peer answers once its disk holds a descendant.
While only a minority of zones is faulty, one holder therefore sees the restored store, at the latest when its watch reports
the fork's first write, and flags it. It is also no source for the fork. A join computes a commit position from its sources'
acknowledgements without this wait, because those sources are a quorum that holds its state (point 3).
Administrative commands still read the unconfirmed state, so that they work with one zone.

## Versions that repeat

A restore makes every counter repeat. Lineage protected the nodes' states, but five other places still took a number as an identity.

**Key versions.** A key version was trusted for 2 s after a read, on the argument that an overwrite is just one more rollback. In seed 5011809 a
starting node read version 1, the store was erased and rebuilt within 0.3 s, and its write replaced the rebuilt state. A rollback that the
system causes itself can coincide with a disk fault, which the fault model excludes. A compare-and-set now requires the value as well.

| Option for ZooKeeper, whose transactions cannot test data | Assessment |
|---|---|
| Read, compare, then write by version | A pause between the two reopens the window |
| Check a znode that is unique to one initialization or rebuild | A backup has the same znode |
| Check an ephemeral znode of the session | A backup contains the session and its znodes |
| **Replace a znode that is named by the value's digest** (chosen) | Exact, with two more operations in the same round trip. A value without a digest, from 0.1.0 or a backup tool, takes three more round trips once |

This also removed the 2 s constant, and the read that preceded many writes in large clusters.

**Incarnations.** A partial restore or a torn write can leave a disk whose copy of the state is older than its last start (seeds 5034901 and
5064521). The store then included the copy, and the node claimed an incarnation below its disk's. The start and the rebuild now share one test.

**Starts.** A start's writer id was a hash of its content. When a zone and the store were rolled back to just before a start, the next start wrote the same
state again, and the lost history descended from it. The new process then accepted that history from a peer. In nine of 100,000 seeds it found a later
incarnation there and exited, which the old exemption for exits had hidden. Had it found only its predecessor's joins, it would have voted with a stale disk;
the simulator does not combine an undone join with a disk rollback. A start now has a random writer id.

**Clients' deltas.** With several nodes per zone, disjoint nodes can confirm two states of one version. A client applied one history's delta to
the other's state, and threw or held a state that never existed. A delta now carries the CRC32C of its result, and the client fetches the whole
state on a mismatch. That costs a client one encoding per delta. Sending the base's writer id would not, but needs the lineage in every client's state.

**Two rebuilds.** A rebuilt state included every lower version. If only a stopped node held rebuild R1, and the clock of R2's machine was behind, R1
"included" all of R2's history: on that node's return a third rebuild took R1's memberships and dropped R2's joins. The lineage now lists the versions that
each rebuild skipped. A state in such a gap is a fork, so the merge keeps the later joins whatever the clocks were. The time term remains for clients that saw R1.

## Automatic rebuild

Restoring one zone with its ZooKeeper server is a fault of a minority, yet the cluster waited for the command. Writing back a strictly later state would not
have helped: the two stale zones write their restarts first, so the history has forked when the third resumes. The nodes therefore run the same rebuild.
Without `--accept-unreachable`, an operator contributes three things, and each became a condition:

| The operator knows | Condition |
|---|---|
| That this ensemble is the only one in use | Every registered node answers and refuses its own store, and only the first id writes. A node that is pointed at a stale copy of the ensemble never obtains that |
| That an empty ensemble is meant for this cluster | The store must hold this cluster's id. An empty ensemble needs `--bootstrap`, so an operator is present anyway |
| That records may have been lost, and must be reconciled | All histories have the same last join, which the lineage records. Then every voter of either history was a voter at the fork, any two quorums intersect, and the run equals one in a ZooKeeper outage |

Comparing member ids instead of the last join's write would be wrong: two histories can readmit one node at the same generation. A join in
only one history is not accepted either; the second run in "Confirmed states" loses records that way once both histories are confirmed.

The first version read the store only after the nodes had answered. In one of 5,000 seeds with frequent metadata faults, one answer was slow; meanwhile the operator rebuilt the store
and the same backup was restored again, and the stale plan was applied. The store must now hold one flagged value from before the queries until the write,
and each flag has a random id. An empty store has no flag, so the command repeats its queries after the confirmation prompt, and refuses if the preview has changed.
Only the duration of those queries remains as a window; the result there is a fork that the nodes detect.

### On real processes

`verify faults --seed 83102 --duration 450s --stable-duration 25s --node-capacity 384MiB --rate 15000 --logs 128` passed on a37f5a56, with 58 faults. It again killed the
cluster right after erasing ZooKeeper, which had failed before that fault waited for a quorum.

`verify faults --seed 85001 --duration 200s --stable-duration 15s --node-capacity 256MiB --rate 9000 --logs 64 --tls --nodes-per-zone 1 --faults ROLL_BACK_ZONE` ran on 024bc135, with
the fault's `rebuild-metadata` step removed. The nodes rebuilt the store in all four rounds, and the first three were healthy after 18-20 s. **The run failed in the fourth**, so its history was not
checked: the paused ZooKeeper server's log ended in an election, and health reported only `ZOOKEEPER_UNAVAILABLE` for 3 minutes.

A hang in the TLS election was a wrong guess. The run was a background job, and when such a job's shell exits while one of its processes is stopped, the kernel sends
SIGHUP to the orphaned process group. On the test machine that ended only the stopped processes, also with `sleep` in place of the servers. Exiting the shell during the pause reproduced the
failure at the first attempt: the paused node and server exited, and the run restarted only the node. The original run left no evidence of the signal, because ZooKeeper logs nothing when it exits.
Now `verify faults` ignores SIGHUP, the server logs its exit, and the wait for health fails at once if a server has exited.

With the same shell exit, the `rebuild-metadata` step and `--stable-duration 25s`, the command then passed on 0dd68d81: five rollbacks and no violation.

## Nodes that no copy names

In seed 6004049, b1 was added and joined while b0 and c0 were down, a0 was rolled back, and the store was lost. The rebuild asked b1, which was
restarting, and ignored that failure because no reached copy named b1. Its proof also held vacuously, because c0's state was so early that its commit set had no quorum.

- The proof now covers every majority of zones, not only those of the commit set. Seed 6090625 passed the vacuous proof with one empty and one stale
  node. A commit set of those two zones would have passed too, although the third can have rejoined from the node that is now empty.
- An endpoint that does not answer and that no copy names blocks the rebuild.
- A node whose state the store has lost records its version and address there, and the rebuild adds the greatest to its endpoints. Announcing to
  peers would have failed once the announcer or the peer restarts.
- The automatic rebuild also requires that a reached node explains the store's flag.

A node that has not run since the loss, and that nobody names, can come only from the operator's list.

## Limits of the simulated faults

Both constraints on metadata restores in docs/simulation.md stay. The first describes a state that is indistinguishable from a correct one. Without the second,
19 of 2,000 seeds with frequent metadata faults failed. In 17 the store was lost at version 3 or below; in the one that was traced no node had stored any state. One was
a chain of two rebuilds whose third had a lower version, which the oracle forbids. One was an error in the new check of node exits. That check used to accept any
exit after a restore, and now requires a fork or a rebuild that ended the incarnation.

## Wrong guesses

| Guess | What showed it | Now |
|---|---|---|
| A source only has to reach the joiner's generation | `forkCannotJoinFromSourcesOfAnotherHistory`: H removed c1 and F restarted c1 at the same generation, and c1 joined | `JoinRead` names a write of the joiner's lineage |
| A compare-and-set cannot cross histories | The simulator: key versions repeat after a restore, and a paused node overwrote a rebuilt state | It compares the value too; see "Versions that repeat" |
| A node without a copy is like an unreachable one | About 1% of the seeds with lost metadata never finished: both copies of one node were damaged | It counts as an empty disk |
| A store that all reached nodes accept needs no proof | Three of three real runs with a rolled-back zone: the command reported nothing to do while the one node with version 70, against ZooKeeper's 23, was down | Both answers need the same proof |
| A read of the store bounds the tombstone generation of a deletion | One of 20,000 seeds: a lagging node accepted a restored store, stamped a tombstone with generation 6 instead of 9, learned 9 from a peer and forgot the tombstone | Only a generation that a later read of the store confirms expires a tombstone |
| After a rollback, ZooKeeper is again linearizable | Two of three such runs: the stale servers reused a leader epoch, the third synchronized by transaction ids and kept another tree, and its clients' writes conflicted forever | The bundled server always synchronizes by snapshot, and the procedure starts from an empty ensemble |

## The disk mark stays

R21 no longer needs it while only a minority of zones is faulty. It is still the only evidence when a whole quorum of disks
is rolled back, and it turns that wrong answer into `STATE_LOST`. It stops advancing while a node cannot reach ZooKeeper,
which is now reported and costs no guarantee. A running disk that is behind its mark stops the node, where it was ignored. An empty disk is
recognized without a mark, because a rebuilt store has none.

## Clones

A clone is a restart on a disk of unknown age, so R21 covers it. Refusing to start while the original answers was
rejected: an operator could then not replace a machine that is half alive.
