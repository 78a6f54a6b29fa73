# Latency through faults on one machine

## Problem

With 3 x 2 nodes at 200,000 records/s, the worst 10 s p99 of unmoved logs should stay within 10 ms through every fault.
**That target is missed for every fault**; it is met beside 2 MiB records and beside a bulk writer.

All latencies are from an idle 32-vCPU EPYC VM. The scenarios of `bench/run-scenario` were shortened: 6 s of warm-up, 10 to 28 s
of load, the zone lost at 6 s for 10 to 12 s, a deploy within 15 s, and two restarted nodes. Each cell is one run.

| Scenario | Before (915c90a), ms | After (df4360f), ms |
|---|---|---|
| `mixed-sizes` | 6.5 | not run |
| `bulk-writer` | 6.1 | not run |
| `rolling-restart` | 16 | 733; the disk slowed from 0.2 to 1-7.6 ms per write at 16 s. Until then the worst second had 20, against 37 |
| `slow-disk` | 20 | 1,262, overloaded before the fault and with tails overtaken by truncation; the vCPUs waited 429 s for the host |
| `zone-kill` | 63 | not run; see the options below |
| `zone-pause` | 401, on a contended host | no result within 65 s; the vCPUs waited 750 s for the host |
| `rolling-deploy` | 995 | 26; the p99 of replays rose from 3.2 to 13.4 s, which is unexplained |

Other changes lie between those commits too. Release 0.1.0 was compared only on 18 cores of a busy machine, in single runs of 14 s:
a killed zone gave 94 ms for the release and **201 ms** for df4360f, and a slow disk with one hiccup 54 and 34 ms.

## Causes

The evidence is the safepoint logs of those runs, and async-profiler with the GC and deoptimization logs on a busy machine.

1. **The writers' heaps grew inside a pause.** Collections of 287 to 1,151 ms coincided with the slowest seconds of the deploy,
   and with two seconds of the zone pause. A writer promotes over 100 MB per collection while records queue, and 768 MiB left
   256 MiB for that. G1 pre-touches new regions before it resumes the application. The generator now starts with 2 GiB; its longest pause in the eight
   runs below was 58 ms. This changes the benchmark's JVM, not the library. A node whose live data exceeds 256 MiB has the same exposure.
2. **A fault deoptimized every process at once.** In the second of the loss each surviving JVM hit 50 to 70 uncommon traps, in
   `Member.isVoter`, `NodeChannel.isResponsive`, `AppendStream.handleAck`, `FrameReader.readFrames` and Netty's write path. The
   append path was interpreted just when 13,000 takeovers began. Once latency exceeds 21 ms, a log at 3,000 records/s fills its 64 slots.
3. **Each cluster state stalled all nodes together.** States took 14 to 15% of a surviving loop's CPU time in the 2 s after the loss.
   About a quarter to half of that was one task that checked every subscription. It now runs in slices, and barriers record their results
   once per second instead of every 100 ms.

## Options

A zone is killed 3 s into 10 s of load, after 8 s of warm-up, and stays down. Two runs per row, all with the larger heap.

| Uncommon traps | Cause 3 and a control read budget | Worst 10 s p99, ms | p99 of the 2nd second, ms | All writable, ms | Node CPU per record, us |
|---|---|---|---|---|---|
| on | no | 67, 73 | 49, 28 | 786, 844 | 38, 42 |
| on | yes | 680, 74 | 1,008, 41 | 2,212, 1,204 | 46, 41 |
| **off** | no | 24, 58 | 24, 32 | 578, 713 | 41, 40 |
| **off** | yes | 34, 25 | 13, 15 | 913, 909 | 35, 35 |

**No uncommon traps: chosen.** This reverses [warm-up-latency.md](warm-up-latency.md), which judged it without a fault. The nodes' loops are about
10% busier, and the CPU time of the whole process is no higher in runs this short. The cost in peak rate was not measured.

**A control read budget: rejected.** It cut the frames per read of control connections from 32 to as few as 3 while their handlers took over 0.5 ms of an
iteration. The first second did not improve, and takeovers were slower in every run. It was measured only together with cause 3, so
crediting the gain after the takeover to cause 3 is an inference from the profile.

## What remains

- The second of the mass takeover has a p99 of 43 to 135 ms, mostly in the stages `network` (a busy node loop) and `generator`.
- The takeover's allocations start a collection of 8 to 22 ms in each surviving node, and of up to 49 ms in a writer. With a zone down, the quorum hides none.
- Single tasks of 7 to 17 ms: the state that removes or restores 1,024 voters, `Placement.removeSilentVoters`, `Compactor.compactFiles`, `PartitionRanking.findBest`.
- Six nodes that start together commit 5,500 to 11,000 records each in their warm-up, and none on a saturated machine, because its 2 s include the scratch cluster's start.
