# The first second of a zone loss

Topic: measurements. Date: 2027-01-10. Result: Removing four stalls of every writer halved the first second's p99. The worst 10 s p99 of 10.7 ms meets 15 ms, as the earlier code does on a quiet host, but is twice the p99 before the loss, against a target of 1.5 times. G1 and the sliced responses stay.

[The earlier work](zone-loss-remainder.md) left a worst 10 s p99 of 15 to 18 ms in `customer-zone-loss`, and 31 to 54 ms in the loss's first second.
Times are in ms. Unless a section says otherwise, latencies are from an otherwise idle 32-core VM with the data on tmpfs.

## The slow disk and the rolling restart

Neither had been measured since release 0.3.1, which had 38 and 26. These runs of c853d0e1 precede the changes below.

| | Worst 10 s p99 | Worst second | The VM's wait for its host, s |
|---|---|---|---|
| `customer-slow-disk` | 15.9, 11.3, 10.2 | 45, 34, 27 | 54, 12, 17 |
| `customer-restart` | 36.9, 10.6, 10.8 | 90, 27, 31 | 578, 14, 14 |

Both medians met the target already. In each, the worst second was that of the first change of a membership, and the five later restarts had only 9 to 11. That pointed to the wait for a new state, in cold code.

## The profile

`small-zone-loss` ran on a busy machine with async-profiler and the [loop trace](loop-stalls.md). Joining the two by time names the code inside each long iteration of a writer's loop.

| After the loss | CPU time | Cause | Change |
|---|---|---|---|
| 0.5 to 1 s | Three times 5 to 10 ms | The silent voter's socket buffers were full, so its send queue grew to 8 MiB. The pool allocated chunks of 4 MiB, which the JDK zeroes on the loop. These were the [unidentified slow records](zone-loss-remainder.md#where-the-slow-appends-are) | The queue of a silent voter ends at 256 KiB while a quorum of the others responds |
| 0.7 to 0.9 s | None; a wait of about 30 ms | The state that removes the zone | [Commits no longer need it](commits-ahead-of-the-state.md) |
| The same | 5 to 7 ms | 70% of that state's adoption searched all 1,024 memberships for disks that an operator had given up | The search is skipped unless a node has such a disk, or was removed |
| 5 s | 5 ms | Closing the silent connection encrypted its whole queue first | The queue is discarded |

Three other ways to avoid the chunks were considered. Smaller chunks would be freed and allocated again in the steady state, because one frame would fill a quarter of each. Chunks that are not zeroed need JVM flags, which a library cannot set.
Reserved chunks would cost each loop of each client 12 MiB. The shorter queue has a price too: a voter that pauses for longer than the socket buffers last now copies the missed records from its peers, where the queue bridged another 0.7 s at the customer's rate.

The four changes were measured only together, and with other work on the nodes' periodic scans. The profile's durations are the evidence for each by itself.

## Result

c853d0e1 alternated with 733eac4c, which also has all other work of that interval, in the unchanged `customer-zone-loss`. No run had a failed append or a violation.

| | Before | After |
|---|---|---|
| Worst 10 s p99 | 13.5, 11.3, 43.3 | **10.7, 10.4, 12.6** |
| p99 before the loss | 5.5, 4.6, 10.2 | 5.0, 5.2, 5.9 |
| The loss's first second | 39, 40, 104 | 24, 19, 21 |
| p99.9 during the loss | 39, 40, 104 | 24, 21, 21 |
| The return's first second | 13, 15, 19 | 14, 11, 11 |
| All logs writable | 196, 274, 512 | 254, 268, 344 |
| The VM's wait for its host, s | 1, 1, 125 | 0, 1, 4 |

**The earlier code met 15 ms on this VM too,** in its two quiet runs, so most of the step from the earlier series' 15 to 18 is the host's. The gain that exceeds the range is in the first second and the p99.9.

With 733eac4c, `customer-slow-disk` had 14.5 in one run, the VM's first, and a worst second of 47. That second is the one of the substitution, and it did not improve. An earlier trace shows joins on the substitute in iterations of 10 to 18 ms of CPU time; they were not profiled.
The rolling restart was not measured again.

In three traced runs of `small-zone-loss`, no node's iteration took 5 ms of CPU time during the loss. The sum is thus 0, against a target of 20 and about 300 in release 0.3.1. Over the whole run, which includes the paused node's return, it was 26, 32 and 27.
Their worst 10 s p99 was 5.7 to 5.8, from 2.3 to 2.5 before the loss. That scenario has no proxy, so the proxy does not explain the ratio.

## Other options

Commit 49ebaada ran a shortened `customer-zone-loss`, with the loss at second 2 of 13, and the variants alternated. A temporary patch counted the records that took over 10 ms. An asterisk marks a run with the loop trace.

