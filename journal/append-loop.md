# What saturates a node's loop

## Problem

Three nodes saturated near 430,000 records/s, and an overload outlasted its cause. The targets were 800,000 records/s at a p99 of 7.5 ms,
400,000 records/s on 400,000 logs, and 5 us per record. **All three are still missed.**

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
