# Where a lost zone's failover spends its time

Topic: ownership. Date: 2027-01-10. Result: A heartbeat in flight delayed the last eviction by up to 0.6 s, and the opens take most of the rest. New standbys now wait for the takeovers, and a rebalancing reads at a limited rate. The target of 2 s at full size is not shown.

## Problem

At [full size](full-size-0.4.md), a lost zone's last log served after 2.9 and 4.1 s, and the runs had 18 and 26 failed operations without a recorded cause.

## Steps

| Step | Time | Source |
|---|---|---|
| The last eviction | 1.1-1.5 s at a round trip of 16 ms; 1.6-1.85 s at 50 ms | Simulator: 18 members, six nodes, a paused zone, eight seeds |
| A new coordinator copies, repairs and encodes the table | 70-95 ms | A cold JVM, 40,000 logs, 102 members |
| Its first full plan; the next four; a compiled one | 135-160 ms; 20-55 ms; 2 ms | The same |
| The table reaches all members | One round trip | Simulator |
| Open and replay | Five to six round trips | Simulator, which has no CPU cost |
| The same opens under load | 0.7 s for the median writer, and 1.7 s for the last | Plain writers at full size |

The last row has the largest share, and follows the [nodes' loops](late-opens-at-full-load.md) and the latency of the writer's voters. Some members had medians of 130 to 390 ms there, so six round trips alone took them 0.8 to 2.3 s.

## A heartbeat in flight

Among 34 members, one nearly always has a heartbeat that is on the nodes but not known to be committed. No tail delivers it. The first query of that log found it after two silent intervals and a repair of the tail, and the silence then started again.

| Rule | The last eviction at 50 ms, mean in s: coordinator survives; is lost | Evictions by about 215 pauses of 850 ms; of 950 ms |
|---|---|---|
| The first query after two silent intervals | 1.79; 1.73 | 1; 22 |
| After one (e952697f) | 1.53; 1.68 | 6; 40 |
| **After one, and a record that it finds before the next tick counts from that tick, like a tail's** | 1.32; 1.84 | 0; 15 |

Each mean has four seeds, which differ by up to 0.5 s. The pauses are from both round trips, and none of 600 or 750 ms caused an eviction. The second rule tolerated shorter pauses, so the third replaced it. **It gains nothing when the coordinator is lost**, and was worse in these seeds.
A winner of the election now skips its query if its table already ends where its open has settled the log, which saves two round trips. That was not timed.

Dating the found record by its timestamp was not built. It would halve the commit latency that a slow member survives.

## Standbys after the takeovers

The plan that promoted the standbys also assigned two thirds of all standbys anew. At 16 MiB/s per member, their reads equal the cluster's whole load, during the opens. Members that were not evicted yet got some of them.
For 1.5 s after a promotion, a plan now only promotes, unless a log has no owner. The price is 1.5 s more without a standby, and without further moves.

## A returning zone

A rebalancing was limited only by four moves at a time per member. At about 60 ms and 1 MB per move, 34 members would read over 2 GB/s. A successor now delays its report by the time that a new standby would hold its permit, unless the owner is leaving.
In the simulator, twelve logs of 2 MB move in at least 1.4 s instead of 0.17 s. A member's 390 logs should take about 25 s.

## Failed operations

The benchmark now names each. In a local run with a paused zone, all seven were snapshots of the paused members: their calls timed out when they resumed, or met the successor's snapshot. The full-size runs had 34 such members, so theirs were probably the same.
An owner now verifies its ownership before it reports a failed save or truncation. In an outage, that delays the report by one operation timeout.

## On one machine

These are the three pairs of [member-cpu](member-cpu.md), with nine members on a nearly saturated VM. That candidate had the late handlers described there.

| | Before | After |
|---|---|---|
| The last log serves, s | 1.54, 1.49, 1.51 | 1.39, 1.56, 1.67 |
| The others' p99 in that second, ms | 289, 127, 129 | 84, 176, 67 |
| Their worst 10 s p99 after the zone's return, ms | 73, 194, 196 | 51, **467, 901** |
| Failed operations | 2, 1, 0 | 0, 0, 0 |

The worse runs had their backlog in the five seconds after the return, before any rebalancing. Both were already at 58 and 77 ms before the fault, and one run without the changes at 86 ms. I did not find the cause.
With so few members and logs, the runs show no gain in the failover's time.
