# The spikes of a zone's loss at full size, and a node's CPU time

Topic: measurements. Date: 2027-01-11. Result: Two bursts of appends set the p99 during and after a zone's loss, and the client now limits both. On one machine, the p99 of their seconds falls by about two thirds. A node's steady CPU time is about 30 us per record, so the target of 25 is missed.

## Problem

An owner group ran at full size on quiet hosts, and zone a was paused with its writers from second 30 to 50. The worst 10 s p99 was 8.3, 27.5 and 35.3 ms before, during and after that, beside a probe of 5.3, 11.2 and 7.3.

## Causes

A window's p99 is set by its slowest 120,000 records. The table counts those of the surviving writers whose stages sum to 32 ms or more. The second figure is from a run with a capped and a starved node.

| Second | Slow records, thousands | Cause |
|---|---|---|
| 30 | 5; 3 | Commits start to wait for the slower of two voters, while nodes compile and some sort |
| 31 | **155; 407** | Each new owner sends the 8 MB that have waited for its logs. The busiest nodes receive 215 MB/s instead of 155, on average over that second. Appends above 16 ms spend 24 ms in the network, and 5 in the node |
| 32 to 49 | 0 to 12 per second; 0 to 17 | Mostly single paths, see below |
| 50 | **125; 141** | The 34 resumed writers send 64 records to each of their fenced logs: 850,000 records, or 700 MB per zone. Appends above 16 ms spend 12 ms in the network, and 17 in the node |

**The `disk` stage after the return is not the disk.** It includes the wait of a completion for the loop. In second 50, the surviving nodes' journal threads ran half as much as before, and their loops 0.85 cores instead of 0.66.
Their compilers took 0.37 cores. Repair is not the cause either: it lasted about ten seconds, and the p99 was below 14 ms from second 51 on.

**The 100 to 170 ms of single writers are episodes of one path.** About once a second, one of the 136 append connections slowed down for about 200 ms, in the `network` stage. The node's other writers were unaffected.
For three of ten such writers, the probe's own connection to that zone shows 40 to 70 ms at the same time. [Bare TCP](hedging.md) has shown these episodes on such hosts, with any congestion control.
Each delays about 4,000 records, so together they stay below 1%, but they hold the outage's p99 near 20 ms. Only a spare copy could mask them.

*Wrong guess:* that moves cause them, since most coincide with one. The move follows the episode, and writers that did not move had the same p99. Such a move gains nothing, and adds about 10 ms for the records that wait for it.
The burst of second 50 caused 17 further moves, after which the nodes of one zone carried between 19 and 179 MB/s.

Smaller causes:

- Each node sorted once, at about 80 s of load, with one core for two seconds. A group's cold logs take no snapshot for minutes, so their records leave the memory tier. Writers on a sorting node had a median p99 of 14.5 ms in those seconds, and the others 9.2.
- A surviving node had 23 young collections in the whole run, of 5 ms on average.
- One node's loop was 90 to 98% busy at 100 MB/s, where most took 60 to 80%. Its four writers often exceeded 16 ms from second 43 on. That was not traced.

## Changes

**One record per log after a pause.** If a client's loop has not run for 500 ms, each log sends one append, and the rest after its commit. A log that is still owned loses one round trip, once.
In `ResumedWriterScenarioTest`, 50 fenced logs send at most 50 records instead of 3,200. Holding requests in the owner group was not built, because plain writers have the same burst.

**A window for newly opened logs.** For 2 s after an open, a log with several pending appends waits in a separate queue, whose bytes in flight `CatchUpLimiter` bounds. The bound is a second [read window](read-window.md), from 128 KiB.
It does not apply if the thread had no commit in the second before the open. A fixed rate was not built, because it would be wrong for most links.

`CatchUpScenarioTest` sends 8 MB to 100 new logs beside a live one. Times are simulated, in ms, for three seeds.

| Link | The live log's greatest latency | The backlog is committed after |
|---|---|---|
| 30 MB/s | 228-229, now 12-13 | 283, now 296-306 |
| 1 GB/s | 9-10, now 4 | 12-14, now **96-103** |

## Real processes

Three alternating pairs ran on an idle 32-core VM. The zone proxy is the bottleneck there.

```sh
bench/run-scenario custom --workload workloads/owner-group.yaml --nodes-per-zone 2 --logs 3600 --rate 108000 --node-capacity 4GiB --server-flag --tls --zone-rtt 1500us \
  --processes 9 --warm-up 14s --duration 16s --set finalCheck.logFraction=0.005 --fault pause:a@2+10 --set 'group.failures=[{at: 2s, zoneIndex: 0, pause: 10s}]'
```

| ms | Before | With both changes |
|---|---|---|
| p99 of the takeovers' second | 49, 73, 132 | 27, 14, 27 |
| p99 of the return's second | 268, 274, 171 | 78, 44, **202** |
| p99 of the outage | 35, 40, 61 | 23, 11, **52** |
| p99 of the 4 s after it | 133, 168, 69 | 62, 37, **173** |
| p99.9 of all appends, which the moved logs set | 1,417, 1,294, 1,253 | 1,303, 1,253, 1,286 |
| The last log serves after | 1,516, 1,458, 1,360 | 1,311, 1,262, 1,384 |

The third run with the changes also had a spike of 135 ms two seconds after the takeovers, and three moves. Neither that nor its return was traced. The changes act in different seconds, and were not run separately.
In a run with three processes, a resumed member had 17,089 fenced records, whose three copies are 51 MB. The loopback traffic rose by only 9 MB.

## A node's CPU time

These are the means of zones b and c before the loss. One core is 30 us per record.

| Threads | Cores | us per record | Lasting? |
|---|---|---|---|
| The loop | 0.68 | 20.3 | Yes |
| `puffin-disk-buffers` | 0.37 | 11.2 | No |
| The journal | 0.21 | 6.4 | Yes; 0.15 cores later |
| Bulk connections | 0.035 | 1.1 | Yes |
| Compilers | 0.03 | 1.0 | No |
| The audit log | 0.022 | 0.7 | Yes |
| Sorting, files and the collector | 0.02 | 0.7 | Yes |
| All | 1.38 | 41 | |

The buffer thread touches the memory tier for the first time, at 3.6 ms per MB. It already uses huge pages, so the time is presumably the host's faults. It stopped between seconds 31 and 44 on most nodes, when their tier was full.
Touching the tier at the start would only move that cost, and take memory that a lightly loaded node never needs.

**Without the two transient rows, a node takes 29 us.** In the last eight seconds, the surviving nodes took 31 us without them, while the group moved logs back. The run's 36 us averages over the first touch and the paused zone.

The loop's cost follows frames, not records. A node received 6,600 frames/s of 15 records, and made 8,000 socket writes/s, which is about 100 us per frame. Release 0.4.0 had 3,900 frames/s, because [flushes are spaced](flush-spacing.md) by the round trip, which has halved.
Reaching 25 us needs fewer frames or [commits](commit-interval.md), and either raises the median. That was not changed.
The audit log syncs the opens of snapshot logs every 10 ms. A longer interval would save up to 0.6 us, and lose more entries in a crash, so it stays.
