# The steady p99 and p99.9 beside BookKeeper

Topic: measurements. Date: 2027-01-10. Result: A record costs 30% of BookKeeper's CPU time, and the p99 through a zone loss or a slow disk is under a tenth of its. On a quiet host the steady p99 is 0.65 of its, and the p99.9 0.85, so the target of half is missed.

## Problem

The targets were a third of BookKeeper's CPU time per record, half of its steady p99 and p99.9, and half of its p99 through each fault.
[The earlier comparison](cost-per-record.md#beside-bookkeeper) had single runs with unequal loads, and no latency of this code.

## Method

Both systems ran `loopback-steady` alternately on an otherwise idle 32-core VM: three servers, eight writers, 100,000 records/s on 3,334 skewed logs, a quarter of them tailed, and two takeovers a second.
Both kept their data on tmpfs, because the VM's one disk cannot take BookKeeper's 600 MB/s. BookKeeper had [its tuned configuration](bookkeeper-comparison.md), and does not truncate.
CPU time is in us per record, for the servers and the client library, compilers included. Latencies are in ms. `bench/sweep` (d8d85c4d, not kept) switched parameters within one run.

The host is shared. "Withheld" is the time, in seconds, that the VM's cores waited for the host during the whole run of about a minute.

## Steady

| Series | System | p50 | p99 | p99.9 | CPU time | Withheld |
|---|---|---|---|---|---|---|
| 1: 12 s after 24 s of warm-up | Puffin WAL | 1.27, 1.26, 1.24 | 3.01, 2.48, 2.46 | 5.70, 5.98, 5.92 | 56, 59, 58 | 14, 1, 3 |
| | BookKeeper | 2.56, 1.53, 1.53 | 14.1, 3.74, 3.95 | 20.0, 6.97, 7.01 | 197, 187, 185 | 93, 5, 8 |
| 2: 8 s after 28 to 44 s | Puffin WAL | 1.59, 1.29, 1.29 | 9.79, 2.30, 2.51 | 13.6, 4.29, 4.22 | 63, 55, 55 | 72, 23, 32 |
| | BookKeeper | 3.25, 2.30, 1.83 | 24.6, 7.78, 5.98 | 39.7, 11.4, 9.98 | 197, 181, 180 | 232, 142, 109 |

Series 1 has the sliced scans below, and series 2 all changes. BookKeeper always had 28 s of warm-up in series 2.

**The CPU target is met:** the medians' ratio is 0.31 and 0.30. Series 2 also has less than half of BookKeeper's p99 and p99.9 in each pair, but that does not count: its host was busy, and BookKeeper, which needs three times the cores, lost more to it.
The two quiet runs of series 1 give 0.65 and 0.85. **Both latency targets are missed.**

Two single runs check whether the configuration is fair.

| BookKeeper | p50 | p99 | p99.9 | CPU time | Remark |
|---|---|---|---|---|---|
| `journalFlushWhenQueueEmpty=true` | 0.85 | 162 | 309 | 204 | One stall of 0.3 s, whose cause is unknown. The median second had a p99 of 3.05 and a p99.9 of 6.3, so this may be its better setting on tmpfs |
| No tails or takeovers | 1.36 | 2.51 | 6.69 | 127 | Our median second under that load had 1.25, 2.21 and 3.50, for 39 us in the loops, the journal threads and the compilers |

Its long polls are thus a third of its cost. They delivered at a median of about 100 ms, against our 2.3 ms, because a bookie learns of a commit from the next entry.

## Through faults

Six servers, nine writers, 108,000 records/s and 20 s of warm-up, with one run each on the busy host of series 2. The p99 is that of the logs that keep their owner. No append failed in either system.

| Fault | Puffin WAL: p99 before; during | BookKeeper | Withheld |
|---|---|---|---|
| `loopback-zone-loss`: a zone is paused for 10 s | 4.3; 6.2 | 7.7; 786 | 30; 69 |
| The 6 s after its return | 4.4 | 77 | |
| Until that zone's logs are writable | 217 | 4,817 | |
| `loopback-slow-disk`: one slow disk, and four pauses of 0.3 s in another zone | 4.1; 4.9 | 5.6; 74 | 55; 100 |
| Two nodes restart, 12 s apart: the worst 10 s of three later, alternating runs | 46, 5.7, 5.7 | 173, 241, 73 | 369, 37, 0; 89, 327, 44 |

The restarts used `loopback-steady --nodes-per-zone 2 --processes 9 --logs 3600 --rate 108000 --warm-up 20s --duration 30s --fault stop:a1@3+0 --fault stop:b1@15+0`. Our worst run is below BookKeeper's best.
All three meet the target by far more than the host's noise. BookKeeper's seconds with a pause had a p99 of 100 ms, which is two of the slow disk's writes, so the slow bookie was still in its ensembles.

## What sets the p99

A typical append spends 0.13 ms in the generator, up to 1.05 ms waiting for the [next flush](flush-spacing.md), and 0.48 ms in the round trip: 0.06 in the socket, 0.21 on the way and in deferred reads, 0.08 in the node's queue and 0.13 in the write.
So the p99 is about the flush spacing plus 1.1 ms. These are medians of three seconds each, without tails. The CPU time is that of the loops and journal threads.

| Setting | p50 | p99 | p99.9 | CPU time |
|---|---|---|---|---|
| Flushes 1.5 ms apart | 1.49 | 2.54 | 2.99 | 31 |
| **The default: 1.05 ms** | 1.25 | 2.21 | 3.50 | 37 |
| 0.6 ms | 1.01 | 1.74 | 2.86 | 46 |
| 0.3 ms | 0.97 | 1.73 | 2.96 | 55 |
| No commit interval | 1.14 | 1.95 | 2.72 | 40 |
| 0.6 ms and no commit interval | 0.87 | 1.50 | 2.27 | 51 |
| The default, with each busy thread pinned to a core | 1.16 | 1.93 | 2.33 | 36 |
| 0.3 ms, no commit interval, pinned, and a generator that wakes every 50 us | 0.62 | 1.20 | 2.54 | 64 |
| **The floor:** the same with 0.1 ms, and loops that never sleep | 0.56 | 1.02 | 1.42 | 115 |

The default is 2.2 times this floor at the p99, for a third of its CPU time. Without tails, half of BookKeeper's p99 is 1.25 ms, which needs half of its CPU time, not a third. The two targets exclude each other there.

With tails, a node's loop is 74% busy, and more frames only queue in it.

| Setting, with tails | p99 | p99.9 | CPU time | Method |
|---|---|---|---|---|
| The default; 0.6 ms | 2.12; 2.14 | 3.62; 5.25 | 47; 56 | Medians of eight seconds on a quiet host; the loops and journal threads |
| The default | 9.79, 2.30, 2.51 | 13.6, 4.29, 4.22 | 63, 55, 55 | Blocks of 8 s in series 2; whole processes |
| No commit interval below 0.2 ms | 15.2, 6.53, 2.17 | 23.7, 10.9, 3.68 | 54, 58, 56 | The same |
| Also flushes 0.85 ms apart | 7.33, 2.32, 4.61 | 10.9, 5.44, 7.90 | 62, 62, 66 | The same |

The host's noise exceeds these differences, and no block reached the 1.9 ms that the target needs. On a busy machine, the last two settings cost 9% and 16% more CPU time. **The defaults stay.**
Neither setting should matter with 1.5 ms between zones and a real disk, where the round trip sets the spacing.

## What sets the p99.9

Appends of 4 to 8 ms spent 3.1 to 3.5 ms in the client's queue, 1.2 ms on the way, and only 0.6 to 0.8 ms in a node. The cause is thus the writer's loop.

| Cause | Evidence | State |
|---|---|---|
| The first tombstone generation, 30 s after the cluster's start | The first second of every run of series 1 had a p99 of 5.0 to 5.9, against 2.2. Each writer has about four iterations of 2 to 5 ms then. A second generation caused none | It loads classes and links lambdas once per process, as does the first clock query, for 5 to 8 ms. Series 2 starts later, and has 4.2 instead of 5.9 in its quieter runs. Not changed: the fix would be a warm-up for each such path |
| The loop loses its core for 3 ms, mostly after a socket write | About once a second over all writers, without CPU time. Pinning lowers the p99.9 from 3.6 to 3.0, and without tails from 3.5 to 2.3 | Probably the kernel runs the woken node on the writer's core, which needs loopback |
| Collections in a writer | None in any steady run on the VM. The append path allocates about 55 B per record. A tail allocates the payload, which the API hands out, and about 0.7 KB more | *Wrong guess.* Nothing to gain on the append path |
| Collections in a node | 275 B per record; a pause of 3 to 5 ms every 15 s | The three pauses are within 0.7 s, but rarely overlap |
| Periodic scans in a node | See below | Fixed, but the quorum had hidden them |

## Changes

| Change | Its own gain |
|---|---|
| The orphan scan, the digest rounds, the tail scan and the size scan run in time slices (48de1c73) | Node iterations with 1.5 ms of CPU time or more fell from 71 to 7 in 40 s at 1,700 logs, though the first run had a busier machine. The orphan scan had 48 of them, and then none: its limit of visits was per partition, so it could visit every replica in one task. **The steady latency did not change:** 2.12 and 3.62, against 2.05 and 3.28 unsliced. It was kept because nothing hides a node's stall while a zone is down, and this one grew with the number of logs |
| The loop's iteration is a method of its own, and a node creates fewer objects per frame (9124868c) | Interpreted code fell from 3.4% to 0.6% of a writer's loop, and from 2.8% to 0.5% of a reader's, 35 to 55 s into the load. The creation of lambdas fell from 2.8% to 2.3% of a node's loop |
| No lambda per acknowledgement, frame and push in the client (a146f44e) | The creation of lambdas fell from 4.4% to 2.2% of a writer's loop, but only from 5.1% to 4.2% of a reader's. *Wrong guess:* that each site had its own cost. The next lambda on the path became as expensive, so the first such call after a sleep probably pays for the cold caches |

The shares are from async-profiler on a busy machine. A lambda is that expensive because C2 does not use its intrinsic for `allocateInstance` with `-XX:PerMethodTrapLimit=0`, as far as the stacks show. An application without that option does not pay it.
By these shares, the changes together save 1 to 2 us per record, which is within the range of the runs.

## The sizing rule

Three runs of `customer-steady`, with TLS and 1.5 ms between zones, had 26.9, 28.8 and 26.0 us in the three nodes, and 26.7, 28.5 and 26.3 in the library. They ran after 30 s of warm-up, on a 32-core VM at a load average of about 25.
Their p99 of 37, 3.6 and 6.2 ms says little there. The idle VM costs more per record, and [once had](cost-per-record.md#the-sizing-rule) 29 and 33. So the rule stays at 100,000 records/s per core of a node, and 30,000 per core of a writer.

## Left

- A third of a node's loop, and two fifths of a client's, is in the kernel, mostly for socket writes and wake-ups. No method of ours has much more than 2% of a loop.
- Netty's buffer pool takes 3% of a node's loop and 5 to 6% of a client's. One read buffer per loop might save half of that, but the TLS handler retains its input. Not built.
- With 2 GiB per node, checkpoints and compactions had slices of 2.5 ms about every 7 s in each node. They check the clock after 16 logs, so I suspect runs of hot logs. Not changed.
