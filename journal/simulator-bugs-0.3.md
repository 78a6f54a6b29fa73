# Faults that the simulator found in version 0.3 (2027-01-08)

Earlier ones are in [simulator-bugs](simulator-bugs.md). A seed reproduces its run only on the commit named with it.

## In the product

| Seed | Invariant | Cause | Fix and scenario |
|---|---|---|---|
| 20009967 on 8c61fb53 | `QUORUM_COMMIT` | A node read an old entry, which listed a segment as open, and then that segment's truncation index, which a later owner had set. It derived a commit in the segment's own epoch, where none had occurred. A stale marker could have contradicted it and stopped the partition | The node applies that truncation only to the closed segments. `StaleEntryScenarioTest` |
| 21203971 on 5f653515, with `OUTAGE_SEQUENCE` | `TOMBSTONE` | Two zones raised the tombstone generation while the third was cut off. One of the two was then rolled back with the metadata store, unnoticed. A client confirmed a lost generation with the new history's quorum, and it was still valid after its segment's tombstone had expired. Tombstones no longer wait for an absent zone, which had hidden this | A client confirms only a generation that a node of the quorum reports, and a node renews leases only for a generation that it has reached. `LostGenerationScenarioTest`. Deriving the generation from the clock would have left a gap until the first raise after the rollback |
| 21009991 on 5f653515 | `PROGRESS` | An opener wrote two different first entries in one epoch, which a node took for a conflict | See [abandoned-entries](abandoned-entries.md). `AbandonedEntryScenarioTest` |
| 21204278 on 5f653515, with `OUTAGE_SEQUENCE` | `MEMBERSHIP` | A rebuild that merged two histories forgot their standbys, so it did not wait for the only node that held a later commit | The merged commit set has the nodes of all histories |
| 21009324 on 5f653515 | `PROGRESS` | With generations shorter than a client's tick, an opener's renewed lease had always expired again before the next tick repeated the seal | The renewal repeats the seal at once |
| Several with `TRUSTED_DISKS` | `PROGRESS` | `trust-disks` named the missing nodes at its preview, and gave them up later, when they had returned and rejoined. It also gave up a node that it was told to trust | Both are refused. `StaleCommandScenarioTest`. The simulated operator now gives up nodes in a minority of zones only, as the fault model requires |
| 22304046 before b0eee56e, with `TRUSTED_DISKS` | `MEMBERSHIP` | `trust-disks` reinstated a disk that had been found rolled back, and gave up a member with read errors in its favor. The guard covered only missing members | It covers every unavailable member. `DiskTrustTest` |
| 21009451 on 5f653515 | `CONSUMER` | An instance of a dropped consumer found no cursors, because the nodes had forgotten them, and delivered its log again from the start | The cursors carry the state version of their removal, so the instance fails instead. A consumer scenario |
| 23311207 on b3a02e1f | `PROGRESS` | The request of an `openConsumer` that had timed out took effect after a later drop, and the new registration held records for ever | An open names the last drop that it has seen. A consumer scenario |
| 40021914 on 6aa37f09 | `PROGRESS` | Two former members were the only holders of truncated records, and trimmed them after the consumer's commit. No voter learned that. A consumer that registered just then made the voters hold records that no node stored, and waited for them for ever | Only voters trim. `ConsumerScenarioTest` |
| 41069347 on cfbb8947 | `NO_UNEXPECTED_ERROR` | A restore returned to generation 0, and the writer tried to renew the leases of generation -1 | No renewal at generation 0. `LostLeaseScenarioTest` |
| None: a review of 40086654, below | `TOMBSTONE`, `FENCING` | The fix for 21203971 limited a lease by the *greatest* generation of its quorum, so one voter could confirm it. That voter was rolled back with the metadata store, and a fenced writer later committed. 200,000 seeds had not found it | The lowest generation, as in renewals. The cost: a writer waits while a voter that answers early is two generations behind. `LostLeaseScenarioTest` |
| 42072566 on cc008da5 | `PROGRESS` | A voter with an earlier entry repeated a recovery for 45 s, because a peer had not acknowledged its later entry and so seemed able to grant it. Each attempt cancelled the scheduled recoveries of the two voters that could succeed | A voter remembers who has refused its position. `AbandonedEntryScenarioTest` |
| 43081252 on cc008da5 | `MEMBERSHIP` | After a fork, `rebuild-metadata` took every serving node for a process that had run throughout, although one had started on a rolled-back disk. It therefore proceeded without a standby that had become a voter in the lost history. That node then erased the only copy of committed entries | After a fork, the proof needs every node of the commit set. `RebuildPlannerTest` |
| 44000792 on cc008da5 | `NO_UNEXPECTED_ERROR` | A running consumer received a restored state without its registration, and reported a drop that had not happened | It fails only after a quorum has that state. `ConsumerScenarioTest` |
| 3947 on 6a286ea0 | `CONSUMER` | The fix above undid that for 21009451, which relied on an instance failing as soon as it had the state of the removal. While the drop was being confirmed, the instance took its removed cursor for 0 | The client's own state no longer decides anything. The voters answer whether they have the registration: a quorum of every partition must, before a skip or the use of cursors with a removal, and a quorum without it is the drop. `ConsumerScenarioTest` |
| 43084484 on 46516b6a | `PROGRESS` | An archive's segments were released only together, when the cursor reached its end. The archive's later records had been released before the consumer registered, so its cursor could advance only with a new record, which the full nodes refused | The voter that answers for the cursors reads the archive once, and keeps only the segment at the cursor. Committing the skip instead would have needed a running consumer, and reading the archive in every round 2,560 reads a second. The seed passes on its commit with this fix. `ArchiveScenarioTest` |
| 46609603 on 94968874 | `PROGRESS` | One voter accepted an opener's first entry late, after the other two had recovered the previous entry at a reserved end of the same epoch. The opener repeated its entry at a later end, and appended. A delayed summary then showed the first copy, and the records seemed to prove *that* position committed. The recovered entry therefore looked like a fork, and the partition stopped. Nothing was lost | Records prove nothing against an older epoch's entry that stands within their own epoch. Dropping the evidence for every reserved end was simpler, but would miss a rival opener there. `ConflictRulesTest` |
| 49023503 on 0e112fa0 | `STORE_RECOVERY` | After a rollback of the disk, a lost write restored one manifest copy of the discarded history. It had the same start count and a higher checkpoint offset, so it was selected. The replay started after the real snapshots, and the store opened without its two replicas and reported no loss. They held no records, but replicas with records would have been lost likewise | A start reports lost state unless the journal has the completion entry of the manifest's checkpoint. Ordering the copies by incarnation would not cover two stale copies. Checkpoints of format 1 have no such entry, and a gap in the checkpoint is already reported, so both are exempt. `StaleBatchTest` |
| 48034293 on 5afd25e0, with `OUTAGE_SEQUENCE` | `PROGRESS` | A voter acknowledged a frame and was then removed. Of the two remaining voters, one accepted the frame and the other refused its expired tombstone generation. The writer counted the old acknowledgement toward a possible quorum, so it never retried the record, although that acknowledgement could not commit it | Only votes count, as for a commit. `SendPolicyScenarioTest` |
| 48046918 on 5afd25e0, with `OUTAGE_SEQUENCE` | `PROGRESS` | A node's start conflicted, and the node that it asked to write the start had just paused. It waited for the 3 s timeout, although that recorder was marked down after 0.5 s. It was its zone's only running node, and had not rejoined when another zone failed | While the recorder is silent, the node reads the state once per second, and treats a `DOWN` mark like the timeout. A shorter timeout would repeat starts under [overload](batched-transitions.md). The cost of these reads in a large real cluster is not measured. `ForwardedStartScenarioTest` |

