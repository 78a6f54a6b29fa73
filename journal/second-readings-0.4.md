# Second readings of the loss flag's fix, of deleted tests and of a gateway test

Topic: verification. Date: 2027-01-10. Result: The fix of the loss flag was incomplete and shared its gap with 0.3.1; six checks of live behavior are restored; the gateway test is sound.

The reader (a model) had written none of these changes.

## Ending the loss flag with the last vacancy (bb6ca774)

**Verdict: it fixes the loss that it describes, but its safety argument is incomplete.** It says that a flag exists only in states in which health has not succeeded. That is true, but ZooKeeper can be restored to such a state after health has succeeded.

`MembershipModel` had fixed faulty zones, so it could judge neither the bug nor the fix. It now draws them again whenever health succeeds.

| Health in the model | Nodes and seeds | Violations without that commit | With it |
|---|---|---|---|
| Every node has the latest state | 3 x 2, 200,000 | 286 | 0 |
| The same | 3 x 3, 100,000 | 88 | 0 |
| The same | 5 x 2, 30,000 | 1 | 0 |
| Only the voters have it, as in the product | 3 x 2, 45,000 | 62 | **1** |

That one violation needs a replaced node that has learned nothing since the restored state. It also occurs without the flag, and in 0.3.1. [Its fix](lost-member-after-restore.md) has its own entry.
Without such a node, the cluster refuses the restored state, as `restoredLostEntryLosesNoRecordOfTheRejoinedMember` shows.

The commit's change to the model is justified: it vacates a second zone, without which no flag is set, and the test still requires reads that depend on a flag.

## Tests that lost lines since 0.3.1

`RivalForkTest` was `AcceptedForkTest`.

| Lost assertion | Verdict |
|---|---|
| `DeferredComparisonTest`: conflicts in archives, the queue of comparisons, and four expected failures | The code is deleted. **The behavior is weaker than in 0.3.1:** without a fork of the metadata, a conflict in archived epochs is no longer detected. That is beyond the fault model, and the guarantees and the changelog state it |
| The same class: an unavailable archive of one history is no conflict, and blocks no join | Live. Restored in `UnforkedConflictTest`, for a voter and a joiner. A wrong boundary of the archived epochs fails it, and another test too |
| `RebuildPlannerTest`: the incarnations of 0.3.0 nodes, and history numbers | The code is deleted. The case of a node that was upgraded in another history was merged into a test that remains |
| The same class: an unreachable node's member is restarted, its disk is given up after a fork, and a reached node's disk after rival joins | Live, and lost with the tests of 0.3.0. All three are restored, and fail if the planner omits that step |
| `RivalForkTest`: a conflict leaves the other partition running | Live, although that scenario now stops both. Restored for a rebuild in this class, and for contradicting replicas in `UnforkedConflictTest` |
| The same class: the bytes of ambiguous segments, and a fork before the consumers' migration | The code is deleted, and a test covers the refusal that replaces it |

The four tests of `RivalForkTest` whose names contain `NotHide` now pass because rival joins always stop a partition, whatever the logs hold. `ConflictRulesTest` covers the comparison of entries.

## Full storage behind a full window (1f693902, 1d5566cc)

**Verdict: sound.** The first commit changes no test. The second adds one test and a quota for its own prefix, and changes no assertion.
With the gateway's fix reverted, the new test failed in two of two runs. With the fix, it and its two neighbors passed in five of five runs, four of them on two cores of an overloaded machine.
Its sleep is the length of the fault. If the gateway is slower than that, the test can pass without the fix, but cannot fail with it. No test covers the report that the storage is no longer full while the window stays full.
