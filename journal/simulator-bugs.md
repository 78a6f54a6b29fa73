# Bugs that the simulator found

None broke P1-P5 as a client can observe them. Seeds reproduce only on the commit where they failed, because any change to
the code or the simulator shifts the random choices.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 19 (10 of the first 160) | A node stopped with `IndexOutOfBoundsException` after a checkpoint | A file that was still being created when the checkpoint began was missing from its mark phase | The storage engine accounts for such files (dc1cad3) |
| 128 | An empty segment stayed on all nodes forever | An opener seals the open segment of the donor's directory entry. If that entry never commits and is overwritten, no entry lists the segment, so nobody deletes it | `OrphanCollector` |
| 327, 936, 781 | A deleted segment reappeared on all nodes and stayed | A delayed trim, a peer's state or a join recreated it after the tombstone had expired. Eras protect clients from a recreated segment, but nothing removed it | `OrphanCollector` |
| 78 | Health, the release of a former member and the removal of a node never completed | The same, with missing records that no node could supply | `OrphanCollector` |
| 115 | Nodes committed position (57,3) of a segment that epoch 58 had settled as empty | One node accepted the fenced writer's first append. The others expired their tombstones and then accepted its relay | `OrphanCollector`; see below |
| 696, 724 | A client never recovered after all three nodes had exchanged addresses | It probes its endpoints only when no channel is responsive, and an unused append channel counts as responsive | Only control channels count |
| 116905 | The same, after the client's configured endpoints had also been replaced | The probe asked only the configured endpoints | It also asks the addresses of the known cluster state, whichever node answers there |
| 799 | A drain never finished | A delayed removal took the zone's last active node while the other one was draining | Removal applied the same check as drain. That treated the symptom; see [the last section](#two-races-with-an-abandoned-request) |
| 9144 | A tail subscription hung forever instead of reporting a truncation | Its page was in a deleted segment whose tombstone had expired, so nodes answered `NOT_STORED`. While a page is pending, the stream ignores queries that report the truncation, and every tick restarted the page | After a timeout the stream accepts the query's result |
| 1624, 2942 | A dead voter was never replaced, although the log had been truncated | The only substitute was a full former member. Former members receive no trims, and release their records only when every voter confirms, the dead one included | `OrphanCollector` also applies truncations on former members |

## Orphaned segments

The first run of 1,000 seeds ended with a leftover segment in 29. Options:

| Option | Result |
|---|---|
| Commit the directory's marker before sealing the segment; give `Trim` an era | Not built. It removes two sources, but a peer's state, a relay, a join and a first append on a node with a stale era remain |
| Keep a tombstone until every peer has confirmed | Already in place for responsive voters. It cannot cover messages in flight or former members |
| Compare every segment with a committed directory entry in the background | Built. It handles every source with one rule and costs at most 64 status requests per node and second. No leftover since |

The case of seed 115 can still occur inside the nodes until the collector runs. It is invisible to clients: a node that learns
such a commit has raised its era first, so it refuses every client that could take the segment for current. The oracle
therefore tolerates a diverging commit position only inside a node and only after the segment's tombstone has expired. It
gained a check that no client sends one, and that no response to a seal or a tail query contains one.

## Failures that were the simulator's own

| Symptom | Correction |
|---|---|
| Clients were refused with "Expected HELLO" | The network lost or reordered the first frame of a connection, which TCP cannot do |
| A response seemed to report state that was not on disk | The state, its tombstone and the tombstone's removal had become durable in one group commit. The check uses the greatest state that has been durable |
| A resolve reported "unknown" for an acknowledged record | Allowed by R8 while an unfinished open prevents the proof. The check still applies without a later seal |
| A member joined with an empty disk | Its compare-and-set applied after the process had died and the disk had been wiped |
| An invalid membership change | One batched write contained a join and the removal of the new voter |
| A destroyed node kept a partition, or a vacancy stayed open | The controller gives a node at most twice its even share, and nothing while it is full. The simulated operator now drains destroyed nodes, and seeds that fill disks truncate first |
| An old process superseded its replacement | Of two processes that start at once either may win. Machines are replaced only while their process serves |
| Seed 136382: a joiner's directory commit position decreased | It was no member yet. It had dropped a source and merged again from an earlier, equally valid majority; the commit dated from after its fence. The check still applies to members and to all segments |

