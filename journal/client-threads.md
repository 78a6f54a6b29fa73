Superseded in part by [client-thread-count](client-thread-count.md): a socket no longer moves to another thread.

# The client's cost per flush, and its I/O threads

## Problem

The client used 5.0 to 5.4 us per record in `bench/run-scenario cpu`, against a target of 2.5. **The target is still missed.**

All figures are single runs on 10 to 20 cores of a 32-vCPU VM whose other cores ran builds and tests. The nodes' data was in `/dev/shm` unless a
section says otherwise. Latencies there vary by a factor of two between runs.

## The floor

A C program, which was not kept, wrote 1,056 bytes per record to three loopback sockets every 0.7 ms, and read their answers. It ran on the loaded cores.

| Records per flush | I/O threads that this resembles at 250,000 records/s | Bare sockets, us per record | The client |
|---|---|---|---|
| 44 | 4 | 2.9 | 5.0-5.4, in earlier runs |
| 88 | 2 | 1.7 | 4.8 in a profile; that run had stalls and reported 6.3 |
| 175 | 1 | 1.1 | 3.3, at a p99 of 4.7 ms, with the thread 48% busy |

With four threads the system calls alone exceed the target. The profile had 1.4 us in socket writes, 1.2 in the append call, 0.8 in responses and callbacks,
0.4 in flushes, and 0.3 each in sleeping and compiling. In the append call, about 0.45 us are probably cache misses on the log's three objects, and as much is the copy
into the frame. Merging two of those objects could gain at most 0.13 us, and was not built.

## Fewer writes

`no-fault --warm-up 8s --duration 6s`: three processes, 200,000 records/s, a quarter of the logs tailed.

| Variant | Writing I/O threads; node loops, % of a core | Append p50; p99, ms | Delivery p50; p99, ms |
|---|---|---|---|
| An awaited watermark is sent at once (4b68da96) | 279; 444 | 1.75; 8.3 | 2.7; 12.2 |
| **A requested flush carries it** | 229; 399 | 1.94; 13.5 | 3.2; 18.0 |
| Also a thread per 8,000 logs instead of 2,000 | 164; 370 | 1.98; 7.7 | 3.4; 11.3 |

In the last two runs the nodes' buffer allocation used over two cores, against one in the first. The second row is a trade-off: it delays delivery by 0.2 ms
([flush-trigger.md](flush-trigger.md)) to 0.5 ms. It was chosen because between machines the packet rate limits the append latency before the bytes do.

The third row changes only `ShardPool.LOGS_PER_SHARD`. It was not adopted, because a mass takeover and its replay would then run on fewer threads, and start one
during the fault. That was not measured.

## Unequal threads

`peak` acknowledged 626,000 records/s, with 10.9 ms in the socket stage. *Wrong guess:* the four I/O threads were 58% busy on average, so the transport was blamed.
But one of them was saturated: it had 2,582 samples, and the others about 1,400 each. The first 2,000 writers share a thread, and the generator opened its logs
by popularity rank.

| Option | Result |
|---|---|
| Open the logs in random order (13748546) | 761,000 records/s, at a p99 of 7 s. Reverted: it changes the workload, and applications open their busiest logs first too |
| Start further threads earlier | Not built. By calculation the first thread keeps 45% of the records at a threshold of 500, against 56%, and small clients would flush twice as often |
| Choose the thread when the open runs | Not built. The generator has 512 opens outstanding, which looks like a small client's start |
| Move writers between threads | Not built. A writer's queue, lease, metadata log and callbacks all belong to its loop |
| **Move a busy thread's sockets to further threads** | Uses the node's `OffloadedConnection`. It is independent of the order of the opens, and also helps a client with few logs |

Socket writes were 48% of the I/O threads' samples, without TLS. `peak-tls --logs 2000 --rate 400000` has one I/O thread. It acknowledged 431,000 records/s while it
cleared the backlog of its warm-up, in which it shed records, and then had a p99 of 8 ms. The thread was 54% busy, and its three socket threads 49% each.

The first trigger was 200 MiB/s on a connection. On a slowed machine, `peak --rate 600000` saturated the thread near that rate, so the sockets moved late: 496,000 records/s
against 446,000 without any move. A lower rate alone would add wake-ups to threads that are not busy. The trigger is now 80 MiB/s and a tenth of the thread's time.
An earlier pair at 700,000 records/s gave 373,000 with the first trigger and 451,000 without; the writer's collector paused for about a second in both.

With the final trigger, 10 s of warm-up, 6 s measured and `shedTimeout=2s`:

| Run | Sockets move | Busiest I/O thread, % | p99, ms | Failed records, warm-up included | Client, us per record |
|---|---|---|---|---|---|
| `peak --rate 600000` | Yes | 48 | 6.2 | 0 | 6.3 |
| | Disabled | 71 | 7.8 | 32,152 | 5.5 |
| `peak-tls --logs 2000 --rate 400000` | Disabled | 100, at 382,000 records/s | Infinite | 183,567 | 4.6 |
| `cpu` | Not triggered | 33 | 3.9 | 0 | 5.5 |

With 14 s of warm-up, `peak-tls --rate 500000` had a p99 of 7.7 ms and no failure. **`peak` is still missed:** it acknowledged 756,000 records/s, with a p99 of 6 s in the
windows of hot logs and 523 failed records. The busiest I/O thread was then 78% busy, the node loops 75% on average, and the generator's threads used 3.9 cores.

## Against the release

On the disk, one pair of runs each, with 4 to 7 s of warm-up and 3 or 4 s measured:

| Scenario | Now | 5cb4566 |
|---|---|---|
| `hot-log`, records/s | 63,900 | 46,700 |
| `single-append`, p50; p99 in ms | 0.92; 2.1 | 0.76; 1.7 |
| The same later, on a busier machine | 2.0; 5.9 | 1.7; 5.2 |
| `tailing --logs 8000` in `/dev/shm`: append; delivery p99 in ms | 5.1; 8.0 | 2.5; 4.5 |
| `large-records`, p50; p99 in ms | 5.5; 12.7 | 9.1; 22.5 |

`seq 1000000 | puffin log append` sends one window per round trip, and its I/O thread was 84% busy in code of the first compiler tier. Commits, the pool and the frame's
lock now work by runs of one log instead of by record. In wall-clock profiles, moving the backlog into frames then took 151 samples against 168 in 5cb4566. Alternating runs
on loaded cores, in seconds:

| Build | Eight runs: minimum; median | Nine runs |
|---|---|---|
| 5cb4566 | 1.65; 1.80 | 1.77; 2.21 |
| Commits and the pool by runs | 1.79; 2.11 | 1.89; 2.63 |
| **Also the frame's lock** | | 1.80; 2.48 |

**The median is still about a tenth above the release's.** Afterwards, waiters for capacity were moved to the end of a commit, because the resumed caller contended for the
log's lock; that was 48 of the thread's 1,561 samples.

## Beside bulk traffic

On the disk, for 10 s: the worst p99 of small appends was 12.5 ms in `mixed-sizes` and 11.8 ms in `bulk-writer`, against a target of 10 ms. The socket stage was 0.26 ms in
both, so they did not queue behind bulk bytes. The largest stages were the generator's own delay, 4.1-4.5 ms, and the client queue, 3.4-3.7 ms.
