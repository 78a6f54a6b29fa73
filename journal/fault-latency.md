# Latency through faults on one machine

## Problem

With 3 x 2 nodes at 200,000 records/s, the worst 10 s p99 of unmoved logs should stay within 10 ms through every fault.
The first round missed it for every fault, and met it beside 2 MiB records and beside a bulk writer. After the [second round](#results),
**a zone loss and a rolling restart still miss it, by up to 3.4 ms**.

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

## What remained after the first round

- The second of the mass takeover has a p99 of 43 to 135 ms, mostly in the stages `network` (a busy node loop) and `generator`.
- The takeover's allocations start a collection of 8 to 22 ms in each surviving node, and of up to 49 ms in a writer. With a zone down, the quorum hides none.
- Single tasks of 7 to 17 ms: the state that removes or restores 1,024 voters, `Placement.removeSilentVoters`, `Compactor.compactFiles`, `PartitionRanking.findBest`.
- Six nodes that start together commit 5,500 to 11,000 records each in their warm-up, and none on a saturated machine, because its 2 s include the scratch cluster's start.

## Second round

### Method

A temporary patch logged every frame above 6 ms with its stages, and every task or socket read above 2 ms. These were joined by time with the safepoint log,
and on a busy machine with async-profiler's samples. A long task without samples was blocked or descheduled. At 200,000 records/s, a window may have 20,000 slow records.

The figures are single runs on 32-vCPU VMs, with that patch. The zone was lost at 8 s, and only two nodes were restarted. "Wait" is the time for which the vCPUs waited for the host.

**The host explains more than any option.** Four of the first five runs spent 8 to 40 ms in the disk stage, from 16 s after the load's start and so before any fault. Six nodes
share that disk, and had written about 10 GB by then ([disk-footprint.md](disk-footprint.md)). They gave 1,237 ms for a killed zone, 45 ms for a paused one, and shed records
in a restart. The options were therefore compared on tmpfs.

### Causes and changes

| Cause | Stall | Change |
|---|---|---|
| Linux waits for an RCU grace period when it doubles a threaded process's descriptor table. Hedge and replay connections cross a power of two just after a loss | 20-45 ms without CPU time, in all connecting loops of a process. A script that opens sockets measured 31 ms at descriptor 256 and 46 ms at 512 | `SocketSupplier` creates outgoing sockets off the loop, and `bin/java-server` grows the table before the JVM starts. The library does not open spare descriptors, which could exhaust an application's limit |
| Commits wait for a new state (R17), and every client loop applied it in cold code | 10-20 ms | `DeltaApplier` applies it once per client. The checksum hashes the partitions instead of encoding them, nodes reuse a delta, and joins that no writer waits for are recorded once per second. 7-14 ms remain |
| The controller planned all zones, in tree sets, and sought substitutes in a dead zone | 6-24 ms | Bit sets, and only the zones with a failed node |
| A promoted page kept its delivered records | 130-200 MB promoted by one collection | The reference is cleared; 12 MB in two runs |
| One digest response captured the states of all partitions | 8-15 ms | It yields between partitions |
| The generator created 3,300 takeovers per thread at the loss | 10-26 ms | It creates them before the run. This changes only the benchmark |

These have no end-to-end figures of their own. The descriptor stalls were first taken for the scheduler's: the writers of one benchmark share an autogroup.

### Options during a takeover

"Yield": once the control reads of an iteration exceed 200 us, each further control connection stops reading, and one resumes per iteration.

| Option | Worst 10 s p99, ms | All writable, ms | Wait, s | Verdict |
|---|---|---|---|---|
| No yield | 62 | 741 | 12 | The run also had descriptor stalls |
| Yield | 13.1; 11.5; on the disk 32 | 561; 406; 676 | 2; 3; 65 | **Kept**, on this thin evidence |
| No yield, 128 instead of 1,024 opens per loop | 11.6 | 481 | 1 | As good, but it would limit opens and truncations at long round trips |
| Yield and 128 opens, killed zone, 2 or 12 compiler threads | 12.2 or 11.3 | 836 or 713 | 2; 1 | **2 kept**: the return peaks at 24 instead of 29 cores. The latency is the same |
| 8 instead of 23 collector threads | 27 | 688 | 63 | Rejected: the pauses stay at 21 ms |
| A session, and so an autogroup, per writer | 10.8; with 128 opens and 8 collector threads 9.9 | 537; 573 | 37; 10 | Not established |
| Shenandoah in the writers | 848 | 2,343 | 3 | Rejected; the cause was not examined |
| A writers' eden of 1,500 instead of 512 MiB | 9.4; on the disk with 128 opens 11.8 | 393; 590 | 2; 1 | **1,280 MiB kept.** It changes the benchmark's JVM, and makes a pause of 14-36 ms in the takeover less likely, not shorter |

### A restart

Writers left a stopped node after 1.3 s, doubled the load of its zone's other node, and moved back later. They now treat a restarting voter like a returning zone. Their
commits have no spare voter meanwhile. The comparison used a longer timer in place of that rule.

| Writers | Worst 10 s p99, ms | Delivery p99, ms | Wait, s |
|---|---|---|---|
| Move | 8.6 | 332 | 13 |
| **Stay** | 6.9 | 9.0 | 1 |

### Results

The full scenarios of `bench/run-scenario` at fbcf68eb, without the patch, on one 32-vCPU VM with waits of 1 to 11 s. Every run is listed. None shed a record or lost a tail.

| Scenario | Worst 10 s p99 on the disk, ms | On tmpfs, ms | Worst second, ms | All writable, ms |
|---|---|---|---|---|
| `zone-kill` | 11.8; 11.9 | 10.9 | 28; 24; 24 | 565; 1,204; 516 |
| `zone-pause` | 13.4; 9.9 | 10.9 | 37; 16; 21 | 549; 522; 770 |
| `rolling-restart` | 10.7 | 7.0 | 19; 17 | |

Before the zone's loss, the same runs had 4.6 to 7.7 ms. What remains:

- The two seconds of takeover and replay. In the shorter runs each surviving node collected for 7 to 16 ms in them.
- Each state that changes a loaded partition stops its commits until the nodes have confirmed it and the writer has applied it.
- A killed zone's return has three to four seconds at 11 to 24 ms. The disk stage grows in them, and the starting JVMs share the cores.
- The restart's worst window is the first, when the code for a state change is cold in every process.
