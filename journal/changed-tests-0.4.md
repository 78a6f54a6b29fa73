# A review of the tests that changed after 0.3.1

Topic: verification. Date: 2027-01-10. Result: Most changed tests were as strict or had lost their mechanism; six checks were restored, and one change of the client had introduced a wrong answer.

A reviewer (a model) who had written none of the changes read every test and oracle rule that lost or changed a line since 0.3.1, except those of history numbers and forks.
For each it asked whether the new form rejects every run that the old one rejected, or whether the tested mechanism is gone.

## The wait at the replica limit

`repeatedLossesKeepTheHeapBoundAndTruncationsEndTheWait` failed after the [change of the clock](cluster-clock.md), and its limit for the first log was raised from 60 s to 120 s. I suspected a regression, and ran seeds 1 to 200 on both versions.

| | 0.3.1 | After the change |
|---|---|---|
| All appends commit 47 to 51 s after the truncations | 141 | 130 |
| They need a second expiry of tombstones, 77 to 80 s | 59 | 70 |
| The original test fails | 27 | 22 |

The differences are within sampling error, so the suspicion was wrong. The original test was wrong too: it passed or failed by which log came first. But its replacement was not as strict. It accepted the runs that the original
rejected, and a third expiry as well, which no seed needs.

There are now two tests. One requires progress within 60 s and the end within 85 s. The other requires the original 60 s of every log on 30 seeds, and is an expected failure with a known issue.
The cause is that a truncated segment counts toward the replica limit until its tombstone expires. I did not attempt a fix, because a tombstone does occupy that heap.

## Unsent appends

[unsent-appends](unsent-appends.md) made a close report unsent appends as unknown. That is necessary: a process cannot know that a snapshot of it exists, so no local proof of absence holds.

They cannot always be resolved. `resolveAppend` needs a later open of the log and a majority of zones, where a rejection needed neither. It fails for an expired epoch, and once it has detected a clone.
`unsentAppendOfAClosedWriterResolvesAsAbsentAfterTheNextOpen` covers the ordinary case.

**The change also introduced a wrong answer.** To detect a clone, the client compared only the *first* unknown append with the log. That sufficed while snapshots with pending appends were excluded. Now that append can be in the snapshot,
and equal in both copies. The original accepted a second record and closed, the restored copy committed another one at that sequence, and the original's `resolveAppend` returned `COMMITTED` for a record that was never in the log.
Before the change it had rejected that record, correctly.

| Option | Assessment |
|---|---|
| An unsent append in the log proves a clone | Needs no memory, but misses a later append that was sent and lost |
| One digest over all unknown appends | Cannot check a committed prefix of them |
| **Compare the append that is being resolved** | Chosen. It reads one append per call, as before |

The client keeps about 110 bytes per unknown append. Beyond 65,536 later appends, its oldest writers keep only their first one. **Safety (R29):** an answer changes only from `COMMITTED` to a refusal,
or to `COMMITTED` for an append whose length, checksum and timestamp equal those in the log. `closedCopyDoesNotResolveALaterUnknownAppendAsAnotherRecord` fails without the fix.

## Looser, and restored

| Test or rule | What was lost | Now |
|---|---|---|
| `RollingUpgradeIT`, `FeatureLevelScenarioTest` | The only searches by time in a log whose first records have no timestamps. Such data remains | `StoppedClusterUpgradeIT` searches the logs that 0.2.0 has written |
| `DiskHistory`, `QuorumLogHistory` | The rules against timestamps below level 4 had become vacuous, but level 6 got a rule only for message types | `DiskHistory` refuses an entry of format 5 below level 6. The layout of cursors is checked only by `RollingUpgradeIT` |
| `ConsumerMigrationScenarioTest` | That a migrated cursor does not lower a committed one. Current clients wait for the migration, but those of 0.3.1 do not | A test delivers the copy after a commit |
| `RelayLimitScenarioTest` | The end that a replay sees at the bound, and any limit on when the bound ends | It holds at 4.5 s and has ended at 9 s. That it ends after 5 s was true in 0.3.1 too, for all but writers of 0.3.0 |
| `CrashedClusterExportTest`, recreated segment | It checked only the last problem | It checks both. The expected failure had asked for none. The export now has the whole log, but still exits with 1, as the manual says |

