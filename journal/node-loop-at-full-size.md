# A node's CPU time and latency at the customer's shape

Topic: append-path. Date: 2027-01-10. Result: Nodes no longer rewrite records that fit in memory, which halves their disk writes and lowers the p99 by a third. Acknowledgements precede pushes. The CPU target of 25 us is missed, because wake-ups and socket writes set that cost.

## Problem

At full size, the three nodes of a record took 36 to 41 us, or 1.2 to 1.4 cores each. The append loop was 71 to 94% busy, and the median was 7.0 ms, of which the node's queue and disk were 1.5. The targets were 25 us and 4.4 ms.

## Roofline and profile

A node receives 100 MB/s in 3,900 frames/s. These unit costs are from the profile below.

| Work that the design needs | Cores |
|---|---|
| Decryption, three checksums and five copies of 100 MB/s | 0.07 |
| 3,900 reads and 3,900 acknowledgements, at 5 and 18 us | 0.09 |
| 5,000 pushes to tails | 0.09 |
| Indexing 100,000 records | 0.06 |
| 1,000 commits: 50 us on the journal thread, and about 25 on the loop | 0.08 |

That is 0.4 cores, or 12 us per record. It omits sleeping, polling and all background work.

One node had its own core of a shared machine, with TLS, four writer processes, 48,000 records/s on 1,600 logs, tails, truncations and takeovers. It had 3,000 frames/s, but far fewer than 200 connections.
Its loop took 33% of a core, its journal thread 13%, its compilers 9% (35 s after the start), and its collector 2%.

| Part of the loop | % |
|---|---|
| Socket writes: the system call; TLS and Netty | 22; 8 |
| Frames | 17 |
| Sleeping, polling and waking the journal thread | 17 |
| Socket reads; decryption | 5; 7 |
| Slices: pushes, digests, checkpoints, scans | 10 |

- **The writes that are not acknowledgements are pushes to tails:** 2,600 writes/s beside 3,000 acknowledgements, for 3,500 `Records` messages. No other message exceeded 20/s. At full size they spread over 100 connections, so only a delay of tens of milliseconds could combine them.
- **The load hardly matters.** At 24,000 records/s the loop took 35% and the journal thread 25%. The node commits as often as its disk allows, here 2,600 times a second.
- **TLS is not misconfigured.** It is BoringSSL, whose library has the vector AES code. Its native code is 3.3% of the loop. No method of ours has more than 1%.

## Changes on the loop

A temporary patch switched the rule every second of one run. Cells are medians of six to eight seconds. "In the node" is the mean time from the execution of a frame to the write of its acknowledgement.
The slow sockets add 60 us of CPU time to each write (`bench/io-faults.c`), which gives the loop about the write share of a full-size node with standbys.

| Rule | Loop; journal thread, % of a core | In the node, us | Slow sockets: loop, % | In the node, us |
|---|---|---|---|---|
| Before | 28.9; 12.9 | 337 | 52.1 | 662 |
| Append connections write first | 28.9; 12.4 | 363 | 53.3 | 600 |
| Control writes also yield once to a queued task | 29.0; 12.8 | 402 | 52.2 | 503 |
| Only: no read deferral below 0.4 ms | | | 53.2 | 616 |
| **All three** (chosen) | 27.5; 12.9 | 383 | 52.9 | 568 |
| The first two, and a commit interval of about 1 ms | 23.7; 5.2 | 721 | | |

The order gains about 0.1 ms on a busy loop, and nothing on an idle one, where the disk's noise is larger. Control writes do not yield after an iteration of 1 ms, so that an overloaded loop does not delay takeovers further.
The short deferrals were 2,200 parks a second, each followed by a poll. Omitting them saves 5% of an idle loop.

**The commit interval saves a third of the CPU time for at least 0.35 ms, and was not adopted.** At full size a commit already takes about 1 ms, so it would save nothing there, and elsewhere the median matters more.

