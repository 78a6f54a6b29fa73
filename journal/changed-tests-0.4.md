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
