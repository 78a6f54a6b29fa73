Superseded by [sorted-runs](sorted-runs.md) and [read-scheduling](read-scheduling.md).

# Replay through real nodes

Three nodes and the clients shared one VM and one disk, on 12 or 24 of its 32 cores. The host took 0
to 35% of the CPU time as steal, which alone moved the append median from 1.6 to 16 ms. Each figure
is one run, and steal is given where it matters.

## The disk's roofline

A C program read at random with direct I/O while one thread made 40 KiB `O_DSYNC` writes to a sparse
file. Without reads, a write took 1.1 ms (p99 2.2).

| Reads in flight | Reads | Write p50, p99 in ms |
|---|---|---|
| 3 of 4 KiB | 8,900/s | 1.7, 2.8 |
| 12 of 4 KiB | 29,400/s | 2.4, 5.8 |
| 24 of 4 KiB | 42,400/s | 3.1, 9.6 |
| 3 of 256 KiB | 1,376 MB/s | 2.6, 3.7 |
| 8 of 256 KiB | 1,586 MB/s | 6.1, 10.3 |
| 24 of 256 KiB | 1,866 MB/s | 21.5, 34.1 |

A write waits behind every queued read, and a request costs about as much as 32 KiB of transfer.
Eight read threads on each of three nodes were the third or the last row. In quiet periods the disk
reached 90,000 requests/s.

## 13,334 logs at once

`workloads/cold-replay.yaml --processes 2` reads 393,000 scattered records, one request each. The
target is an append p99 of 15 ms. Profiles, `/proc/diskstats` and each thread's run-queue wait
showed four causes:

1. **The disk queue** set the level for the whole replay.
2. **Replays competed with the opens**, which took 2.5 s instead of 0.7 s on 12 cores.
3. **The generator** ran thousands of timers with one due time before any later append, and was late
   by 66 to 124 ms. That part of the spike was never the product's.
4. **Code that runs for the first time.** On 12 cores the JIT compilers of five JVMs took 5 to 7
   cores for a second, and the live threads waited longer than they ran. On 24 cores that lasts
   0.3 s. Linking lambdas was a fifth of the client loops' time in the first 150 ms.

Garbage was a wrong guess: read buffers were a fifth of a node's allocation. No loop was saturated.

Back to back on 24 cores, without steal. The second row includes the JVM options of
warm-up-latency.md, and not yet the change to hedging:

| | Unmoved p99, first second | Later seconds: p50, p99 | Worst 10 s p99 | All writable | Last replay ends |
|---|---|---|---|---|---|
| Before | 151 ms | 6.7-8.6, 18-21 ms | 82 ms | 1.08 s | 9.5 s |
| After | 47 ms | 2.7-2.8, 6-9 ms; one second 27 | 31 ms | 0.55 s | 12.4 s |

**The target is met except in the first second.** What is left belongs to the takeover and to cold
code:

| Unmoved p99, 24 cores | First second | 10 s from then |
|---|---|---|
| Takeover and replay, first time in the process | 47-68 ms | 30-45 ms |
| The same the second time (`cold-replay-repeated.yaml`) | 25 ms | 16.8 ms |
| Replay alone (`replayDelay: 3s`), first time, 6% steal | 58 ms | 30 ms |
| Replay alone, second time | 16 ms | 8.8 ms |

A warm-up of the client's read path is the next thing to try.

### Each change

| Change | Its own effect |
|---|---|
| A budget for bulk reads that follows the commit time (`ReadThrottle`) | The later seconds above. It makes the replay 30% longer, and 16 s with 5% steal |
| Replays yield to opens, start in turn with page reads, and the loop reads its clock after every task | All writable in 0.92 instead of 2.5-2.7 s on 12 cores. Not separated from each other or from the generator's change |
| The generator interleaves opens and replays with arrivals, and queues timers by due time | Its worst delay fell from 66-124 to 48-58 ms, then to 31-41 ms |
| No hedge while the node delivers other pages | 421,000 disk requests instead of 569,000 |
| Reused read buffers | Removes 87 of the 423 MB that a node allocated in 6 s. No latency effect was isolated |
| No zero-filling after a stall (storage-layout.md) | Disk writes of 120-160 MB/s instead of up to 300 |