**Not built: control connections on a socket thread, or several loops.** After the yield, a push delays an acknowledgement by at most one write. A thread would take about 0.1 core off a full-size loop, or half of that with coalesced standbys, and add a wake-up per iteration.
[Receive threads](receive-threads.md) cost half as much CPU time again for that reason. `SocketThread` also has no frame reservations or control budget.

Closed loops show no clear change. In three alternating runs of 4 s on four busy cores, with that day's other changes, `single-append` had medians of 0.52, 0.40 and 0.42 ms in 0.4.0, and now 0.37, 0.46 and 0.41.
`hot-log` had 89,000, 74,000 and 79,000 records/s, and now **53,000**, 86,000 and 80,000.

## Records were written twice

With 32 GiB of memory and a capacity of 20 GiB, the memory tier was 5 GiB, and sorting started at a quarter of the spare space, after about 33 s. With a large disk it started after 55 s. The customer truncates after 60 s.
By these rules, every full-size node rewrote all its records, in bursts that replicas start together. The second burst falls near the zone's loss. That is computed, not observed in those runs.

Sorting took only 2.6% of a core at 24,000 records/s, or 3 us per record. *Wrong guess:* that it was most of the 13 us outside the loop. The journal thread is.

- The default tier leaves at most 2 GiB of the available memory unused, instead of half, and may be half of the capacity. It is 11.9 GiB of 32, so a node sorts nothing below about 125 MB/s.
- Short space now shortens a run at its young end, instead of making records expire earlier.

`FootprintSimulation` has 334 logs, 10,000 records/s and a capacity of 2 GiB. Cells are disk bytes per payload byte, of which 0.24 are padding and headers.

| Retention, s | Old rule: tier of 512 MiB; 1 GiB | New rule: 512 MiB; 1 GiB |
|---|---|---|
| 50 | 2.20; 2.17 | not run; **1.24** |
| 60, which just exceeds three quarters of the larger tier | 2.20; 2.20 | 2.19; 1.89 |
| 135, which fills two thirds of the capacity | 2.38; 2.33 | **2.50; 2.49** |
| 3, with 30 untrimmed logs | 1.29; not run | 1.29; not run |

Neither change gains by itself on a small disk. **A small disk that is two thirds full writes 5% more.** No run refused an append.

Three alternating pairs on an idle 32-core VM have all changes of this entry. The three nodes share one disk, which overstates the cost of sorting.

```sh
bench/run-scenario custom --workload workloads/customer-3s.yaml --node-capacity 7GiB --server-flag --tls --zone-rtt 1500us --logs 2000 --rate 60000 --processes 5 \
  --warm-up 38s --duration 16s --set truncation.retention=32s --set truncation.interval=5s --set takeovers.rate=1 --set finalCheck.logFraction=0.002
```

| | Before | After |
|---|---|---|
| Disk bytes per payload byte, three nodes | 6.4, 6.7, 6.4 | 3.3, 3.2, 3.3 |
| Worst 10 s p99, ms | 8.6, 30.6, 9.7 | 6.1, 7.2, 5.4 |
| Median, ms | 3.95, 4.83, 4.06 | 3.85, 4.29, 3.82 |
| Tails' p99, ms | 12.9, 32.6, 13.1 | 10.0, 11.7, 9.2 |
| Nodes' CPU time per record, us | 48.8, 40.0, 44.0 | **53.5, 44.9, 46.1** |
| The vCPUs' wait for the host, s | 78, 1, 10 | 1, 16, 0 |

**The CPU time rose.** The three nodes' sorting threads had taken 0.3 cores, but the journal threads now take 0.2 more and the loops 0.1, probably because an idle disk commits more often. The first run also spent 0.64 cores on the first touch of the larger tier.

Nodes above 125 MB/s still sort in bursts. Pacing a pass was not built: all logs expire in one scan, so it must move three quarters of the tier while one quarter arrives.