## Runs

| Commit | Seeds | Result |
|---|---|---|
| cd52eb2 | 100,000-139,999 (1.17 billion events, 100 simulated hours) | Two failures, 116905 and 136382 above. Each passes with its correction |
| 4bf0fb9 | 0-7,999 | No failure. Every fault and rare path was reached |

The second run took 627 s of CPU including the Maven build and 400 repeated seeds, about 75 ms per seed.

## The first 104,400 seeds on the finished code

Four seeds failed `PROGRESS`, and one of the fixed set failed `MEMBERSHIP`. No system could have avoided these five, so
the production code did not change. The last was a documented limit; the limit behind the other four was missing from the
guarantees and has been added. An independent check found the first correction too weak, because it changed the endpoint for
every client; it now applies to one client and ends when faults resume.

| Seeds | What happened | Correction |
|---|---|---|
| 1032319, 1066556, 1068713, 1095183 | While a client was paused or cut off, every node moved to an address that it had never heard of | When faults stop, and only for such a client, one endpoint is pointed at a running node |
| 7948 | A disk was emptied, then rolled back to a copy taken exactly at its recorded mark, before the node had reached the metadata store. Another zone was unreachable. That is the limit of R21, which the simulator avoids by emptying such a disk; but it compared the copy with the emptied disk and saw no loss | A loss counts until the node has declared it |

## A replay that never ended

Seed 2014745, in the next 100,000. A truncation had committed and been applied, but its commit notice was lost, the nodes
restarted, and an opener died after its seal. Nobody could prove the entry, so the replay kept using the older truncation
point, asked for a trimmed record, and queried again, forever and without a timeout. After discarded records a replay now
requires a committed entry, and fails retryably like a tail query if it cannot get one.

With that fix, seeds 2000000-2100449 and the fixed set pass.

## Did the corrections weaken the simulator?

An independent reading of the three relaxations (25737c6, 06803cb, 6823d26). **Verdict: no safety
check is weaker for a member or a client, and the progress check excuses only the documented limit.** A scratch copy of 2062163
counted how often each applies in seeds 0-7,999, and six mutations near them were applied again.

| Correction | Reading | Applied | Mutations, with the first failing seed |
|---|---|---|---|
| A joiner's directory commit position may decrease | Only on a disk that is neither a voter nor a source of joins. The new position is still checked against the committed ones | Never | `DONOR_BY_LENGTH` (join) 2, `JOIN_IGNORES_REACHABLE_SOURCES` 91 |
| One client's endpoint is pointed at a running node | The known addresses come from the states that were delivered to the client, not from its memory, so a client that forgets one is not rescued | Never | A client that never probes its endpoints again: 561 |
| An undeclared loss empties a rolled-back disk | It suppresses no check; it replaces one fault by another. It needs a second fault on a disk whose first loss is undeclared | 41 starts | `SKIP_DISK_MARK_CHECK` 0, `IGNORE_LOST_STATE` 74, `RESTART_KEEPS_MEMBER_ID` 0 |

The third applies far more often than the one failure suggested, and is broader than needed: it also empties a copy that has lost
nothing. Five of those starts were inspected; each was a copy exactly at its recorded mark, four of them without any log. The cost
is a little coverage of two disk faults in a row, not a missed violation.

## A failed open that fenced a later writer