| Variant | Worst 10 s p99 | The 2 s before the loss | The first second | Slow records in the first 0.2 s, thousands | All logs writable | Nodes' CPU time per record, us |
|---|---|---|---|---|---|---|
| **Default** | 21.1\*, 12.8, 11.7, 12.8, 11.3\*, 9.9 | 11.5, 6.9, 5.4, 5.8, 5.1, 5.3 | 44, 20, 16, 36, 17, 14 | 9.1, 6.6, 4.4, 4.2, 2.1, 2.1 | 399, 281, 311, 334, 249, 305 | 57, 42, 45, 40, 42, 43 |
| Responses not sliced | 11.6, 12.0, 13.6, 14.1\* | 6.3, 5.0, 5.7, 5.5 | 20, 23, 46, 25 | 10.2, 12.2, 7.2, 11.5 | 223, 195, 205, 178 | 42, 42, 45, 43 |
| ZGC in nodes and writers | 11.6, 13.1, 11.5 | 6.9, 6.8, 6.9 | 17, 22, 17 | 1.7, 5.5, 5.4 | 408, 367, 305 | 45, 45, 46 |
| Compiler threads at nice 15 | 11.5, 10.8, 10.8 | 5.8, 5.3, 5.2 | 32, 15, 15 | 2.3, 3.3, 1.4 | 418, 256, 342 | 45, 44, 43 |

The run with 21.1 was the VM's first, which touches its memory for the first time. It was twice as slow before the loss too, and two flushes of writers took 18 and 28 ms of CPU time, presumably for new chunks.

- **The sliced responses stay.** They halve the slow records during the opens, and the writers' iterations above 5 ms of CPU time summed to 0 instead of 194 ms in the traced pair. The gain in the 10 s p99, about 1 ms, is within the runs' range.
  The price is 0.1 s until all logs are writable. The earlier series showed no gain because the wait for the state set the first second's p99.
- **G1 stays.** It paused 4 to 6 times per run in all 15 JVMs together, for a median of 5 to 9 ms. ZGC had its own class archive and a soft limit of 2 GiB. It removed the pauses, gained nothing in the loss, and raised the p99 before it by about 1.4 ms.
- **The compilers keep their priority.** `-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=15` may gain 1 ms, which is within the range. It makes the JVM warn every user but root, and could starve the compilers of a saturated machine.
  One small run with it and ZGC collapsed on a machine with a load of 115, but that machine also stalled a plain C program then.

## The distance from the floor

With two voters, a commit waits for the slower of two paths instead of the faster. The loss's quiet seconds had a p99 of 5 to 7 ms, so the floor is about 1.2 times the p99 before the loss.
The target of 1.5 times is about 8 ms, which 10,800 records of the window may exceed. The default's runs, without the first, had 17,000 to 35,000 above 10 ms, in these places:

| When | Share | What the trace and the profile show |
|---|---|---|
| The opens, 0 to 0.3 s | 9 to 29% | Iterations of 4 to 7 ms in the writers. 70% of the opens' samples were in interpreted or first-tier code, or in linking. The marker's path (R4) first runs at the loss, because a takeover with three zones omits it |
| The replay, 0.3 to 0.6 s | 17 to 32% | Few long iterations. The `network` stage is 8 ms instead of 2.5, and in some runs 20 ms for all writers at once. The read window tolerates 3 ms, and pages share the proxy's four threads with the appends. The proxy's part was not separated |
| The states and the barrier, 0.6 to 1.6 s | 11 to 23% | Each state takes a node 3 to 5 ms |
| The first tombstone generation | 7 to 10% | First use of that code, 3 to 5 ms in every node and writer. It falls into the window because the cluster is 30 s old |
| The return, just after the window | 7 to 24% | Joins and repair |

Much of this is the first use of code, which a process that has run for hours has behind it. The scenario was not given a longer warm-up, because that would change the benchmark and not the product.

## Separate machines

The [run on 36 nodes](constant-cost.md), which precedes these changes, had a p99 of about 1 s for five seconds, mostly as the wait of hot logs for their 64 slots. The suspect was a read window that stays too large. The medians of its 48 surviving writers and 24 nodes say otherwise.

| Second of the loss | Before | 1 | 2 | 4 to 7 | 12 to 16 |
|---|---|---|---|---|---|
| Mean commit latency; the probe's | 9; 6 | 40; 12 | 37; 7 | 16; 8 | 8; 7 |
| Cores of a node's bulk thread, which sends the pages | 0.03 | 0.05 | 0.05 | 0.13 | 0.03 |
| A node's loop: running; waiting for one of 4 cores | 0.43; 0.41 | 0.49; 0.46 | 0.54; 0.43 | 0.43; 0.41 | 0.49; 0.19 |
| A node's compilers | 0.15 | 0.44 | 0.61 | 0.14 | 0.09 |

The backlog forms in the first two seconds, before most of the replay. The nodes' loops were then always running or waiting for a core, which they shared with the compilers, the tunnels, and 0.3 to 0.8 cores of disk threads. Those threads became idle when the cluster was older.
The replay then adds 7 ms to the mean, so a hot log drains its backlog slowly. The window follows the least latency, and probably does not see that. A window that followed the mean was not built: it would prolong a replay of 10 s, during which the moved logs take no payments.

Not built either: a shorter scheduler slice for the loop and the journal thread (`sched_setattr`, Linux 6.12 and later), which needs no privilege and starves nobody. On a busy machine it cut the p99 of a C thread that works for 0.1 ms of each millisecond from 2.2 to 0.3 ms in one of two trials.
For a thread that works for 0.4 ms, as a loop does, it gained 0.1 to 0.6 ms.
