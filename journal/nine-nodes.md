# A zone loss on nine nodes, with and without the replay

Topic: measurements. Date: 2027-01-10. Result: Missed in all eleven runs, on hosts whose probe misses 15 ms too. Standbys remove the replay's spike on the quieter hosts, and make all logs ready in 1.5 to 2.6 s on all.

## Question

On separate machines, the p99 of release 0.3 stayed high for as long as the new owners replayed their logs. Does avoiding the replay, by the standbys of an owner group, remove that?
One machine cannot answer this, because it has no network for a replay to saturate. The smallest cluster with the customer's load per process and a spare node in each zone has nine nodes and 24 writers.

## Method

Commit f8a27315, on nine machines of 8 vCPUs and 24 of 4, with TLS, 9,600 logs and 288,000 records/s. A warm-up of 30 s preceded 65 s of load, and zone a was paused with its writers from second 30 to 50.

```sh
bench/run-machine --nodes NODES --writers WRITERS --index I --start-time TIME --tls tls --node-capacity 20GiB --logs 9600 --rate 288000 \
  --set finalCheck.logFraction=0.005 --warm-up 30 --duration 65 --fault pause:a@30+20 VARIANT
# Replay:    --workload workloads/zone-loss.yaml --set takeovers.rate=5 --set 'massTakeovers=[{at: 30s, lostZoneIndex: 0, replay: background}]'
# Standbys:  --workload workloads/owner-group.yaml --set 'group.failures=[{at: 30s, zoneIndex: 0, pause: 20s}]'
# Snapshots: the same with --set group.standbys=false
```

In a trial with the real load, the nodes lost a mean of 0.52 cores to the hosts. The three worst machines were replaced, and the mean then rose to 0.6 and 0.7. The series was therefore stopped after one of three planned rounds.
**Each figure is one run, and the hosts differed between the runs by more than the variants do.**

## Results

Latencies are in ms, for logs that kept their owner. No run had a failed append or a violation. The two group runs each counted about 206,000 records as cut off by the pause of their owners, and had 3 and 2 failed operations, which were not traced.

| | Replay | Standbys | Snapshots alone |
|---|---|---|---|
| Cores withheld from a node: mean; most | 0.61; 4.9 | 0.68; 5.3 | 0.69; 4.1 |
| Worst 10 s p99 before the loss; the probe's | 28; 18 | 301; 31 | 33; 18 |
| During the loss | 64; 27 | 85; 22 | 36; 22 |
| After the return | 48; 24 | 65; 12 | 37; 8 |
| The loss's worst second | 483 | 565 | 106 |
| Until the last log is ready | 5.2 s, without detection; writable after 0.47 s | 1.7 s, with detection | 4.1 s, with detection |
| A planned move's pause after the return, p99 | | 129 | 78 |
| The library's CPU time per record, us | 23 | 51 | 36 |

## Where the time goes

This is the run with the replay. Three values are for the median machine, the 90th percentile and the last. The limit of a latency is the probe's.

| | Before the loss | Zone a paused | After its return |
|---|---|---|---|
| Typical append; its limit | 4.4; 2.2 | 6.0; 3.1 | 6.2; 3.0 |
| Worst 10 s p99 by writer | 18, 81, 189 | 43, 121, 557 | 16, 117, 274 |
| The probe's by writer | 13, 38, 107 | 21, 38, 64 | 12, 48, 50 |
| At the p99: network | 5.6, 30, 33 | 16, 68, 76 | 5.4, 65, 146 |
| Client's queue | 2.5, 6.9, 8.3 | 3.8, 10, 15 | 2.1, 4.4, 14 |
| Node's queue | 0.4, 0.9, 1.2 | 1.3, 2.5, 2.8 | 0.8, 2.9, 2.9 |
| Disk | 0.8, 1.5, 1.8 | 1.9, 3.7, 3.9 | 1.6, 4.1, 4.5 |
| Wait for the log's 64 slots | 0, 0, 0 | 0, 0, 455 | 0, 0, 0 |
| A node's busy cores, of 8 | 2.4, 2.8, 2.8 | 2.1, 2.5, 2.5 | 2.4, 2.7, 2.7 |
| Its withheld cores | 0.2, 1.5, 1.5 | 0.4, 0.7, 0.7 | 0.9, 3.8, 3.8 |
| A writer's busy cores, of 4 | 0.9, 1.0, 1.1 | 1.0, 1.2, 1.2 | 0.9, 1.0, 1.1 |

The machines mostly wait, and the wait is in the network stage, which includes a node's machine that does not run. The last writers either lost a core or more themselves, or kept a voter that lost 1.5 to 3.8.

## What this shows