Seed 5023932, the only failure in seeds 5000000-5099999 on 58fe92c. An open at epoch 18 reached one node and timed out. While
that node was rejoining, the final takeover got epoch 17 from the other two. The node then voted again, refused the new writer's
truncation, and so fenced it. Nothing was lost or answered wrongly.

R12 requires this: one refusal stops a writer. Waiting for the third node's answer to the seal would make every takeover wait for
a dead zone, and would not help if the node joined later still. Ignoring a minority's refusal would leave the log's directory on
two zones until the next open. So the progress check demanded something that the protocol excludes, and it did so only in seeds
with full disks, where it cannot wait for all voters first.

The check now repeats the takeover in exactly that case: a partition lacked a voter when the open was called, and the fencing
epoch had been requested before that call. The branch is reached only where the old check failed, so all other seeds run as
before. [guarantees.md](../docs/concepts/guarantees.md) states the limit.

An independent check confirmed the diagnosis from the trace: the node became a voter 22 ms after the open was called, and its
refusal of the seal arrived 5 ms after the open had returned. The exception was broader than needed, and the seed passed with a
client mutated to report its own epoch as the fencing epoch; now that epoch must also exceed the writer's and equal the directory
promise of a node that was not a ready voter of that partition at the call, and the mutation fails. The recursion ends because each
retry gets a higher epoch and no other client opens the log. A mutation that fences truncations without cause fails 120 of 143
full-disk seeds with either form of the exception, and the unmodified code passes 1,622 (those in 0-19,999, and this one). An opener
mutated to ignore a higher promise that arrives after its seal's quorum passes those 1,622 too, and the original check fails it
only on this seed, as it does the unmodified code.
`FencingScenarioTest` now has a scenario that this mutation fails.

## A commit beyond the position

Seed 3446 of the fixed set, after unrelated changes had shifted its timing. Recovery ended a segment at 0 records, and node A
deleted it. A delayed append reached B, which had seen neither the seal nor the tombstone. After A's tombstone expired, B relayed
its 3 records to A and committed them. The eras hide such a segment from every client, so that much is by design. But C still held
the marker, and its join merged the two commits into (11,3) under the position (11,0), which breaks `ReplicaState`'s invariant.

`mergeSources` now keeps the first source's positions if the merged commit ends beyond the greatest position, and a replica ignores
a peer's commit that does so. Neither can happen to a live segment with correct writers, because a marker never ends below a commit.
Lowering the commit's end to the position's would make a commit position decrease, and raising the position would invent one that no
quorum acknowledged.

The same could happen to a joiner that is not its own source: a former member that holds the committed marker (2,0) and has missed the
deletion replaced it with the recreated commit (1,3). No client can read that segment, but a commit position decreased. No random seed
reached it. `DeletionScenarioTest` now does, in 5 of 5 seeds without the fix. It delivers B's own relay six eras late, with that era,
because B's orphan collector would otherwise usually delete the segment first. `mergeHistory` keeps the joiner's commit position, as
`mergeSources` does for its own source. Storing a tombstone instead was rejected: tombstones spread, so a faulty writer's contradiction
would delete a live segment.

## A restarted synchronization that counted as complete

Seed 7023469, the only failure in seeds 7000000-7099999 on acacb40; seeds 6000000-6099999 had passed. Zone C was cut off while two
voters each had the first page of a full pass in flight to it. Their partition was still empty. While C was silent they restarted the
pass and dropped their lists of changed replicas. The partition healed before the request timed out, and the late response completed
the pass, because a restart was detected by comparing cursors, and an empty page's cursor equals a restarted one. C never learned of a
segment written meanwhile. No record was lost, but that segment kept two copies while its voters reported themselves synchronized.

A restart now raises a counter, which the response compares. `RepairScenarioTest` scripts the case: it holds the responses to two empty
pages, commits a record without C, and pauses C for less than the request timeout. With the fix reverted it fails in 5 of 5 seeds. It
replaces this seed in `SeedSetTest`, whose schedule shifted with every change.