## As strict, or the mechanism is gone

| Tests | Verdict |
|---|---|
| `RunningClockScenarioTest` | Two expected failures now pass. Two tests no longer drop the queries of the time, because the hold has no limit and an open after a jump waits for a query. I ran the old form of the second, and the open times out. That needs a network that drops only those queries |
| `TimestampScenarioTest`, `TimestampAccuracyScenarioTest`, `SlowClockVoteScenarioTest` | The same assertions, with faults that reach the new request |
| `RevivedSegmentScenarioTest` | The two old cases have the same assertions and faults, and a third is new |
| `TruncationGuardTest` | A node's certificate must equal the prefix plus its id, which replaces the guard of the prefix. A first start on a cut file can still lose limits; the test lists the exact results, and the manual states it |
| `CrashedClusterExportTest`, older copies; `RestoredOutcomeScenarioTest` | Expected failures became assertions of limits that no check can remove. The case of an omitted log moved to `ImportIT` |
| `RollingUpgradeIT`, otherwise | Stricter: a real 0.3.1, consumers, and a refused start that modifies no file |
| `ImportIT`, `ExportIT`, `ExportFileTest`, `RecordExporterTest` | Every refusal remains, except that of a pipe, which is now supported |
| `ClusterIdentityTest`, `RetiredEndpointScenarioTest`, `FormerAddressesTest`, `ReplacementIT` | The vote among endpoints and the former addresses are gone. The simulator now repairs fewer endpoints, which is stricter |
| `WriterLinkScenarioTest`, `LegacyWriterLinksTest`, `CursorLimitScenarioTest`, `ShortLivedWriterScenarioTest`, `ArchivedSegmentReleaseTest`, `RepeatedRestoreOpenScenarioTest` | Each removed case needed a running process of 0.3.0 |
| `OutageSequence`, `FailingSeedTest` | Stricter: an exemption and two expected failures are gone |
| `ObservedStore`, `OperatorFaults` | A stored value can now be a bare promise. The operator also restores a zone whose only registration a restore has undone, which no node can do |
| `FaultRunIT` | Split into three classes with the same seeds and assertions |

The other changes follow renamed methods, moved pages and the new feature level.

## Limits that were listed as bugs

Eight known issues were limits of the fault model or stated bounds. Their expected failures passed for any assertion error, even one in the set-up. Each test now asserts the documented result and, where there is one, the recovery.
The expected failure for read-ahead was deleted, because its neighbor already asserted the real bound.

## A second review: batches, renewals and later changes

Another reviewer (a model), who had written none of these changes, read them and ran nothing. For single records, no rule of the simulator or of the history checker accepts a run that it rejected before.

| Test or rule | Verdict |
|---|---|
| `SimulatedClient`, `RecordStream` | As strict. Only a page's last batch may exceed the range, and it must start inside the range. The oracle compares the batch fields that this rule uses with the writer's input |
| `ConsumerHistory` | Stricter: no page starts inside a batch. The bound on held bytes grows only by the 4 bytes that a record of a batch stores |
| `SimulatedWriter` | As strict. It accepts a refused truncation only where the oracle has a batch, and then permits no truncation at all. A batch's outcome is checked for each record |
| `RecordedRead`, `RecordedConsumer` | As strict. Both trust the record's `endsBatch`, but `BatchChecker` compares the ends of reads and the cursors with the writers' intents |
| `RecordedWriter` | As strict. An `IllegalArgumentException` from a truncation's future was only counted, and is now a violation unless the point is inside a batch |
| `ConnectionRenewalTest` | The same expected events, observed through the one remaining callback |
| `SlowLinkRecoveryScenarioTest`, `RacingOpenScenarioTest` | Stricter: an expected failure now passes with the same body, on more seeds |
| `HandoverTest` | Three expected failures now pass. Two wait 3 s instead of 2 minutes for a call that must not start, after the last standby has caught up. On a loaded machine they can miss a late call. `LateReleaseQueueTest` tested a removed mechanism |
| `GroupWorkload`, `CheckedState`, `ShardStateTest`, `WarehouseFeedTest` | As strict. A payment is now two records, and no request or snapshot may run between them |
| `PlannerTest` | Stricter: a join may move logs only to the new member |
| `GivenUpDiskTest`, `StarvedNodeScenarioTest`, `LaggingNodeTest`, `ZooKeeperMetadataStoreTest` | Only moved helper methods, new cases and the new text of an error |

