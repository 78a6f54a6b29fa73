# Removing the regressions against 0.2.0 on one machine

2027-01-08

## Problem

[Against 0.2.0](figures-0.3.md), the p99 at 400,000 records/s had risen, a slow disk stalled the nodes for longer, and nodes on VMs used more CPU time.
There were three causes: the disk footprint, trims that blocked the event loop, and small pages.

## The footprint

At 150,000 records/s a node had 117 files of 32 MiB, against 78 in 0.2.0. Its memory tier grew with them. A partly trimmed index node still
referred to the files of its trimmed records, so only a compaction pass and a further checkpoint released those.

| Option | Assessment |
|---|---|
| Restore [watermarks and forwarding](disk-footprint.md) | 571 lines |
| Checkpoint three times as often | Checkpoints already take 3% of a node's CPU time, and the index nodes would still keep the files |
| Replace a trimmed node by its children | The root grows, and is folded and written again |
| **Raise the node's low offset at the trim, and release the prefix below all roots** (chosen) | About 170 lines |

Reading those nodes had [once been rejected](disk-footprint.md), because a sweep read them when they were old, from the disk. At the trim, the node is at most as old as the retention,
so it is in the memory tier. Where it is not, compaction releases the files as before.

| `FootprintSimulation`, 60 s | Created files, GB | Reads/s | Checkpoints |
|---|---|---|---|
| Only checkpoints and compaction, [as measured then](disk-footprint.md#results) | 5.03 | 410 | 23 |
| Watermarks, likewise | 3.19 | 0 | 15 |
| Exact low offsets; the prefix is released only if nothing was archived since the checkpoint | 4.06 | 0 | 17 |
| **Exact low offsets; the prefix ends at the lowest relocated offset** | 3.36 | 0 | 17 |

The last two rows include 0.3 GB of reserve files that are never written. Real nodes now have 81 files, of which about nine are that reserve.

- The third row was a wrong guess: that short-lived logs archive nothing. After 30 s, a rarely written log counts as long-lived, and its sorting disabled the release.
- The first sweep visited every log, and took 3.5% of a node's CPU time. The log table now keeps a lower bound per log, which each trim updates. The sweep no longer appears in a profile.
- Forwarding stays deleted. A log that misses a truncation keeps later files until a compaction pass.
- A start verifies the index nodes that span released files. A killed node served again after 7.5 and 8.3 s, against 9.3 and 7.0 s before, and 6.3 and 7.6 s in 0.2.0.

A restart needs no released file, because the file precedes the checkpoint, its trims are durable, and its relocations are in that checkpoint. Each condition was removed in turn:

| Mutation | Failing cases of `CrashModelTest`, of 300 |
|---|---|
| No wait for the trims to be durable | 26 |
| Release beyond the checkpoint's start | 115 |
| Relocations are ignored | 16 |
| Relocations before a running checkpoint are ignored | 13 |
| The low offset ignores the first child | 118 |
| The low offset ignores the other children | 5 |

## Trims blocked the event loop

The footprint was not the cause of the p99: with only that change it was 10.6, 8.2 and 8.5 ms, against 5.4, 8.0 and 4.5. Huge pages did not help either (6.7, 8.2, 11.4).
The p99 alternated with the 2 s truncation interval, and a profile showed a quarter of the loop in truncations. `RecordReleaser` applied 256 trims per response, inside the socket's
handler, and one read can hold eight responses. Each trim is now a task of a scheduling group.

## Huge pages

They are back, as in 0.2.0. On an 8-vCPU VM at 150,000 records/s, the allocating threads of three nodes took 26 to 27% of a core instead of 37 to 40%, while the tier grew.
The nodes took 18.6, 18.7 and 18.1 us per record, against 21.6, 19.5 and 18.9. At 400,000 records/s the journal threads took 27 to 28% instead of 30 to 33%.

## Result

One 32-vCPU VM, alternating, 0.2.0 first: `bench/run-scenario peak --rate 400000 --duration 14s`, then `bench/run-scenario cpu`. The new commit also has
other changes of that day, among them a cheaper lookup of a truncation's replica. The output of these runs was cut before their verification counts.

| Measure | 0.2.0 | Now |
|---|---|---|
| 400,000/s: worst 10 s p99, ms | 5.34, 4.38, 4.22 | 5.38, 5.76, 4.61 |
| p99.9, ms | 12.7, 7.0, 8.0 | 8.7, 7.9, 6.5 |
| Node CPU, us per record | 10.5, 9.97, 9.79 | 6.80, 6.77, 6.46 |
| `cpu`: failed appends | 4,856; 24,114; 120,825 | 0; 62,705; 7,967 |
| First second with a p99 above 50 ms | 3, 3, 3 | 3, 4, 3 |
| Median, ms | 45, 11, 2.6 | 33, 14, 9.8 |
| Node CPU, us per record | 8.45, 8.56, 7.83 | 7.08, 7.07, 7.20 |

Both versions stall in `cpu`, when the disk's write time rises to 7 ms. Its live records alone span 10 GB of a disk that slows down near 12 GB.
At 400,000 records/s the p99 is still up to 1.4 ms higher, with a third less CPU time. The loop is 73% busy, against 58% beside receive threads.

## What remains: 550,000 records/s

A second VM ran `peak --rate 550000 --duration 10s` and `cpu --rate 150000` on 5818fbd3, which has later changes too. No run found a violation.

| Measure | 0.2.0 | 5818fbd3 |
|---|---|---|
| 550,000/s: p99, ms | 6.56, 11.1, 5.31 | **inf, 1,491, inf** |
| Acknowledged/s | 550,000 in each | 529,000; 544,000; 480,000 |
| Failed appends | 0, 0, 0 | **82,185; 0; 689,766** |
| Loop, % busy | 70, 76, 65 | 97, 93, 96 |
| 150,000/s: worst 10 s p99, ms | 4.96, 3.81, 4.58 | 3.97, 3.68, 3.74 |
| Node CPU, us per record | 14.1, 12.9, 14.0 | 14.3, 13.3, 14.0 |

**This regression is not removed.** Without receive threads the loop saturates at this rate, and the result is worse than the 14 to 44 ms [measured after their deletion](node-deletions.md).
Whether the VM or later changes cause that difference was not isolated. The next steps are receive threads as a start-up setting, or cheaper truncations, which visit a replica four times.
At 150,000 records/s the CPU time equals that of 0.2.0, twice the target.

## Where the CPU time goes at 150,000 records/s

One node on an 8-vCPU VM, 20 s into the measurement, with async-profiler. The first sweep is included.

| Part | % |
|---|---|
| The journal thread: writes, flushes and its wake-ups | 20 |
| The loop's system calls and wake-ups | 17 |
| Live rows, index roots and folds, which are mostly cache misses | 20 |
| Truncations | 7 |
| Checksums and the copy into the journal | 6 |
| The first sweep; checkpoints | 3.5; 3 |
| Compilers | 5 |
| The rest, in parts below 2% | 18 |

No single part is worth a third, which the target of 7 us would need. The first two rows follow the number of commits, so only a longer commit interval, and thus latency,
or writes without a thread hand-off would reduce them. Neither was tried. Attaching the profiler to a running node deoptimized it and gave a useless profile; load it at the start.

## Reads

One cost-based disk queue was considered and not built. `ReadScheduler` keeps disk reads from holding the response memory, `ReadBatcher` merges neighbors, `TaskRunner` shares
the device among groups, and `ParallelReader` gives one scattered read, or a start's verification, more than one request at a time. A merged class would need all four rules.
These parts were redundant, and are deleted:

- The queue and the thread limit of reads from memory, which the node's read permits already bound.
- The clearing of every read buffer, which was a tenth of the read threads' time. Only ranges that no file has are zeroed.
- The sorter's reads of index nodes on the loop, and two columns of the log table.

`bench/run-scenario reads replay replay replay --megabytes 1400 --rate 0` on one 8-vCPU VM, in MB/s:

| Version | `--cache-size 256MiB` | `2GiB` |
|---|---|---|
| Before | 542, 613, 643; 554, 639, 627 | 627, 811, 743; 566, 766, 801 |
| After, with huge pages | 621, 688, 721; 627, 677, 661 | 738, 791, 880; 689, 726, 792 |
| 0.2.0 | 599, 716, 776; 764, 808, 845 | 659, 762, 890; 760, 962, 1,076 |

The three deletions were not measured one by one. In the second round 0.2.0 was about a fifth faster, and the cause was not found.

The frame checksum of pages was about 2% of the samples of replay and sorting together, and stays. One node serves six times the 100 MB/s that it needs to replay a lost zone in 10 s at
300,000 records/s, although without TLS or live load. So its copies are unlikely to be what limits that replay. It was not measured again on separate machines.