### What failed

- **A target of 1 ms on the disk thread's own time** settled at the same queue depth as eight
  threads, with the same p99 of 10 to 17 ms. The target is 0.5 ms on the round trip from the loop,
  which includes waiting for a core.
- **A mean as the reference.** The takeover raised it, and the replay then ran unthrottled, with a
  p99 of 20 ms. The reference is a slowly moving median, taken only 100 ms away from any bulk read.
- **A fixed target on a noisy disk** held the budget at its minimum, 6,000 requests/s with 33% steal.
  The target is at least half of the reference. That case was not rerun.
- **A separate limit for the replays' queries.** All 13,334 still ran ahead of the pages.
- **Compiler threads at nice 19.** The first second's p99 was 110 ms, against 86 and 129 without.

## One log

The target is 500 MB/s for records of 1 KB, with every byte verified and the client's JIT
compilation included.

| Conditions | API | `puffin log read`, startup included |
|---|---|---|
| Before, with steal, 0.4 GB | 363 MB/s | 2.4-2.6 s |
| After, in the same two minutes, 0.6 GB | 447 MB/s | 2.4 s |
| After the first changes, no steal, 1.7 GB | 691 MB/s | 1.7-2.1 s, of which 0.4 s is startup |
| After, busy host, 0.7-1.1 GB, five runs | 332-482 MB/s | 2.4-3.5 s, of which 0.8-1.1 s |

The target is met only on the quiet host, and no run of the old code was that quiet, so most of the
difference may be the host. The limit is CPU: under the profiler the node's loop took 1.5 ms per MB,
40% of it in `send`, and the command's I/O thread 1.9 ms.

| Tried | Result |
|---|---|
| A young generation of 32 MiB for commands (kept) | Page faults were 26% of the I/O thread. Four pairs of reads were 0.04, 0.30, 0.35 and 0.44 s shorter |
| C2 for `log read` | 2.2-2.9 s against 2.4-2.6 s; no gain |
| Spreading the pages over all three replicas | 552 against 691 MB/s for one log, 314 against 296 interleaved; reverted |
| 8 pages of 512 KiB or 1 MiB instead of 4 of 1 MiB | 475-695 and 460-823 against 519-703 MB/s; within the noise |

**An interleaved log misses the target.** One of 16 logs has chunks of a few KB, so the roofline is
42,000 to 90,000 requests/s times that; reading everything gives 1,600 / 16 MB/s. Counting the
budget in bytes allows 32 small requests on an idle node instead of 8, which raised 154 to 243 MB/s
in a pair of runs. It was 296 MB/s without steal, and 154-244 on the busy host. Only rewriting
changes the roofline; see compaction.md.

## Second attempt at both targets

These runs had 10 cores, shared by three nodes, ZooKeeper and the clients.

### The interleaved log

The 16 logs hold 1.06 GB. Reading them one at a time takes 182,000 requests and 4.1 GB of transfer, because gaps of up to
32 KiB are read too. The node's loop and the client's are under a third busy. A C program gave the roofline:

| Random reads | Threads with `pread` | Linux AIO, one thread |
|---|---|---|
| 8 KiB, 32 in flight | 66,000-73,000/s, 29-32 us of CPU each | 56,000-60,000/s, 7 us |
| 8 KiB, 128 in flight | 61,000-76,000/s | 97,000-112,000/s, 5-6 us |
| 32 KiB, 32 in flight | 53,000/s | |
| 256 KiB, 4 or 16 in flight | 2,400-2,600 MB/s | |

