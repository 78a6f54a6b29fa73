# Overload after the measured placement

Topic: capacity. Date: 2027-01-11. Result: Four causes of KI-570 are fixed; it remains for processors 100 times slower than a core. At four times the capacity, the goodput is 96% or more, except in one run of three with a CPU limit (80%).

## Healthy nodes that were marked

The seeds are those of `RandomOverloadScenarioTest`, [whose failures were untraced](evidence-for-verdicts.md). The traces had the controller's reports and each node's commits.

| Failure | Cause | Fix |
|---|---|---|
| Seed 31, `SLOW` | A node sorted runs without appends. Its only commits were empty, and each waited 130 ms behind a background write. They were latency samples, but `SaturationProbe` never received them | A commit that waits behind a background write extends the saturation |
| Seed 67, `SLOW` | Repair added megabytes to the probe's commit, twice in a row | Such a probe is no evidence of a fault |
| Seed 53, `DOWN` | One simulated read handled a lagging voter's whole backlog, for 200 ms. A real read has at most 512 KiB | A simulated process with a CPU cost has that limit too |
| A seed with wider ranges, `SLOW` | An equally loaded peer had too few samples for a sustained latency, and its 0 counted as fast | A peer's recent fsync latency counts too |

Two of the test's three narrowings are undone: disks have 2 MB/s again, and the pending appends have no bound on their CPU time. The third stays.
The final code passes 100 of 100 seeds. With processors up to 200 times slower, 159 of 160 seeds passed. In the other, the controller's own work saturated its node at 200 times. With up to 100 times, one of 20 other seeds failed at 100 times:
`MemoryDisk` times a write until the loop handles its completion, so small commits on an idle disk took 30 to 87 ms. A real write is timed in its own thread, but a host without CPU time can delay that too.
Subtracting the loop's CPU time from the simulated latency is the next step; it was not tried.

## Faulty disks that excused each other

An independent tester (a model) gave the disks of all loaded voters 100 ms per write, and none was marked, unlike in 0.4.0. The comparison with equally loaded nodes excused them.
It no longer applies to a disk that is unsaturated, has commits below 1 MiB, and has been severely slow for several seconds. `disksOfAllVotersWithAHighFixedLatencyAreMarked` fails without that. The tester's script was not rerun.
With larger commits, such disks still excuse each other (KI-571): `OutlierDetectorTest` requires that of three disks at 100 MB/s.

## Goodput on real processes

```sh
PUFFIN_JAVA_OPTS=-XX:MaxRAM=8g bench/run-scenario overload --limit LIMIT --recovery-seconds 5
```

The three limits ran at once, each on 10 or 11 cores of an otherwise idle 32-core AMD EPYC machine, with the data in memory. The versions alternated. The new one is 296a4597 with the first four fixes above and the writers' part of [KI-335's](uneven-writers.md).

| Limit | Version | Capacity, 1,000 records/s | Goodput, % | Slowest takeover, s | `DOWN` | `SLOW` | `FULL` | Moves of partitions |
|---|---|---|---|---|---|---|---|---|
| `cpu` | 0.4.0 | 80, 124, 132 | 119, 91, 97 | 1.3, 0.8, 0.6 | 0 | 0 | 4, 3, 3 | 5, 16, 3 |
| | New | 135, 131, 132 | **80**, 99, 98 | 0.7, 0.6, 0.5 | 0 | 0 | 6, 5, 6 | 0, 1, 4 |
| `disk` | 0.4.0 | 42, 35, 45 | 102, 123, 97 | 2.1, 1.2, 1.2 | 0 | 0, 0, 1 | 0 | 0, 0, 2 |
| | New | 44, 38, 44 | 96, 111, 102 | 2.0, 1.3, 1.3 | 0 | 0 | 0 | 0 |
| `network` | 0.4.0 | 46, 47, 48 | 107, 105, 105 | 0.1 | 0 | 0 | 0 | 0 |
| | New | 46, 46, 47 | 102, 102, 102 | 0.1 | 0 | 0 | 0 | 0 |

- With a CPU limit, the new version committed 108,000 to 130,000 records/s, and 0.4.0 95,000 to 128,000. Its 119% is relative to a low measured capacity.
- Every such run has a dip to between 37% and 71% within its first 8 s, and nodes become `FULL`, more often in the new version. At 130,000 records/s, 2 to 5 s of retention take up to two thirds of a node's 512 MiB.
  KI-491's dips are therefore probably a lack of space. A run with `--node-capacity 2GiB` would show that, and was not made.
- With a network limit, the new version commits 4 to 7% fewer records in each pair of runs. The cause was not examined.
- The time until normal latency was not measured.

## KI-490's test

It passed with some seeds, so a change of timing could fail the build. It now needs five seeds to pass. Ten of ten seeds fail at present.
The cause is the size of the writes: a background write of 1 MiB alternates with group commits that the append window limits to as little as 160 KiB. No fix was attempted.
