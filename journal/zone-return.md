# Live latency while a zone returns

## Problem

A zone that returns must leave the worst 10 s p99 at or under 15 ms. It was 29 to 336 ms, and the cause was unknown.

All figures are single runs of `bench/run-healing short-zone-return --rate 40000` (a 20 s outage), on a 32-vCPU VM that other
work shared. Only differences of a factor of two mean anything. The method was async-profiler on all ten JVMs, read as CPU use
per thread and second, with `/proc/stat`, the safepoint and deoptimization logs, and a patched event loop that printed every
iteration of more than 1.5 ms of CPU time.

## Causes, by size

**1. The benchmark's cores were saturated.** The cluster needs 5 to 7 cores at this rate. The return adds up to 11: three JVMs
pre-touch their heaps with ten threads each, then compile with one to two cores each, and the six other nodes recompile too.
On 12 cores the surviving loops fell from 35% of a core to 20%. In two runs the worst second came before the starting nodes
had opened a connection. Zones on separate machines do not share these cores, so `--zone-b-cores` now models that.

**2. The writer moved its logs to other partitions.** `WriteService.moveLogs` was in the profile. Its lag monitor had marked the dead node
slow, which lasts 10 s after the node is back, so any other partition looked healthier. A simulator scenario showed that a
zone that returns node by node did this in every seed. The first fix, a grace period of 10 s, failed that scenario, which is
how the lag monitor's part was found. The writer now waits 20 s after a survey in which no partition was better.

**3. Long tasks.** The target was about 1 ms.

| Task | Longest run of samples | Change |
|---|---|---|
| A join's merge | 16-36 ms | No set of all ids; 128 logs per task; no merging in a response's callback (64 responses in one read had merged 8,192 logs) |
| The scan for quiet replicas, and queueing for backfill | 6-12 ms | 256 replicas per task; backfill keeps a count per partition instead of a queue of replicas |
| Synchronize pages | 8-10 ms | 128 replicas instead of 512 |
| The controller's planning, every 100 ms of an outage | 14 ms | Skipped while its input is unchanged |
| A new cluster state, on all nodes at once | 6-7 ms | Generations are compared instead of memberships. That comparison had itself been added as an optimization, and was a quarter of the time |
| The first collection of metrics | 25 ms | Done before the node serves |

Slicing by `execute` had never yielded: the loop read its clock only after 16 tasks.

## Results

| Build | Cores | Worst 10 s p99 | Votes after |
|---|---|---|---|
| Before, profiled | 12, shared | 324 ms | 1.71 s |
| Writer stays | 12, shared | 88 ms | 1.40 s |
| And sliced tasks, with the host overloaded (p99 10-49 ms before the fault) | 12, shared | 432 ms | 2.56 s |
| Writer stays, sliced tasks; profiled | 8, and 4 for zone b | 116 ms | 2.41 s |
| Before | 16, and 8 for zone b | 25 ms | 0.61 s |
| Writer stays, sliced tasks, limited inlining | 16, and 8 for zone b | 12 ms | 0.92 s |

So most of the 336 ms was the measurement's lack of cores, and the changes halve the rest. The slicing has no latency figure of
its own. With it, the surviving nodes had 2 to 12 iterations of more than 3 ms each in the 12 s of the return, the longest 19 ms.
**The 1 ms target is missed**: a cluster state, a bulk read slice and a checkpoint's snapshots still take several milliseconds,
because such rare code runs interpreted.

The benchmark also changed: it waits for repair by polling metrics, because the JVM of `cluster health` took most of a core at
the worst moment.

With the final build and a 60 s outage, the figure is 12.4 ms. The default workload truncates, so that run copies only 151 MiB.
Without truncation, at 30,000 records/s, an earlier build copied 1,993 MiB in 44 s with a worst p99 of 17 ms. The sources read
about 200 MB/s from disk for those 45 MB/s, because the records of a log are scattered, and the median latency doubled meanwhile.

`stalled-node` and `slow-disk` depend on spare cores too. On 12 cores an earlier build reached 71 ms (the host's disk was slow
before the fault) and 77 ms, with replacements in 1.8 to 1.9 s; profiled on 24 cores, `slow-disk` reached 52 ms. Those runs led to
the fixes of the merge, the cluster state and the metrics. `replace-nodes` on 12 cores went from 336 ms to 47 and 67 ms.

## Rejected

| Option | Result |
|---|---|
| `-XX:CompilerThreadPriority=19` | 371 ms on 12 shared cores. It does not cover the pre-touch, which caused the worst second |
| `-XX:CICompilerCount=2` | `slow-disk` on 12 cores: 26 ms, then 91 ms profiled, against 77 ms. Not distinguishable from the host's noise |

## Next

Each fault makes the surviving nodes deoptimize their append path, mostly on type checks of Netty buffers and of the durability
queue's callbacks, and recompile for several seconds at 0.3 to 1 core each. A warm-up that includes a join and a backfill might
avoid that. A zone's return has not been measured on separate machines.