Three expected failures became assertions of today's behavior. None of these changes is a fix.

| Test | Verdict |
|---|---|
| `writersThatNeverTruncateWaitAfterASecondLoss` | A real capacity limit: without truncations, each loss adds segments, and the heap is finite. It asserts that the first loss is survived and that no writer terminates. Its neighbor asserts the recovery |
| `opensThatTimeOutFarAboveTheReplicaLimitSucceedAfterTruncations` | It checks more than the expected failure did: the exception's type, and success within four retries. But it is only partly a capacity limit. The retries wait for the tombstones of truncated segments, which KI-40 lists as a bug for appends only. A fix of that bug may have to change this test's first assertion |
| `sequenceOfALostCopysAppendResolvesAsTheOtherCopysRecord` | A limit of the fault model: the call's arguments are the same for both copies' appends, so no answer is right for both |

The new checks of batches have three gaps:

- `SimulatedWriter` and `RecordedWriter` accept `RequestRefusedException` for a batch at any feature level, and the history checker requires no accepted batch. A run in which every batch is refused would pass. Only the tests of batches would fail.
- The history checker keeps the intent of a refused truncation. It would miss a refusal that has truncated to the batch's start. The simulator detects that.
- No test combines a false statement to `trust-disks` with batches or with an owner group.

## A third review

- `ResourceLimitsIT` failed with 56,056 seals against at most 53,429. The loaded node had been marked as down for 0.4 s, and it stopped at exactly its limit of 52,428 replicas. The test counted sent seals, and now counts granted ones.
  A model that did not write the change found the old test wrong, and the new one stricter on the limit. It no longer bounds the refused seals.
- The comparison of each unknown append and the corrected argument of the [token offset](token-offset.md) gave no wrong answer by reading. One race costs availability: an opener that has read the offset can fence an owner who has just cleared it, and then fail.
- `writersLeaveANodeThatFillsDuringAZoneOutage` tests its name only indirectly, because the faulted writer's own move satisfies its count.
- Not reviewed: the oracle's acceptance of new consumer ids after a statement at level 5.

## A fourth review: forwarding, control tasks, admission and the revert of history numbers

The reviewer (a model) had written none of these changes. Unless a row names a run, its verdict comes from reading.

### Looser, and restored

| Test | What was lost | Now |
|---|---|---|
| `repairLeavesSpaceForAppendsAndContinuesOnceThereIsMore` | A shared helper gave the repair 30 s instead of 20 s | It has 20 s again, and passes. Only the new test waits longer |
| `CursorsTest` | The revert deleted the cursor bytes and the digest that 0.3.1 computes, which do not depend on history numbers | Restored, and passes |
| `GivenUpDiskTest` | The revert deleted all tests of that design. I ran six of them. One passes, three fail because the consumer stops or starts earlier, and two show a consumer that misses the loss | The one is back, and the two are expected failures. KI-8 did not mention the lost creation of a log |
| `appendsThatOutrunCompactionWaitInsteadOfBeingRefused` | It got another workload in a commit about placement | The old workload still passes, and is a second test |
| `fullClusterMovesNothingAndStillAnswersReads` | The reserve now accepts heartbeats, so a log limit refuses them instead. The assertions are the same, but no test had the plain full cluster | A second test has it |

