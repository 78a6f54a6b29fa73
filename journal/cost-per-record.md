Superseded in part by [steady-tail-beside-bookkeeper](steady-tail-beside-bookkeeper.md), which has the comparison with BookKeeper.

# The cost of a record with eight writers, and its floor

Topic: measurements. Date: 2027-01-10. Result: Warm processes use about 40 us per record, against BookKeeper's 126 to 151 and a floor of about 20. Half of BookKeeper's best p99 is below a bare prototype's, and is missed.

## Problem

The targets were a third of BookKeeper's CPU time at 100,000 records/s from eight writers, half of its p99 and p99.9, and then the 7.4 us of a bare prototype. The starting point was 62 us against BookKeeper's 118.
The tables use the method and units of [flush-spacing.md](flush-spacing.md), which has the main gain.

## The floor

The prototype has only the append path: plain sockets, flat arrays, and a loop that writes its journal itself. It has no index, checkpoint, truncation, repair or TLS. On the VM's disk, for 4 s each:

| Writers; flush interval | Three nodes | Writers | p50 | p99 |
|---|---|---|---|---|
| Two; 0.7 ms | 6.7 | 3.4 | 1.14 | 2.44 |
| Eight; 0.25 ms, as far as its selector's timeout of 1 ms allows | 14.1 | 12.9 | 1.10 | 2.05 |
| Eight; 0.7 ms | 12.7 | 10.3 | 1.22 | 2.47 |
| Eight; 1.4 ms | 10.6 | 6.8 | 1.56 | 2.90 |
| Puffin WAL with eight, before this work, on the same VM | 21.1 | 16.5, without the append call | 1.56 | 2.51 |

**The floor for eight writers is 17 to 27 us, not 7.4**, which had been measured with two writers on tmpfs. A wake-up costs about 20 us on this VM, and a flush about 90 us even in the prototype.
**Its p99 is 2 ms or more too.** A commit takes 0.45 ms, a record waits for the previous one, and the generator adds up to 0.4 ms. Half of the 1.8 to 2.8 ms that BookKeeper once had is below that floor.

Part of the 62 us was probably not the append path. After a short warm-up, the compilers of eleven JVMs still used 1.3 cores in one run on a busy machine, or 13 us per record. On the VM, 24 to 70 s into the load, they used 1 to 6.

## Profile

async-profiler on a busy machine, with TLS and a quarter of the logs tailed. Shares are by the innermost frame.

| Share, % | Node's loop | Writer's I/O thread | Reader's I/O thread |
|---|---|---|---|
| Kernel | 24 | 26 | 28 |
| BoringSSL | 9 | 17 | 12 |
| Netty, with its copies | 26 | 25 | 29 |
| Our code | 41 | 30 | 23 |

No method of ours has more than 3.5%. Most code runs once per frame after a sleep, so I suspect cold caches; the VM has no performance counters. The nodes' journal threads add a quarter to their loops.

## Changes on the node that lost

| Change | CPU time, nodes and clients | Latency | Verdict |
|---|---|---|---|
| One round of pushes per commit: the loop flushes after a slice without polling (d929aa91) | 68.2 to 62.3 with the earlier flush rule; 57.2 to 55.0 with the new one | With the new rule, the p99 rose from 3.47 to 3.90, and the tails' p50 from 2.9 to 3.6 | It delays tails |
| Also at most one round per 1 ms; per 2 ms (4caabea7) | 2.0; 4.4 less | The tails' p50 rose by 0.4; 1.0 | The same |
| No commit interval | 8.1 more | The p50 fell from 1.72 to 1.45, and the p99 from 2.87 to 2.29 | The best way to buy latency. Writers and nodes are short of CPU time, not of 0.5 ms |
| A commit interval of 0.6 ms under load (735e1a6c) | 1.4 less on the disk, and none with TLS. 48.0 to 28.3 on tmpfs, of which the flush spacing now gains a part | On tmpfs the p99 rose from 2.06 to 2.50. A similar interval cost 32 waiting callers a fifth of their throughput | A disk of this speed paces the commits itself |
| No reads while a write is in progress | 1.3 less | The p99 rose from 2.51 to 2.88 | Frames are no longer processed beside the write |
| The loop writes the journal itself (119445d5) | 3.8 less | The p99 was equal without TLS, and rose from 3.73 to 5.60 with it | A stalled disk would stop the loop. It bounds the gain from any cheaper hand-off, such as io_uring, at a tenth |

*Wrong guess:* that acknowledgements needed combining. They already take one write per connection and commit. Pushes go to the reader's connections, so they cannot share that write, and each reader receives only about one record per millisecond from a node.