## Two races with an abandoned request

The two failures in seeds 8000000-8099999 on 4f6eacd. Neither lost a record or gave a wrong answer.

**Seed 8078194: an open without an epoch failed as fenced, although no other open was running.** Three seconds earlier, an open at
epoch 2 had reached node B alone and timed out. The new open got epoch 1 from A and C, and sent its directory entry. The opener keeps
listening for B's answer to the seal for just this case, and would have retried at epoch 3. But the first request to B was delayed until
its connection was ready, so the entry arrived first, and its refusal took the path that stops a writer. The refusal of the entry now
starts the next attempt, as the answer to the seal does.

| Option | Result |
|---|---|
| Wait for every voter's answer to the seal | Not built: every takeover would wait for a dead zone |
| Retry after any refusal, also one of the segment | Not built. A higher promise on the segment proves that another opener won a directory quorum after this one, which is the documented "a concurrent open wins" |
| Retry after a refusal of the entry | Built. The new scenario in `FencingScenarioTest` fails 5 of 5 seeds without it |

**Seed 8061356: a zone ended with one draining and one destroyed node, and neither could be removed.** My first guess was the new
release of former members, and it was wrong. The operator asked to remove the drained node a0 at 5.98 s, during an outage of the metadata
store. At 6.34 s a0 was undrained, and later a1 was drained and a2 destroyed. At 8.62 s the removal took effect. It passed its checks,
because a0 held nothing and a2 still counted as active. For a user: `node undrain` returned success, and an interrupted
`node decommission` removed the node anyway.

Seed 799 had been the same race, and its fix only kept the removal from taking the last active node. A removal now requires that the
node is draining, within the same compare-and-set. That makes the earlier check redundant, so it is gone. `node decommission` always
drains first, so it is refused only after an undrain.

A check of that fix through the CLI found that a running `node drain` or `node decommission` waited without a limit after an undrain. Both now fail
with "no longer draining". A stale state cannot cause that error, because the admin client never returns a state older than the drain's response.

## Seeds 5000000-5099999 and later batches

Six of these 100,000 seeds failed on 375abb32. Seeds from 6000000 ran on 9eff5cce, after those fixes. A seed reproduces only on its commit.

