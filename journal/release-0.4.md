# Release 0.4.0: the last checks and the targets

Topic: verification. Date: 2027-01-10. Result: The checks of the finished code found no loss or wrong answer beyond the known issues. The p99 of 15 ms holds only on one quiet machine.

## Checks

The product code last changed in 5b0a21d4. Later commits change only tests, the simulator's oracle and documents. All testers and reviewers were models.

| Check | Code | Result |
|---|---|---|
| 77,500 fresh seeds | From 046d6584 on, during the last fixes | One failure, a bug: [empty batches](empty-batches.md) |
| 102,500 fresh seeds | Finished | One failure, an error of the oracle; see below |
| 10,000 seeds with `--faults OUTAGE_SEQUENCE` | Finished | No failure |
| The [independent check](release-check-0.4.md), repeated with a new seed | Finished | All 21 groups of promises hold in 75,068 acknowledged appends and three restores |
| `bin/test-upgrades` | Finished | 17 of 17 |
| The load generator and checker of the earlier releases, with TLS | Finished | No violation in 557,113 appends |
| `bin/puffin demo` and `.ci/run` on fresh clones | Finished | Passed; CI took 927 s |
| [Power losses](power-loss-on-machines.md) on separate machines | 046d6584 | No violation |
| The tests on two cores, job by job | Integration and simulation: 046d6584. Other unit tests: finished | One failure, a race in a test; see below. The command's integration tests took 82 minutes, and the simulation 36 |

**Seed 4000171459** reported `RECORD_IDENTITY`. A writer had recovered its own segment under R29, two of three zones had acknowledged the marker, and the writer sent the next record again in a new segment.
The oracle learned of a commit only from a message that stated it, and the record arrived first. It now checks a marker that a majority has acknowledged as a commit.
A reviewer accepted that, and the new rule caught three of four mutations. The fourth sent the marker and did not await its acknowledgements, and ran on this seed alone. No test pins the seed, because any change of the schedule would void it.

**`HandoverTest.atMost16CallsBlockAfterAFailure`** waited for the catch-up of a standby that may already have taken over. A reviewer forced that order, and confirmed that the corrected test still detects 17 calls.
The reviewer also removed a race from `failsACatchUpOnlyAfterTheReplaysHandlerCall`, with the same assertions.

## Targets

[The figures](figures-0.4.md#targets) have the targets that were measured again on one machine. These are the others, which were measured on earlier commits unless the entry says otherwise.

| Target | Result |
|---|---|
| The twelve wrong answers and leaks of 0.3.1 | Eleven have a fix. The [one for cursors](history-numbers.md) was reverted after two independent tests |
| CI in 10 minutes | **Missed:** 15.5 minutes. [Why](test-scheduling.md) |
| Node stalls of 20 ms in a zone loss | [Met](control-tasks.md) |
| A second loss waits 1.5 s at most | [Met](second-loss.md): 1.2 s |
| A fresh JVM takes over 400 logs in 0.55 s, or 0.35 s with a cache | [Met](owner-group-measurements.md) after a second of warm-up: 0.32 to 0.53 s, and 0.14 to 0.18 s. A client that was just built needs 1.2 s |
| Half of BookKeeper's p99 through each fault | [Met](steady-tail-beside-bookkeeper.md) |
| Nine nodes within 15 ms, or the probe plus 5 ms | [**Missed**](nine-nodes.md): 38 ms at best, beside a probe of 23 |
| No refusal at 75% full | Met with six writer threads. [**Missed**](uneven-writers.md) with three |
| Goodput of 90% and no replaced node, with two nodes per zone and saturated disks | [**Missed**](crowded-writers.md) |
| An hour of stress without a stall that outlasts its cause | [Met](second-hour-of-stress.md), except for up to 7.3 s after three returns of a zone |
| Owner groups: 3 s after a zone loss, 2 s after a kill, 50 ms in a deploy | Met: 1.3 s, 1.2 s and 43 ms on one machine. The first was 1.5 to 2.6 s on nine nodes |
| 1,000 members and 1,000,000 logs, simulated | Met |
| The counts of `check_scale.py --stage 2` | Met: all 11 limits, among the last fixes |
| A constant cost from 36 to 108 nodes, with no failed append | [Cost met](constant-cost.md): 1.01 times. **Missed:** appends failed at both sizes |
| A catch-up of 300 MB/s at an unchanged p99 | [Rate met](periodic-delivery.md). **Missed:** the p99 rises by 47% to 89% |
| At most 100 PUTs per second | Calculated as about 90 from 66 measured at a lower load |
| The gateway's and the Python client's rates | [Met](gateway-speed.md) |
| The whole load on separate machines with the finished code | [**Not reached**](nine-nodes.md#the-full-load-was-not-run) |
