Superseded in part by [fault-latency](fault-latency.md): uncommon traps are now disabled.

# Latency in a load's first seconds

## Problem

At a rate that was later carried with a p99 of 3 to 10 ms, the first ten seconds had a p99 of 100 to 900 ms. The standard
benchmark warms up for five seconds, so this set its worst window.

A shared 32-core machine was too noisy to find the cause. The figures are from eight separate 8-vCPU VMs, each running three
nodes and the generator at 80,000 records/s on 40,000 logs, with the options in a different order on each. One VM lost up to
half its CPU time to other tenants and is left out.

## How the cause was found

1. **Wrong guess: the compiler.** It used 30 to 40% of a node's CPU time in those seconds. But with only the first-tier
   compiler, which is done at once, the spikes came at the same seconds, and 2 to 3 cores were idle.
2. **Wrong guess: the collector's pauses.** Ten combinations of young generation size, tenuring and compiler options moved
   the worst window between 18 and 4,095 ms without any order.
3. A temporary watchdog thread printed the stack and the CPU time of every loop iteration longer than 12 ms. The long ones
   were in the writer, at allocation sites, and used a tenth to a third of their duration as CPU time: 131 ms with 13 ms of
   CPU in `Arrays.copyOfRange`. The writer's ZGC heap was growing, and a VM's first touch of a page can wait for the host. Nodes
   showed the same in `PageBuffer.addPage`, while their cache filled.

A stall of 50 ms becomes a p99 of 500 ms because of the hottest logs: they fill their 64-append window, and drain slowly.

## Options

Median and range over seven VMs, one run each. Compiler time is the sum over three nodes.

| Configuration | Worst 10 s p99, ms | Compiler, CPU seconds |
|---|---|---|
| Before the code changes, with all options below | 55 (12-284) | 10 |
| Code changes: pooled payloads, cache pages allocated off the loop, paced checkpoints | 11 (2-19) | 16 |
| **Code changes, limited inlining, tenuring threshold 0** | **6 (2-12)** | 9 |
| The same, compiler threads at nice 10 | 9 (2-44) | 9 |
| The last row without the tenuring threshold | 8 (2-20) | 9 |
| The last row but one without the inlining limits | 16 (2-26) | 16 |

The three code changes were measured only together. Of the options, the inlining limits (`MaxInlineLevel=7`,
`InlineSmallCode=1000`) have a clear effect, and the loops' CPU time in the steady state did not change with them.

| Rejected | Result |
|---|---|
| Lower priority for compiler threads | No gain above. On saturated cores it could also keep a process in slow code |
| First-tier compiler only | Node loops at 88% instead of 55% of a core |
| Tighter limits (`MaxInlineLevel=5`, `InlineSmallCode=500`, `FreqInlineSize=150`) | Compiler time 6 s, with no consistent change in latency |
| No uncommon traps | Loops 8% slower. On 32 cores at 200,000 records/s, two of three runs fell behind while the disk was fast |
| Flushes 2 ms apart instead of 1 ms | Loops 7% cheaper, p50 0.7 ms higher, the same p99 |
| Untruncated logs in the warm-up, so that it compacts | The first real compaction still cost one second with a p99 of 30 ms. The warm-up may be too short to reach one |

## What remains

At 200,000 records/s a node's first compaction, about 24 s into a load, gives one second a p99 of 30 to 38 ms. The log of
deoptimizations shows the index's append path being recompiled at that moment, which fits but does not prove the cause.
That load [no longer compacts](disk-footprint.md); one with long-lived records still does.

On an idle 32-vCPU VM the gain is not established. Old and new code ran alternately for 20 s; values are each run's worst 10 s
p99 in ms, and "disk" marks a run in which the disk slowed down ([overload.md](overload.md)).

| Records/s | 93dcd21 | New code |
|---|---|---|
| 200,000 | 7.2, 23, 2,621 | 55fa2cd: 9.1, 11.5, 309 |
| 150,000, on a contended host | 7.0, 9.7, 30.5 | aa2ec9f: 13.4, 14.3, 1,835 (disk) |

In the second row the client's CPU per record fell from 17.3-17.9 to 15.9-16.8 us, and the nodes' rose from 21.2-22.2 to
21.9-23.1 us. Single seconds with a p99 of 15 to 40 ms remain in both versions, at varying times, and are unexplained.