In the next rows, the three nodes of one run on the busy machine had different options.

| Option | One loop, % of a core | Verdict |
|---|---|---|
| The shipped options; uncommon traps; the default inlining limits | 40.6; 36.9; 38.7 | Unchanged: they buy a [lower p99 in a fault](fault-latency.md) |
| The shipped options; Netty caches buffers of up to 512 KiB; no object recycling | 61.6; 61.7; 61.8 | No gain |

Not built: a transport without Netty's pipeline, which could save perhaps half of Netty's share, but would replace its TLS handler with our own.

## Fixed costs

- **Reloading TLS files** took 12 ms of CPU time per second in a client, and now takes 3.5. Each of its eight loops signed and verified with the private key every 2 s. That test is now skipped for an unchanged key and certificate.
- **An idle node's loop** still uses 5 to 6% of a core on the busy machine. Messages such as pings, with their sockets and TLS, are about two fifths of that, and the digest rounds over 1,024 partitions 13%. No timer has more than 3.5%.
  Removing the largest item would save 0.2 us per record, so nothing was changed.

## What sets the p99.9

*Wrong guess:* young collections. A node allocates about 470 B per record and collects every 11 s, which the quorum hides. The writers did not collect once in any measured interval.

Most seconds have a p99.9 of 3 to 4 ms without TLS. A whole run has 4.5 to 6.5, and the loop trace shows iterations that occur once in each process:

| First use of | Loop | CPU time, ms |
|---|---|---|
| A cluster delta, 30 s after the cluster's start | Every writer | 10-13. It has since [left the loop](control-tasks.md) |
| Lease renewals and the tombstone collector, at the same time | Every writer and node | Several of 2-5 |
| The clock query, after 60 s | Every writer | 5-6 |
| A compaction; a sort | Each node | 7-9; 4 |

The JVM's log of loaded classes shows the new classes and lambdas of that code in each of the last three. A benchmark of 10 s that contains one such iteration reports it as its p99.9. A process that runs for an hour does not, so no warm-up was added.
Writers also lose about 3 ms after a socket write once or twice a second in all, without using CPU time. I suspect that the woken node takes the writer's core, which only happens on loopback.

## Beside BookKeeper

One run each, without TLS or tails, on the VMs of the tables above. Totals include the compilers and the append call. Puffin WAL's figures with the new flush rule are sums of one rule's seconds, plus 1.7 us for that call.

| System | Data | Truncation | Total CPU time | p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|
| BookKeeper | Disk, which it overloaded | No | 126 | 133 | 8,290 | 9,110 |
| BookKeeper | tmpfs | No | 151 | 1.9 | 10 | 14 |
| Puffin WAL before | Disk | No | 54 | 2.2 | 29 | 48 |
| Puffin WAL before | Disk | Every 3 s | 45 | 1.8 | 3.1 | 4.4 |
| **Puffin WAL with spaced flushes** | Disk | Every 3 s | 39.5 | 1.9 | 3.1 | 4.3 |
| Puffin WAL before | tmpfs | Every 3 s | 54 | 1.0 | 2.1 | 3.7 |
| Flushes 1.3 ms apart | tmpfs | Every 3 s | 34 | 1.4 | 2.6 | 5.4 |

**The CPU target of a third is about met:** 39.5 us are 26 to 31% of these runs of BookKeeper, and 33% of its earlier 118. But the comparison is not equal. BookKeeper's driver cannot truncate, and without truncation our nodes sort their journals, which cost
another 9 to 13 us and overloaded the shared disk for seconds. **The latency targets are missed.** Our p99 is under half of these runs', but BookKeeper had 1.8 to 2.8 ms in shorter runs on another day. The latencies with truncation are medians of seconds, which omit the iterations above.

Still to run: three alternating pairs of the final rule against its parent commit, and of both systems.

```sh
bench/run-scenario customer-steady --warm-up 24s
TMPDIR=/dev/shm bench/run-scenario custom --system SYSTEM --logs 3334 --rate 100000 --processes 8 --warm-up 24s --duration 10s \
  --set truncation.logFraction=0 --set finalCheck.logFraction=0.01
```

## The sizing rule

With TLS, tails, takeovers and 1.5 ms between zones, two whole runs had 29 us per record on three nodes and 33 in the library, over a mix of the rules above. That is 100,000 records/s per core of a node, and 30,000 per core of a writer.
Both improve with the rate: 250,000 records/s without TLS took 10.5 and 14 us.