### Accepted

| Test or rule | Verdict |
|---|---|
| `delaysNoReplayBehindThoseWithoutAQuorum` | As strict. A forwarder now bypasses the partition, so only the added filter leaves these replays without a quorum. The bounds are the same |
| `truncationFreesFullFormerMember` | The set-up was wrong: garbage does not keep a node full. The top-up runs only where the precondition would fail, which is still asserted, and the checks after the truncation are the same. It would hide a node that stops being full too early |
| A forwarded request counts as its caller's | As strict. Without it, the rules for clients would skip these requests. The caller is the last process of that host that has forwarded one. No rule compares a relayed response with the target's; only the checks of the clients' results cover that |
| Filters of `STORE_CURSORS` | As strict: they match batches too. The one in `openWaitsForAQuorumOfEveryPartition` does not, but that test fails if its filter misses |
| The oracle's resets of cursors | Stricter: the exemption after a statement at level 5 is gone |
| The other effects of the revert | `GivenUpDiskTest` and `CursorsTest` equalled their state before the design. The writers' tests moved unchanged. `FalseStatementSeedTest` now passes for any assertion error, so its 60 seeds guard no other invariant |
| `tombstoneStaysWhileAForwardedGenerationQueryIsUnanswered`, `fencedTruncationAtALaggingVoterRemovesNoRecord` | The same faults and assertions, at level 5, because level 6 removes the faulty voter. No scripted test has these cases at level 6 before that removal. Three expected failures beside them now pass, on five seeds instead of one |
| `RevivedSegmentScenarioTest`, its first two cases | They run at level 5 for the same reason, and still detect their bugs. Without the collector's confirmation, the first fails in five of five seeds. If nodes also accept expired tombstone generations, so does the second |
| `UnsentRecordsTest` | No fix, but a limit outside the fault model, which the manual states. It asserts the refusal, the log's name in it, and the removal after a deletion |
| The zone proxy | The same faults: a block holds bytes, handshakes and closures, the queue has 256 chunks, and a failed write is silent. Three tests are new. `ModuleRulesTest` exempts only its package |
| `RunningNodeTest` without a certificate | An intended change. `/metrics` answers 403 with a fixed text. The two probes are the only other routes, and hide the cause. No test offers an untrusted certificate to this port, and none did before |
| `ElectionRestartTest` | As strict. The third server synchronizes once first, and the test still waits for the receiver's failure |
| `ZooKeeperMetadataStoreTest` | An equal second initialization now succeeds by design, and four different ones are refused |
| `FlushTriggerTest` | No fault test. Its exact intervals follow the new rule, and it has one more case |
| `FaultRunIT` | The same kinds in the same order. It omits the three new ones |
| `QuotaScenarioTest`, `SecurityRulesTest`, `BatchingClusterStateStoreTest` | Stricter: a deletion at the limit, a further section, and deltas that really apply |
| `bench/` and `bin/` | No limit was raised. A slow disk now delays `fsync` too, and a run fails if no controller publishes a loss |

### Two changes read for wrong answers

**[Control tasks](control-tasks.md) broke R23 in one case.** A delta was dropped only if a promise came *during* its task. But the promise can come first: the notification of a state that the store has since lost arrives,
a read ends the promise while the delta is decoded or queued, and the node accepts that state. A rebuild that relies on the promise omits it. The read wins easily, because equal bytes need no decoding.
Two tests of the store show this, and fail without the fix. I did not extend it to a wrong answer for a client. **Safety:** a delta that arrives during a promise now only causes a read, so the node accepts fewer states than before.

My first two versions of these tests passed without the fix, because no delta applies to version 0. I found nothing in reused plans, in joins that are recorded late (the write compares their generation),
or in the slices (memberships and the end of outdated joins are not sliced).

**[Forwarding](forwarding.md) gave no wrong answer.** Votes name their member, a time sample starts before the first attempt, and a writer's call checks the path on which it is then sent.

