# Prefetching the live rows again

2027-01-09

## Problem

Since receive threads and prefetchers were [deleted](node-deletions.md), 550,000 records/s [overloaded three nodes](figures-0.3.md#against-020) in five of six runs.
I had blamed the receive threads and the disk. A profile showed that bytes are under a fifth of the loop, and that most of the rest is cache misses that do not overlap.

This is one run of `bench/run-scenario peak --rate 500000` with async-profiler, on 32 vCPUs. The loops were 95% busy. The load has 20,000 truncations/s.

| Part of a loop | ns per record |
|---|---|
| Socket reads, both checksums and the copy | 354 |
| Slots and rows of a frame; its watermark; digests | 176; 98; 32 |
| Journal entries; pending chunks; folds | 102; 116; 144 |
| A truncation's acceptance; commit; round; trim | 114; 50; 60; 143 |
| Checkpoints | 82 |
| Sending; the handoff to the disk thread | 96; 81 |
| The rest | 260 |
| Total | 1,906 |

## Method

Two runs of nearly the same code took 1,872 and 1,165 ns, and their unchanged parts differed by as much. Separate runs therefore cannot show a gain of 5%.
Each frame instead drew one of four variants at random, behind a method of its own, so that one profile compared them under the same conditions.

## Options

| Variant | Slots and rows | Watermark | Entries, chunks and folds | A whole frame, ns per record |
|---|---|---|---|---|
| As it was | 170 | 89 | 352 | 1,047 |
| One loop per table, without further loads | 130 | 76 | 346 | 995 |
| **Also a loop that only loads both ends of each row's header** | 92 | 55 | 343 | 922 |
| Also loading the next chunk's line, and the roots that are about to fold | 172 | 50 | 255 | 890 |

The third gains 7% of the loop. The kept form has the slot loop and the loading loop, in about 20 lines. The fourth gains under 2% more, and needs access to three more classes.
A truncation also searched the index for records that it does not have, which was 1% of the first profile.

| Not kept | Result |
|---|---|
| Folding sparse logs after 32 chunks instead of 8 | Scaled by the unchanged parts, folds and trims fell by about 130 ns, and checkpoints rose by 75. It [triples the index's memory](storage-index.md#roots-of-sparse-logs) |
| Reading a truncation's index at its commit, so that the round visits no replica | Not built. It could gain 2%, but a join may replace the replica's state before the round |
| Receive threads | Not restored. They take a quarter of the loop's work for [half as much CPU time again](receive-threads.md), at five times the designed load |

## Result

A fresh VM with 32 vCPUs, alternating, 0.2.0 first: `peak --rate 400000`, then `peak --rate 550000 --duration 14s`. No append failed, and every check passed.
The vCPUs waited 36 s for the host in the first run of 0.2.0, and under 2 s in the others. The build without this change did not run on that VM.

| Measure | 9ff66016 | Now |
|---|---|---|
| 400,000/s: p99, ms | 9.34, 5.18, 4.51 | 6.59, 5.02, 6.14 |
| Worst 1 s p99 | 18.2, 10.1, 10.4 | 30.5, 13.8, 18.4 |
| Node CPU, us per record | 11.3, 10.6, 9.95 | 7.14, 6.36, 7.12 |
| 550,000/s: p99 | 6.72, 6.75, 5.86 | **24.8, 594**, 8.26 |
| Node CPU | 8.71, 8.76, 8.47 | 6.56, 6.39, 5.87 |
| Loop, % busy | 69, 70, 66 | 95, 96, 86 |

**At 550,000 records/s the nodes keep up, but 0.2.0 still has the better p99.** The two slow runs began with a backlog from the warm-up, which a loop with 5% of reserve takes seconds to drain.