- **The replay is no longer the long tail here.** It took 5 s, against 19 to 28 s in [0.3's runs](full-load-0.3.md) on other hosts. The p99 was high for two seconds, and not for the replay's length.
- **Standbys meet the 3 s target, and snapshots alone do not.** They cost the library 15 us more per record in these runs.
- **Standbys did not lower the p99.** Their run had the worst one, even before the fault, while one node lost five cores. One run cannot say whether their second read contributes.
- The product's p99 was 1.6 to 10 times the probe's. The target of the probe plus 5 ms is missed in every phase.
- Not explained: in the standbys' run, one writer had 627 ms during the loss while its probe had 28. After the return, both group runs had a p99 of 4 to 6 times the probe's, with the disk or the node's queue as a large stage. Repair and the moves back coincide there.

## Three further attempts

The code then had the [paced standbys](standby-pacing.md) and the [shorter first second](zone-loss-first-second.md), and the warm-up had 45 s. Every attempt failed the limit of 0.5 stolen cores per node, and its machines were given back.

1. Commit fdd17eaa. The trial lost 0.70 cores. We started 21 more machines, kept the 33 with the least steal, and still lost 0.66. Steal moves between machines within minutes, so choosing them does not help.
2. Commit 7038eea6, half an hour later. The first run lost 1.8 cores.
3. The same commit, with the three variants side by side on 99 machines, so that all would meet the same hour. They lost 1.0 to 1.6 cores. An hour earlier, [108 smaller machines](constant-cost.md) had lost 0.15.

Each cell has the worst 10 s p99 in ms and the probe's. No run had a violation.

| Attempt | Variant | Cores withheld | Before the loss | During | Its first second | After the return | All logs ready, s | Failed appends |
|---|---|---|---|---|---|---|---|---|
| 1 | Standbys | 0.66 | 57; 35 | 38; 23 | 17 | 92; 20 | 1.5 | 0 |
| 1 | Replay | 0.69 | 65; 25 | 59; 26 | 93 | 252; 38 | 11 | 0 |
| 2 | Standbys | 1.81 | 287; 33 | 4,719; 65 | 131 | 43; 23 | 1.6 | 0 |
| 3 | Standbys | 1.55 | 303; 23 | 13,500; 103 | 3,752 | 11,534; 21 | 1.6 | 0 |
| 3 | Replay | 1.03 | 84; 46 | 289; 46 | 243 | 135; 31 | 39 | 26,437 |
| 3 | Snapshots | 1.20 | 38; 27 | 848; 49 | 350 | 56; 27 | 10.6 | 0 |

- **Avoiding the replay removes its spike, but does not reach the target.** In attempt 1, the loss with standbys was no worse than the time before it, and the median writer had 18 ms against 35 with the replay. That is one pair of runs.
- **The two runs of seconds had a zone without capacity.** Two of zone c's three nodes lost 3 to 4 of their 8 cores, and every commit needed that zone. Both runs had standbys, whose second read adds to a node's load; the hosts differed too much to say whether that mattered.
- **The first attempt found a bug.** When the paused members woke, their standbys read 2 GB at once, and the median writer's p99 was 84 ms while its probe was fast. With e2863db9 it was 30 ms in attempt 2.
- **One kind of slow writer with a fast probe is explained.** Writer 1 of the first replay run had 1,712 ms and a probe of 6 ms. It had taken over a log of 3,000 records/s, and the workload replays before it appends, so that log waited about 2.7 s for 60 s of records.
  All logs of a zone that will be lost count as moved, and the summary then shows such a writer's moved logs instead of its unmoved ones. Those are the slow writers before the loss in attempt 3 too.
  The 1.7 s of [the earlier full run](full-load-0.3.md) is another kind, in the window and the network. Here the writers with seconds of that kind had either lost cores themselves, or had a voter that did. The probe takes all nodes in turn and so hides one slow voter. That fits the old case, but does not prove it.
- The group runs' failed operations: the one that was traced is a truncation that timed out while its owner was paused.

The floor on these hosts is the probe's 23 to 26 ms, and the best run is 15 ms above it. Only machines with dedicated cores can show whether the target holds.

## The finished code

The question is unchanged, and no attempt so far had quiet hosts. Machines of 4 vCPUs lost far less to their hosts in the [large run](constant-cost.md), so this attempt gives the nodes 4 vCPUs.

That guess was wrong. On commit 046d6584, with standbys, the nodes lost a mean of 0.71 of their 4 cores and the writers 0.82, so the machines were given back after the trial.
The probe's worst 10 s p99 was 77 ms before the loss and 114 ms during it. The product's was 5,341 and 34,079 ms, the median writer's 70 and 1,650 ms, and 32,056 appends failed. There was no violation, and one log stayed unverified.
The worst writer lost 1.5 to 2.5 of its 4 cores, and had a backlog before the fault.

A fifth attempt, 85 minutes later on commit 685ff919, had nodes of 8 vCPUs and standbys again. The nodes lost 1.81 cores, so those machines were given back after the trial too.
The worst 10 s p99 was 449 ms before the loss (probe 37), 4,719 ms during it (82) and 4,014 ms after it (76). No append failed, and there was no violation.
The steal and the middle figure equal those of attempt 2 by chance; latencies are histogram buckets. All logs were ready after 1.9 s, and after 2.6 s in the fourth attempt.

## The full load was not run

The plan was to run 1.2 million records/s with owner groups once nine nodes had met their target, or had shown that only the full size can decide it. Neither happened: the hosts decide the result, and 138 machines would meet more overloaded ones than 33.
The [power losses](power-loss-on-machines.md) that belonged to that run had a small cluster of their own.