| New test in `RestoredWriterTest` | Result |
|---|---|
| `restoredCopyForwardsNoConflictingEntry` | Passes. It fails if a hedge may use an unconfirmed spare, and if a forwarded call needs no confirmation |
| `threeCopiesWithForwardedCallsWriteOneHistory` | Passes. 15 of its 20 seeds forward a seal or an entry. It detects neither of those two defects |

No scenario reaches the hedge's count of losses: a call usually times out long before the witnesses do.

## The gateway's tests

A reviewer (a model) who had not written them compared three changed tests with their earlier versions.

| Change | Verdict |
|---|---|
| The lost majority waits until every thread of the two zones has stopped | As strict. It pauses the same processes with the same signal, and no assertion or timeout changed. The old form could send an append before the fault had begun, which a correct system then committed |
| An oversized request expects INVALID_ARGUMENT with its size, instead of RESOURCE_EXHAUSTED | **Not verifiable, and weaker above 16 MiB.** The change precedes the first commit, so only its author's [notes](gateway.md) describe the old form. At 4 MiB the new one is as strict. But the product only moved the unexplained CANCELLED to 16 MiB, which no test sent. Every size now gets the status, and a test sends 40 MiB to each method |
| The write stream's flow control checks that a later command has not run | Stricter for its subject: it fails if the gateway both sends and reads without regard to the caller, which the old one passed. Removing only the check before a read passes, and rightly, because the limit on replies then stops the reading. **It lost two checks:** that another caller's *appends* commit meanwhile, and that the transport accepts a limited number of bytes. Both are restored |

## The ledger example

The rewrite of `examples/ledger` on owner groups lost two checks. The model that restored them had not written that change.

| Check of 0.3.1 | After the rewrite | Now |
|---|---|---|
| `LedgerIT` killed, paused and released an owner three times each, with 400 unanswered payments on four shards. A successor had to see a payment exactly if its predecessor learned that it was committed | Two payers per shard, each with one pending request | `LedgerPipelineIT` has the same nine handovers and 27,000 payments, with all 400 on one shard. It compares each answer with the epoch of the payment's record. In one round a majority of nodes is paused first, so the appends are certain to be pending |
| `ShardOwnerTest` required the answer `ABSENT` for an absent payment | Only the balance after a retry, which is the same for both outcomes | `ShardStateTest` checks the resolution and the balance before the retry, also with 399 payments pipelined behind the unknown one |

The new ledger remembers only each payer's last payment, so the pipeline has 400 payers, where the old one had several pending payments per payer. The HTTP server has 64 threads, so the test has a small server of its own around the same state.
One run had 696 absent payments, and 1,097 without an answer. Acknowledging a rejected append fails `LedgerPipelineIT`, and reporting an unknown outcome as a refusal fails `ShardStateTest`.

`GroupScaleTest` now counts a join's traffic for 36 s instead of 3 s, because standbys are [rebalanced gradually](standby-pacing.md). Its limits are the same.

## A fifth review: the replica limit, deletions and the restored metadata store

The reviewer (a model) had written none of these changes. Unless a row names a run, its verdict comes from reading.

### Looser, and restored

| Test or rule | What was lost | Now |
|---|---|---|
| `ReplicaLimitScenarioTest`, three cases with a smaller heap | They gained a filter that drops the new announcements of heap usage. That keeps the older mechanism tested, but no test had their assertions on the default path | The original forms still pass, and run beside the filtered ones |
| `LogHistory.proveDeletion` | A deletion may now omit appends that the nodes keep refusing. The oracle permits that in every epoch that has *ever* had a refusal, and after a wait of any length | The rule stays, because the oracle does not know a client's timeout. A new scenario delays appends after a refusal has ended. It fails if the deletion omits appends that are merely slow, which the 52 existing runs of deletion scenarios accepted. Another already covered a brief refusal |

