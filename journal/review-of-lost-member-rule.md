# Review of the wait for a lost member that has started

Topic: recovery. Date: 2027-01-10. Result: A reviewer (a model) found no loss in a state of feature level 6 with the final rule; the loss remains at level 5, the rule adds one outage, and the fault model became narrower.

The reviewer wrote none of the changes. The subject was the commit "Wait for a lost member once it has started", which fixes KI-341, and its successor "Apply the wait for a lost member at a level raise, and document it".

## Findings

| Finding in the first commit | Evidence | Outcome |
|---|---|---|
| A snapshot of level 5 still loses records | `LINEARIZABLE_TAIL` in 3 of 3 seeds | Open. KI-341 now describes that case |
| The raise to level 6 left a running lost member exempt | The same violation in 3 of 3 seeds. The scenario set the level directly, without the checks of `raise-level` | Fixed. It has a unit test, and the scenario was not repeated |
| `trust-disks` can undo itself. A given-up node that reaches ZooKeeper but no peer restarts by itself, which renews the wait | With joins delayed by 5 s, three commands in a row failed in 5 of 5 seeds. With the old rule, or with immediate joins, the first one sufficed | Open as KI-342, a regression. Health says to stop that node first |
| The client's `GivenUpDisks` missed a change from `LOST_AND_RESTARTED` to `LOST` | Code reading | Fixed, without a test |
| The new advice to stop a node also applied to a reachable node with read errors | Code reading | Fixed |

The guarantees now count a rolled-back disk again if its replaced node starts only after health has succeeded. That is a narrower promise.
The author's model forked once in 60,000 seeds without that exception. The reviewer's 185,000 runs without it had no violation, so the case was not confirmed independently.

## Checks without a finding

- **Simulator, first commit.** No failure in 300 seeds with `OUTAGE_SEQUENCE`, 300 with `ROLLED_BACK_ZONE` and 500 default seeds. With `--false-statements`, 14 of 300 seeds failed, and 16 on the parent commit. Such failures are expected, and these were not traced.
- **Simulator, second commit.** No failure in 500 seeds with both faults.
- **Model.** With moving faults, no violation in 150,000 runs with three zones and 25,000 with five. They had five initial sequences: a rejoin, a substitute for a given-up member, a substitute for a started one, given-up members only, and none.
- **Disk replacement.** Commits resume unattended after a restart of all nodes during it. They also do if the node fails before its join, and the others restart 5 s later. Each ran with three seeds.
- **Compatibility, by code reading.** Only a start at level 6 or the raise creates the new state, and a merge of histories takes their highest level. The encodings and hashes of the four older states are unchanged.

No real process, node of 0.3.1 or scenario with `rebuild-metadata` was run for this review. `HistoryMerger`, `RebuildPlanner` and the offline export were only read.

## Verdicts on changed tests

| Change | Verdict |
|---|---|
| `SourceRule` | Weaker, by exactly the new wait. It is a progress oracle, and still excuses no wait after a single fault. Accepted |
| `MembershipChecker` | As strict for the four older states. It permits both changes between the two lost states, and does not check their cause |
| `DiskHistory` | As strict. It does not require the new state after a start, which `NodeStartupTest` does |
| `NodeStartupTest` | As strict. Each assertion still names one exact state |
| `MembershipModel` | Stricter in that faults move when only the voters are current, and weaker in that they do not move while a rolled-back node has not started. Without the new rule, 8 of the test's 5,000 seeds fail. Its setup no longer replaces a lost member that has started; that setup passed 30,000 seeds here |
| 955d97ed, `RecordedLog` | Stricter, because it also checks an abandoned takeover. Pages after the abandonment are counted, but their contents are not compared |
| 955d97ed, `RollingUpgradeIT` | The assertions are unchanged. The workload is slightly weaker, because a stalled call of the old client now blocks for up to 201 s instead of failing sooner. The test never asserted on such timeouts. Accepted, because the released recorder cannot be fixed |
| 764a58bf | Stricter. It adds two tests and removes no assertion |
| eee25463 | As strict. The benchmark needs more before it starts, and waits up to 10 minutes for that instead of 2. No assertion changed |
| da47f821 | Stricter. A missing metric now fails the measurement instead of printing 0 or `None` |
| f61539ac | The assertions are unchanged, and a hang now fails. Coverage is lower, because `bin/test-bench` no longer runs the schedule that several machines use |

The verdicts on these five commits come from their diffs. Of their tests, only `ReadersAfterLossTest` was run.