| Seeds | Invariant | Cause | Fix | Test |
|---|---|---|---|---|
| 5011809 | `MEMBERSHIP` | A key version repeated, so a starting node's write replaced a rebuilt state. That state's commit set was empty, and the node joined without a source | [A compare-and-set compares the value](metadata-rollback.md#versions-that-repeat) | `NodeStartupTest`, `ZooKeeperMetadataStoreTest` |
| 5034901, 5064521 | `NO_UNEXPECTED_ERROR` | A disk's copy of the state was older than its last start. After a metadata restore the node claimed a lower incarnation, and crashed | [The incarnation proves the restore](metadata-rollback.md#versions-that-repeat) | `NodeStartupTest`, `MetadataRebuildTest` |
| 5051335, 5083244 | `PROGRESS` | One replica alone knew a closed segment's final commit position, and lost it. The third zone never copied the last record | [The metadata entry restores it](lost-commit-positions.md) | `RepairScenarioTest` |
| 5020793 | `STORE_RECOVERY` | The oracle was wrong. A start that failed before its first write had decided nothing about the journal's end | [Unrecovered writes stay possible until a start is durable](storage-faults.md) | `InterruptedStartScenarioTest` |
| 6004049 | `MEMBERSHIP` | A rebuild ignored the only node with the latest membership, because no other copy named it | [Unknown nodes block it, and announce themselves](metadata-rollback.md#nodes-that-no-copy-names) | `MetadataRebuildTest` |
| 6090625 | `MEMBERSHIP` | A rebuild from one empty and one stale node went below two earlier rebuilds, which only the unreachable third node held | [The proof covers every majority of zones](metadata-rollback.md#nodes-that-no-copy-names) | `MetadataRebuildTest` |
| 6035943 | `MEMBERSHIP` | The oracle was wrong. It checked a machine of a lost history, whose incarnation was greater than the joiner's | It prefers the incarnation that the stored state names | |
| 6103960 and eight more, on f92846af | `NO_UNEXPECTED_ERROR` | After a rollback, a start repeated a lost start's write exactly, and the process adopted the lost history | [A start has a random writer id](metadata-rollback.md#versions-that-repeat) | `NodeStartupTest` |
| 6114088 and five more, on f92846af | `NO_UNEXPECTED_ERROR` | The new check of node exits was wrong. The node was removed in a history that the store had lost | It accepts a removal in any history | |
| 6171190, on f92846af | `NO_UNEXPECTED_ERROR` | A restored backup carried the flag of a fork that a rebuild had superseded, and a node exited needlessly | The node only refuses such a backup | `BatchingClusterStateStoreTest` |
| 6243121, on caf52924 | `NO_UNEXPECTED_ERROR` | A node exited on a fork that was already merged, because it received the rebuilt state during its read | It repeats such a read | `BatchingClusterStateStoreTest` |
| 6391739, and 22053 with frequent metadata faults, on 024bc135 | `MEMBERSHIP` | An automatic rebuild used answers from before a second restore | [One flag must last from the queries to the write](metadata-rollback.md#automatic-rebuild) | `MetadataRebuildTest` |
| 11286, on a development build | `NO_UNEXPECTED_ERROR` | A client applied a delta to a state of another history with the same version | [A delta carries its result's checksum](metadata-rollback.md#versions-that-repeat) | `ChangeAgesTest`, `ClusterViewTest` |

## A relocation undid a forwarding

Seed 6724636 on cb50eabd, `STORE_RECOVERY`: one node had lost its copy of committed records without a disk fault, and the cluster reported itself healthy.
Printing that node's forwardings, relocations and file releases showed this order:

1. A compaction took a snapshot of a segment's index root, to move records 87-96 out of an index node that listed 80-96.
2. Records 16-96 were forwarded to the journal's end, so the reclaimer's sweep passed the segment.
3. The compaction replaced the node by its children. That pointed records 80-86 at their old chunks again.
4. The reclaimer released the files of those chunks. A restart did not notice, because an index node may span released files.

A snapshot stayed valid while every index kept its *record*. It has to keep its *location*, because the old file can be released as soon
as no root refers to it. A repair that overwrites stored records had the same race. So had a relocation that loads its chunks after the
release: it reported them as damaged, which discarded the intact new copies.

| Option | Result |
|---|---|
| Do not forward a log that is being relocated | Not built: it leaves the race with repair |
| Do not apply a relocation's journal extents | Not built: it leaves the false damage |
| Count an overwrite in `rewriteCount` | Not built: every concurrent read of the log would be repeated, although reads already detect released files |
| An overwrite invalidates the log's index snapshots, and the relocation repeats that part | Built. Without it, `RelocationTest` reads 30 of 64 records if the append is delayed and none if the load is, after a forwarding and after a repair |
| 6729924, on cb50eabd | `PROGRESS` | Two of five zones had lost the same page of deleted logs when all nodes restarted. Each needed the other as a source | A source whose page fails its checksum counts as lost too. A wholly lost quorum still blocks | `DeletedLogScenarioTest` |

## The final runs

| Commit | Fresh seeds | Failures |
|---|---|---|
| fd204838, before the second round of speed work | 100,000 from 6400000 | None |
| ac04eae7 | 27,000 from 6500000 | None |
| a08ae434 | 20,000 from 6600000 | None, although the bug of seed 6724636 was probably present |
| cb50eabd | 30,000 from 6710000 | 6724636 and 6729924 above; also 6286 of the fixed set |
| 444716e8 | 100,000 from 6800000 (5.2 billion events) | None |
