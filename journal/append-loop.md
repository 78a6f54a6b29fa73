Superseded in part by [node-deletions](node-deletions.md): the prefetching is deleted.

# What saturates a node's loop

## Problem

Three nodes saturated near 430,000 records/s, and an overload outlasted its cause. The targets were 800,000 records/s at a p99 of 7.5 ms,
400,000 records/s on 400,000 logs, and 5 us per record. **The first and the last are still missed.** [Later changes](#later-changes) has the latest figures.

"Shared" figures are single runs on 18 cores of a machine that also ran builds, so their latencies are only indications. "VM" figures are
pairs of runs on one 8-vCPU VM that holds the nodes and the writer. Scenarios are those of `bench/run-scenario`.

## Profile and roofline

One loop in `peak --rate 650000` (shared, after changes 1 to 3, 94% busy, 609,000 records/s acknowledged):

| Part | Share | Grows with |
|---|---|---|
| Socket reads and decoding | 13% | Bytes |
| Record checksums; copy and batch checksum | 6%; 5.5% | Bytes |
| Slots, rows, digests, watermark and journal entries | 16% | Entries |
| Folds; checkpoints and reclaimer | 5.5%; 6% | Entries |
| Truncation: metadata entries, trims and commits | 11% | Logs |
| Responses and write completions | 10.5% | Commits and truncations |
| Digest exchange, repair and expanded entries | 13% | Lag of a voter |

The rest is in parts of about 1% or less. Bytes and entries cost 0.8 us per record, so one loop ends at 1.25 million records/s with nothing
else to do, and near 800,000 with this workload's other work and no repair. A low p99 at that rate needs several loops per node. Moving
folds and checkpoints to another thread could gain a tenth at most. The second checksum pass is 1.9%. The allocator's lock was not among the 50 largest costs.

## Changes

### 1. A lagging voter must not become slower

In the first profile at 450,000 records/s, expanded entries took 8% of the loop, their replica lookups 2% and recounts of missing records 4%.

| Cause | Change |
|---|---|
| Commits, probes and retransmissions overtook deferred frames, so the voter skipped records that were on their way | A commit queues behind the frames. The other two wait until there are none |
| A trim's commit position, on another connection, did the same | A trim skips only if its trim index is not committed at the replica |
| A full send queue dropped single frames, uncommitted ones too | All settled frames are dropped at once, and no others |
| Every gap caused a new binding and a retransmitter | Only an unbound slot is bound again, and a log with nothing in flight ignores a gap |

Safety: each change delays, omits or ignores a message or a commit position, which R5 and R6 allow at any time. A trim still takes full
effect, because it ignores the commit position only if the replica's own covers the trim index (R14). `SendPolicyScenarioTest` and `FrameServiceTest` cover the first two rows.

By itself (shared, `peak --rate 450000`): 62,675 refused appends and 9.1 us per record before, none and 8.0 us after. The p99 was seconds in both.

### 2. Overlapping cache misses

A dependent miss takes 170 ns on this machine, and an independent one 9 ns. `LogPrefetcher` loads groups of logs for folds, checkpoints,
scans and trims. I expected 15%, and got about 3%. CPU of the three loops, in % of a core, before and after, per VM:

| Load | Results |
|---|---|
| `peak --rate 120000` | 206 to 191, 154 to 146, 209 to 212, 192 to 188 |
| `many-logs --logs 100000 --rate 80000` | 180 to 170, 144 to 142, 174 to 165; a fourth pair was not evaluated |

The profile showed no gain: the samples moved into the prefetching loops. Those first had a branch on a loaded field, which the second row's version lacks.

### 3. Cheaper skips

A skip adds its length to the count of missing records instead of recounting the root, and a frame with three expanded entries prefetches
the replicas of the rest. Not measured alone; the recount was 3% of an overloaded loop.

### 4. Busy digest buckets

With 400,000 logs, handling differing buckets took 10% of a loop, mostly to copy their states. A bucket whose digest keeps changing now has
to differ four times instead of twice, unless the voter is new or was silent. That delays such a repair by two rounds. The share was 7% afterwards, in
a run that collapsed, so the gain is not established.

## Results

| Run | Before | After |
|---|---|---|
| Six VM pairs: 15,000 logs at 130,000 records/s (first two) or 100,000; two zones pause for 1 s, and later the third. Seconds out of 14 with a p99 above 100 ms | 2, 10, 10, 2, 10, 7 | 2, 8, 4, 2, 8, 6 |
| The same, us per record | 23, 28, 36, 33, 37, 31 | 20, 22, 32, 25, 33, 28 |
| Shared, `peak --rate 350000`, two zones pause for 1 s: seconds with a p99 above 100 ms | 3 | 3; **7** in a run with twice the disk latency. All three runs refused appends |
| Shared, `peak --rate 520000` | Not run | 520,000/s at 6.9 us; p50 3.8 ms, p99 885 ms, 25,894 appends refused |
| Shared, `peak --rate 650000` | Not run | 609,000/s at 6.2 us; p50 18 ms, p99 9 s, appends refused |
| Shared, `many-logs --rate 250000` | Not run | Loops 92% busy, p99 13-79 ms until a long pause of the writer. A second run collapsed to 99,000/s, with 5 s of collections in the writer |
| Shared, `cpu` | Not run | 8.5 us, p99 3.9 ms |

At saturation the p99 belongs to the hottest logs: 64 appends in flight carry 3,000 records/s only below a round trip of 21 ms. The VMs
collapsed at 220,000 records/s on 40,000 logs after a warm-up of 12 s, with and without change 1.

## Later changes

[commit-interval.md](commit-interval.md), [receive-threads.md](receive-threads.md) and [congestion-control.md](congestion-control.md) have the larger ones.

| Change | By itself |
|---|---|
| Slots, rows and digest buckets each have a loop that only loads them, and entries are decoded once (f34d65a0). A frame that spans two reads no longer starts a 1 ms timer (0e771a6e) | Measured together, `cpu` on shared cores and tmpfs: loops 196 to 178% of a core, 11.5 to 10.8 us per record. The first run had a stall |
| A repeated binding skips its replica lookup; a lagging voter loads its logs together; a truncation does not load the evictor; rows find their logs in an array | Not measured. Those parts were 4.8, about 3, 1.5 and 1.7% of an overloaded loop |

Single runs of 10 s with 40,000 logs, opened in random order. The two idle 32-vCPU VMs differed: the first took 6 to 23% more CPU in `cpu`.

| Machine | Scenario and rate | p50; p99, ms | us per record |
|---|---|---|---|
| Second VM | `cpu` | 2.2; 4.0 | 8.1 |
| Second VM, without deferred reads | `peak`, 400,000 | 2.4; 3.9 | 10.4 |
| | 450,000 | 2.6; 4.8 | 10.0 |
| | **550,000** | 2.4; **4.3** | 8.4 |
| | 700,000, on tmpfs | Overloaded at 649,000/s | 10.1 |
| | `peak-tls`, 400,000 | 2.5; 4.4 | 12.2 |
| Shared | `peak`, 600,000 | 3.8; 10.8 | 8.2 |
| | 700,000 | 4.5; 25 | 7.3 |
| | 800,000 | Overloaded at 782,000/s, with the loops 71% busy | 6.4 |
| | `peak-tls`, 500,000 | 5.7; 91 | 10.5 |
| Shared, on a slow host | `peak`, 500,000, twice | p99 of 5 and 9 s | 11.5, 11.3 |
| First VM | 650,000 | 6.1; 177 | 8.1 |
| First VM, with the adaptive allocator | 650,000; 800,000 | Overloaded at 642,000/s; 650,000/s | 8.6; 8.9 |
| | `peak-tls`, 650,000 | Overloaded at 633,000/s | 10.4 |

### Other workloads

Short runs on ten shared cores; p50; p99 in ms.

| Scenario | Now | 5cb4566 |
|---|---|---|
| `single-append`, 3 s of warm-up | **1.03**; 2.6 | 0.73; 2.7 |
| The same with 8 s, two pairs | 0.62; 1.3 and 0.74; **4.9** | 0.72; 1.2 and 0.75; 1.3 |
| `hot-log` | 38,000/s | 28,000/s |
| `large-records`; nodes' CPU per record | 6.1; 13; 7.7 ms | 12; 295; 7.3 ms |
| `tailing --rate 50000 --logs 10000`, delivery; nodes' CPU per record | 2.7; **7.2**; **57 us** | 3.6; 6.0; 41 us |

In both runs of the second row, the nodes wrote about 100 MB more than 5cb4566. That fits the preallocation of one file each, which was not verified.

### What remains

| Part of a loop at 670,000 records/s | Share |
|---|---|
| Frames without folds | 25% |
| Folds | 11% |
| Control requests, almost all for 20,000 truncations/s | 26% |
| Checkpoints, digest exchange and other slices | 15% |
| Write completions, responses and wakeups | 14% |

- **Overload still sustains itself.** In four overloaded runs the nodes wrote 2.5 bytes per byte instead of 3.1, so the writer was dropping one
  voter's frames. Each drop gives that voter a gap in most logs, and expanded entries then took more of its loop than live ones. A skip in the live path is untried.
- A frame still allocates about 64 bytes of arrays per entry, a quarter of the loop's allocation. No object is allocated per record.
- Capturing lambdas are allocated through a native call, 2 to 3% of the loop, apparently because uncommon traps are disabled.