Seed 44009865 on 6a286ea0 failed `STORE_RECOVERY`, and the store was wrong. A record spanned four files, of which one was deleted. A start had a transient read error in another
of them, so it kept the record as unreadable, and its checkpoint no longer listed the deleted file. The next start counted the record as stored. No read could have returned it, because
of its checksum, but repair and health counted a copy that did not exist. Under an unreadable index node, only the scrub would have found such records. A checkpoint now lists the
unreadable ranges, and a start verifies them whole. That replaces the omitted stamps of files with read errors, which covered only the file of the error. Keeping the suspect files
listed instead would verify every file that an unreadable node spans. `ReadErrorTest`.

Seed 72066313 on 98d644d5 stopped a node with a missing file. After lost writes, its directory held both `journal-54` and `free-journal-54`. The release of the first overwrote the second
while its reuse was pending, and then listed that name as free again. Every free file now has a number of its own, which also removed two special cases. `FilePoolTest`.

Seed 72067054 on that commit lost an acknowledged drop of a consumer in a [rebuild](rebuild-promise.md).

| Commit | Default seeds; failures | With `OUTAGE_SEQUENCE`; failures |
|---|---|---|
| 6a286ea0 | 100,000; 0. Each of the five runs before it had found a new failure | |
| 0bea28a0 | 100,800; 0 | |
| 5afd25e0 | | 27,000; 2 |
| 0e112fa0 | 100,800; 1 | |
| b7e5048d | 100,800 from 50000000; 0 | 27,000 from 59000000; 0 |
| 98d644d5 | 100,000 from 72000000; 2 | |
| **3efdaa5a**, the final code | 100,000 from 73000000; 0 | 20,000 from 74000000; 0 |

A clean run was three times followed by one that found an old fault, so the last one does not prove that none is left.

## In the simulator

| Seed | Cause | Change |
|---|---|---|
| 20015390 on d094d1b8 | A closed segment learned of a truncation before any process had announced its commit in the open one | The oracle records a majority's acknowledgements per log |
| 20000313 on 96eb7974 | A removed node restarted for ever, because a lost history still listed it, and the operator waited for it | Only the stored and the latest history count |
| 22105495 before b0eee56e | The probes succeeded just before the controller reacted to two overlapping faults, so a legitimate wait counted as the result of the next, single fault | The probes run again after the time to adapt |
| 22301581 before b0eee56e | A node was removed and registered again before its process noticed, and its stop counted as unexpected | That is a valid cause |
| 23102761 on b3a02e1f | A paused process died with a read in its queue. Its connection then never answered with a reset, so the controller noticed the node's return only at its 5 s timeout | The death of a process reschedules that arrival |
| 23312028 on b3a02e1f | As 22105495. It also showed a weakness that remains: the controller removed a node that had just restarted and rejoined, because its probes had not reconnected yet. A zone failed within the same 100 ms, which is a waiting case | None |
| 40086654 on 6aa37f09 | A segment was deleted in generation 7, while no quorum existed. An unnoticed rollback then lost the generations after 4, and a node forgot the tombstone when the new history reached 7. No node could know the lost number, and the segment's last lease had generation 3 | After a restore, the tombstone must outlast the restored generation and every lease that is sent, before or after it expires |
| 56010903 on 94968874 or a neighbor | The operator removed a zone's last running node 0.1 s after its other node was destroyed. The progress check then demanded a voter in a zone without a machine | The simulated operator adds a node to such a zone |
| 3099 on cf1898b6 | A clone on a rolled-back disk waited 1.8 s for a delayed metadata read, while its original passed the health check. It took over just as the next phase rolled back another zone, so two zones had lost their state, and the partition rightly waited | Every node's current process must serve before that health check |