My first version of that scenario passed with the defect, because `matchType(APPEND_FRAME)` matches nothing: a delivery reports a frame as `APPEND` or `COMMIT`. No other test uses that filter.

### Accepted

| Test or rule | Verdict |
|---|---|
| `relaysCreateNoReplicaBeyondTheBoundOfCopiesDuringAZoneOutage` | It needs its new filter. Without it the node ends with 32 replicas, below the 40 that the test requires as proof that it has reached the bound. The upper limit is the same |
| `repeatedLossesKeepTheHeapBoundAndTruncationsEndEveryWait` | Stricter: every append within 40 s on 30 seeds, instead of 85 s on two |
| Expected failures in `ReplicaLimitScenarioTest`, `LostMemberScenarioTest` and `FullStorageLivenessTest` | They pass with the same bodies |
| `GroupScaleTest` | As strict. It subtracts the idle rate, so a longer interval could have hidden traffic. I ran both forms: both pass, with 235 kB per join in 3 s and 238 kB in 36 s |
| `flushesOncePerTickWhileNoVoterAnswers` | The same bounds with a further fault, because the old case changed by design: a writer no longer flushes while only a minority answers. `SecondLossScenarioTest` requires zero frames there |
| `FairShareScenarioTest`, `SimulatedConnection` | Stricter: 1.75 ms instead of 2.8 ms, and more seeds. The same commit made a simulated read smaller, which helps that test. The real transport got the same bound, and `FrameReaderTest` checks it |
| `SourceRule` | Stricter: a replaced lost member excuses no wait any more |
| `MetadataOperator` ([the delayed state](delayed-state-after-a-restore.md)) | A wider exemption, and a correct one: the manual lets a fork wait for every node. It needs a restore without a rebuild and a disk with a state that the store lacks. No safety rule reads the flag, and the final check still requires a verified store and progress. In 1,000 fresh seeds, all of which passed, the operator never withdrew its verdict. It shares `includesState` with the nodes, so it would excuse a false fork from that method, in those runs only |
| `MembershipModel` | Stricter: it checks the quorums of both forms of R17 |
| `WriteCallTest`, `GatewayFixture` | The gateway's shared queue limit is gone by design, and `SharedLimitsTest` checks its replacement. The limit per writer has the same assertions |
| `DataLossRulesTest`, `ShardStateTest`, `ClusterStateChecksumTest`, `test_history.py`, `test_python_client.py` | Stricter, with the same faults |
| `RandomConsumerGroupTest` | The existing seeds draw the same values |
| `test_paused_caller_cannot_exhaust_the_memory` | Another workload, because the gateway now refuses most of the old 300 tails. It is harder: 1,000 tails, batches, and a second case with little direct memory. But it sets `--max-memory` to 24 MiB, since the 21 admitted tails cannot fill the default of 64 MiB. No test fills the default budget of a small heap any more |
| `logsWithRecordsInFlightMoveOnlyAfterTheirBacklog`, `SharedLimitsTest`, `test_listener.py` | Stricter: all 100 logs instead of one, all metrics instead of two, and the error's text |
| `GroupFailoverTest`, `StarvedHotLogScenarioTest` | Extracted helper methods with the same faults and bounds. `newStandbysReadAtALimitedRate` appends the same bytes, in the order of the logs instead of their owners |

The other changes add cases or follow new constructors.

### Commits ahead of the state

I tried to construct a lost record with [the extension of R17](commits-ahead-of-the-state.md), and found none. By reading, I followed stale and raised generations, a restart under a new member id, barriers, a writer that is ahead of its voters, and two branches with equal join numbers.
The two masks are never combined for a commit, and a change of a member id clears that zone's answers.

The first point of its argument was also checked by a separate program: 5,000 random histories each for three, five and seven zones, with restarts and with generations that overflow the change count.
Of 694,219 quorums that the new rule accepted, 249,839 were none in the writer's membership. Every one was a quorum by the old rule in some membership of its history. That program has no forks, which only `MembershipModel` and the simulator cover.
