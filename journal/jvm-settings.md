Superseded in part by [garbage-collection](garbage-collection.md) and [planned-handover](planned-handover.md): nodes use G1, and the client has a warm-up.

# JVM settings and warm-up

All figures are from a 32-vCPU AMD EPYC VM shared with other work (load average 35 to 85), one run each. They separate
factors of two, not percentages, and no run here met the latency target. Repeat them on a quiet machine before tuning.

## Problem

With plain `-XX:+UseZGC`, three nodes fell behind at 100,000 records/s, and their resident memory passed 2 GiB within
seconds. A C program showed why memory matters so much here:

| | 4 KiB pages | Huge pages |
|---|---|---|
| First touch, per 4 KiB | 1,730 ns | 145 ns |
| Dependent load within 16 MiB | 156 ns | 156 ns |
| Dependent load within 1 GiB | 389 ns | 198 ns |

ZGC's heap is shared memory, which gets huge pages only if `/sys/kernel/mm/transparent_hugepage/shmem_enabled` allows it.
Here it is `never`. With a default maximum of 30 GiB, ZGC hardly collects, so every allocation touches a new page.

## Collectors

`bench run --logs 40000 --rate 100000`, three nodes, the same options in nodes and generator. All but the first row have
compact object headers and request huge pages.

| Options | p50 | p99 | Node loop, cores | Longest node safepoint | Node RSS |
|---|---|---|---|---|---|
| ZGC, nothing else | 51 ms | 1,516 ms | 0.89 | 1.4 ms | 1,972 MiB |
| **ZGC, 512 MiB pre-touched, young collection every second, Netty checks off** | 7.0 | 27 | 0.82 | 1.1 | 931 |
| Generational Shenandoah, the same | 6.3 | 60 | 0.73 | 10.2 | 1,918 |
| Generational Shenandoah, 1 GiB pre-touched and as soft limit | 3.0 | 34 | 0.78 | 10.0 | 2,977 |
| Shenandoah without generations, the same | 142 | 6,488 | 0.70 | 12.6 | 2,120 |
| G1, 5 ms goal, heap not pre-touched | 4.1 | 213 | 0.70 | 166 | 606 |

Nodes later changed to G1 ([single-machine-speed.md](single-machine-speed.md)). At this point
ZGC stayed: its loop is 10 to 20% slower than with the collectors that get huge pages and compressed pointers, but it alone
kept every node pause under 2 ms. G1 had 56 pauses above that, and was not run to completion with a pre-touched heap.
Shenandoah without generations collected continuously on two cores; with them, it exceeded the soft limit threefold. The
options of the second row were not measured one by one.

Collecting every second cost 0.23 cores per node, so the shipped interval is 3 s; with 4,000 logs that costs 0.01 to 0.06
cores. A soft heap limit would bound memory too, but a node whose live data outgrew it would collect without pause.

## Warm-up

A restarted node joins its quorums with interpreted code. That is hidden while the other two zones answer, and sets the
latency as soon as one of them does not. So a starting node first runs three nodes and a client against in-memory disks
(`server.warmup`), for 2 s, while it opens its store.

At 40,000 records/s on 2,000 logs, one node was restarted, and another paused for 4 s as soon as it was ready:

| Warm-up | Start to ready | Worst second's p99 | p99 of the 14 s | Loop in the first 2 s, cores |
|---|---|---|---|---|
| None | 4.6 s | 164 ms | 82 ms | 0.74 |
| 2 s, 31,000 records | 4.0 s | 69 ms | 21 ms | 0.71 |

Other seconds had a p99 of 5 to 51 ms. The warm-up helps but does not remove the effect: the loop's CPU time still falls
for 4 s after the join, and the compiler threads use 0.1 to 0.3 cores long after. It covers neither TLS nor the file
system, and on saturated cores it may commit nothing in its 2 s.

Not built: the JDK's ahead-of-time cache, which needs a training run per installation and holds profiles but no compiled
code; and a warm-up for the client library, which cannot spend an application's startup time unasked.
