Superseded in part by [commit-set](commit-set.md): no timeout ends a join's wait for a source.

# Quorums after overlapping restarts

## Problem

In the [fault run on acacb40](multi-machine-faults.md#repeated-on-acacb40), some partitions had no quorum for more than 10 s, and
overlapping faults stopped all commits seven times for 1.8 to 4.6 s.

## Cause of the long outage

No join was stuck. **Joins were too slow for the intervals between faults, and always began at the same partition.**

The nodes logged nothing about joins. Counting the recorders' successful opens, truncations and tail queries by the directory's
partition and by 250 ms showed it: availability advanced through the partitions in index order, at 250 to 600 per second.

| Seconds after 15:52 | Event | Partitions that answered |
|---|---|---|
| 12.3 | a2 is paused, and all 1,024 partitions of zone a move to a1 | All |
| 18.1-22.2 | a1 restarts, while zone b is isolated | None from 18.6; all from 22.5, on zones b and c |
| 23.9-27.8 | b1 restarts and c2 is paused. a1 has joined only 256 partitions | 0-255 |
| 28.0-30.7 | a1 continues, 64 partitions per 250 ms. c2 is killed at 29.2, and R21 waits 1 s for it | Up to 831 |
| 30.7-34.4 | a1 is killed again, then b2, and zone b is isolated. The restarts of b1 and c2 have vacated their zones too | None from 32.0 |
| 36.0-37.5 | a1 joins again, **from partition 0** | Up to 959 |
| 37.9-43.5 | ZooKeeper elects a leader twice, so joins cannot be recorded | 960-1023 return at 43.5, after 19.5 s |

A node ran 32 joins at a time, and each needs a round trip behind the source's fsync and then its own fsync. Why a round took 125 ms on
those machines was not established; on loopback it takes 10 to 30 ms.

`RestartScenarioTest` replays the node and network faults with 125 ms per round. The old behavior gives 12.3 s without a quorum in two of
five seeds. With real processes and 50 ms per disk write, one restart while another zone was paused gave 10.3 s.

## Where the time of the shorter stalls goes

Six of the seven began within 3 s of a node's restart, and the seventh 1.4 s after two restarted nodes began to listen. A start
took 3.6 s until the node listened (median of 47, 3.0 to 6.9 s). In five, a starting node then waited at least 0.5 s for ZooKeeper.
The steps, measured with real processes as described below:

| Step | Before | After |
|---|---|---|
| JVM, configuration, TLS and the admin listener | 1.0-1.6 s | The same |
| Journal recovery (little data) | 0.2-0.6 s, hidden by the warm-up | The same, no longer hidden |
| Warm-up | 2 s from the end of the first step | Not waited for by a partition without a quorum |
| ZooKeeper session and the writes of R20 and R21 | 0.1-0.4 s; up to 1.5 s if its leader is silent | 0.1-0.8 s; up to 2.3 s, because the node now asks earlier in the election |
| R21's wait, if the third member is silent | 1 s | The same |
| Joins, until the last probe succeeds | 0.3-1.9 s; 6-7 s on slow disks | 0.5-2.4 s, in cold code; 1.4-2 s on slow disks |
| Retry backoffs | At most 250 ms each for metadata writes and reconnections, by the code; not measured separately | The same |

The client adds little: after R21's wait, all probes succeeded within 0.1 s of each other, and before the node reported itself ready.

## Changes

1. **Order.** A join is urgent if its partition has no quorum of responsive voters. Urgent joins start first. When two zones restart, each
   node thereby skips the partitions that the other has already restored.
2. **Limit.** 128 urgent joins run at a time. Others stay at 32, which protects [live latency](zone-return.md).
3. **Early start.** A node serves during its warm-up, and only joins that are not urgent wait for its end. A zone's first join is never
   urgent, so a new cluster still starts warm.
4. **Stalled joins** no longer count against the limit. They had blocked the joins with other sources for their 3 s timeout.
5. **A join keeps its completed reads** during R21's wait. If the third member refused connections, every join had failed and read the
   remaining source again, in a loop, for that second.
6. **ZooKeeper** is connected during journal recovery, and its client sleeps 100 ms instead of 1 s after trying all servers.

### Safety

No rule changes. R18 and R21 constrain what a join reads and the generation at which it is recorded, not when it starts or how many
run. The condition for merging is the same. A read that change 5 keeps is as old as one that waits for a silent source, and remains valid
for the same reason: it raised the source's generation, and the compare-and-set fails if that generation has passed. The warm-up shares no
state with the node, and the steps of R20 keep their order. Responsiveness only schedules joins.

## Each change by itself

In the simulator: the longest time that any of 1,024 partitions had no quorum, over five seeds. A restart takes 4.2 s, or 3.2 s with change 3.

| Changes | Replayed faults | Two zones restart |
|---|---|---|
| None | 6.8-12.3 s | 8.3 s |
| 1 | 9.1-9.4 s | 6.4-6.5 s |
| 1, 2 with **128** | 6.2-6.3 s | 4.9-5.0 s |
| 1, 2 with 256 | 5.9-6.0 s | 4.7 s |
| 1, 2 with 1,024 | 5.5-5.6 s | 4.3 s |
| 1, 3 | 8.4-8.7 s | 5.4-5.5 s |
| 4 | 6.6-7.5 s | 8.3 s |
| 5 | 6.8-7.6 s | 8.3 s |
| **1 to 5** | **4.1-5.2 s** | **3.9 s** |

The replay jumps by 5 s when a partition just misses an interval between faults, so it shows nothing about changes 4 and 5. In its own
scenario, change 4 completes the unaffected joins after 2.1 instead of 3.8 s. Change 5 saves load, not time. A limit above 128 gains
little, and a joiner holds its sources' state for every running join in memory.

With real processes: 3 x 1 nodes and three ZooKeeper servers with mutual TLS on 10 cores of a shared VM, under `bench run --logs 10000 --rate
8000`. A client queried the tails of 128 logs every 100 ms. Each value is one trial: the seconds from the start of the new processes until
the last query succeeded. "Slow disks" adds 50 ms per write with `bench/slow-disk.c`. The script is not in the repository.

| Fault | Before | After |
|---|---|---|
| Two zones restart, slow disks | 9.5, 9.9 | 3.8, 4.7 |
| One zone restarts and another is paused, slow disks | 10.3 | 4.6, 4.9 |
| Two zones restart | 4.4, 4.5, 4.6, 5.0 | 3.7; without the shorter sleep of change 6: 2.6, 2.7, 2.9 |
| One zone restarts and another is paused | 4.5, 4.8 | 3.3 |
| The same, and ZooKeeper's leader is paused | 4.7, 6.2 | 4.5, 5.5 |
| All nodes restart | 5.4, 5.4 | 4.9, 5.2 |
| All nodes and ZooKeeper servers restart | 6.7, 6.9 | 5.5, 6.6 |

The last three gains are within the noise. In the first row, change 1 gave 6.9 s, changes 1 and 2 (at 256) 4.5 s, and change 3 with them
3.4 s; all three include changes 4 and 5. In the second row, change 1 gained nothing (10.7 s), because every join was urgent.
Without the early connection to ZooKeeper, the third row was 2.8, 3.1 and 3.4 s. `run-healing rolling-restart --logs 2000 --rate 10000`
did not get worse: 3.7 to 4.0 s per node and a worst p99 of 18 ms before, 3.5 to 4.0 s and 17 ms after.

The shorter sleep, with 36 clients per cell and an ensemble in one process; median and 90th percentile until a read succeeds:

| Event | 1 s | 100 ms |
|---|---|---|
| The leader stops | 0.85, 1.87 s | 1.00, 1.66 s |
| All servers return | 1.04, 1.98 s | 0.62, 1.04 s |
| All servers return, and the client has never connected | 0.95, 1.25 s | 0.64, 1.15 s |

## Rejected

| Option | Reason |
|---|---|
| Skip R21's wait for a node that refuses connections or is marked `DOWN` | It would save 1 s. But a restarting node does both, and it may hold the only copy of what a rolled-back disk has lost |
| Keep the member ids across a restart | It removes the join, and with it R21's protection |
| A class archive for nodes | Two zones restarted in 2.4, 2.5 and 2.7 s instead of 2.8, 3.1 and 3.4 s. It needs a training run with TLS and ZooKeeper for each installation. Not built |
| Avoid the ZooKeeper client's random sleep of up to 1 s before each reconnection | It is not configurable |

## Wrong guesses

- That `voterCount=0` meant a join was deadlocked, or that joins kept invalidating each other. The history showed steady progress.
- That the order alone would fix it. With 32 joins at a time, it made three of the five replays worse.
- That loopback would show the outage. With fast disks, 1,024 joins take 0.3 s.

## What remains

Two zones that fail together still stop commits for 3 to 5 s, and for longer if ZooKeeper must elect a leader. On [separate
machines](multi-machine-faults.md#run-8-independent-run-on-f28451a), overlapping restarts then caused no timeout, and left a partition without a
quorum for at most 6.8 s. That run did not reach the worst state of the old one. [A zone's return](release-figures.md#a-zones-return) was measured
for side effects.

## A recovery that waited for a damaged record

The changes shifted seed 7576 of the fixed set onto an older bug. Only B had received a writer's six records, and one was damaged. An opener
that died had left an empty marker on C alone, so the positions were (0,0), (1,6) and (2,0). Recovery took the quorum with the lowest
positions, A and B, and every open of that log timed out reading the damaged record. Nothing was lost. The lowest position is the shortest
only within one epoch. Recovery now takes the shortest among the positions that are the greatest of some quorum, which R3 allows.
`TailScenarioTest` scripts it, and fails in 4 of 5 seeds without the fix.