The requests alone thus take 2.6 s, which is 410 MB/s, and requests and transfer in sequence give 250 MB/s. **No read policy
reaches 500 MB/s with this layout on this disk.** The variants alternated on one cluster with a warm client; each figure
is the median of five or six passes, and the two series ran at different times.

| Variant | First series | Second series |
|---|---|---|
| Before | 268 MB/s | 228 MB/s |
| **Short and long reads alternate at the disk (kept).** A page's index nodes had waited behind all chunks of the other pages | 291 | 247 |
| A budget of 4 MiB and 64 threads | 291 | |
| Both | 311 | 283, with eight pages |
| A read-ahead of 16 MiB, before | 219 | |
| **The same as eight pages of 1 MiB (kept)** | | 239; 254 with the alternation |

The larger budget was not kept: a node with appends would shrink it again, and its first commits would wait behind 4 MiB.
A read-ahead above the default made replay *slower*: a node returns at most 1 MiB, so each larger page came back short and
its parts were read one after the other.

| Gap that is read with its neighbors; one pass, large budget | 8 KiB | 16 KiB | 24 KiB | 32 KiB | 64 KiB |
|---|---|---|---|---|---|
| Requests, thousands | 306 | 270 | 226 | 182 | 78 |
| Transfer, GB | 2.1 | 2.4 | 3.1 | 4.2 | 8.6 |
| MB/s | 230 | 239 | 245 | 335 | 281 |

The guess that a smaller gap would win, by halving the transfer, was wrong. Not built: AIO, which needs hand-written system
calls and gains requests only at a depth that the group commits cannot afford; and sorting each group commit by log, which
would cost a copy on the append path and helps only the few logs with several chunks in one commit.

### The takeover's second

The workload is `cold-replay.yaml` with the takeover at 15 s. In a profile of that second, the two client JVMs' compilers
took 3 to 4.5 of the 10 cores, and all threads together 7 to 9. No node's loop was more than half busy. Bulk reads took
1.6 cores, but only later, when the p99 is 6 to 15 ms.

| Variant | Worst 10 s p99 | All logs writable |
|---|---|---|
| Default | 41, 39 ms | 1.2, 1.1 s |
| `-XX:CICompilerCount=2` | 46, 60 | 1.2, 1.1 |
| 8 to 64 concurrent opens per loop instead of 64 to 512, and no replay while opens wait | 25 | 1.9 |
| Both | 32 | 1.5 |
| Default, on later code | 37, 43 | 1.0, 1.1 |
| That code, clients without uncommon traps | 38 | 0.9 |
| That code, clients with the first-tier compiler only | 11, 24; 28 while another process wrote to the disk | 0.45, 0.68; 0.61 |

Shorter runs, with the takeover at 7 s and 10 s in all:

| Variant | p99 | All logs writable |
|---|---|---|
| Default | 40 ms | 1.0 s |
| No replay while opens wait | 36 | 0.9 |
| 8 to 64 concurrent opens | 27 | 1.9 |
| The open limit rises by 2 instead of 64 per step | 32 | 1.7 |
| The same, from 16 instead of 64 | 24 | 2.5 |
| Two compiler threads, with the default and with each of the last two rows | 29, 32, 16 | 1.0, 1.6, 2.2 |
| Two compiler threads, 8 to 64 opens, no replay while opens wait | 17 | 1.1 |

Two compiler threads looked like a gain in the short runs, and the longer ones refuted it. Pacing the opens lowers the p99 only
by missing the takeover's own target of 1 s, and still does not reach 15 ms. **Nothing was kept, and the target is missed.**

The last row of the first table shows that much of the spike is the client JVM's tiered compilation. A log of one client's
deoptimizations had about 70 sites in that second, spread over the generator, Netty, the JDK and the client, and removing the traps
gained nothing. The application owns that JVM, so changing the generator's options would only improve the figure. The next
step is a warm-up of the client's takeover and replay code, which needs a stub node inside the client library.

With the kept changes, the whole interleaved run of docs/storage.md gave 300 and 280 MB/s; before them, 196 to 251 in four runs.
