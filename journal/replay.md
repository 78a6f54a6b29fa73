# Replay through real nodes

Three nodes and the client shared one 32-core VM and one disk. Each figure is one run.

## One log

The target is 500 MB/s. `workloads/replay.yaml` gave 405 MB/s at a load average of 13. That figure
includes the client's JIT compilation and the benchmark's check of every byte on the client's I/O
thread. A program that only counted the bytes read the same 900 MiB three times per process, at a
load average of 10:

| Pages in flight | MB/s |
|---|---|
| 4 of 1 MiB (kept) | 568, 519, 703; in a second process 599, 615, 598 |
| 8 of 512 KiB | 475, 528, 695 |
| 8 of 1 MiB | 460, 564, 823 |

The benchmark with 2 GB instead of 1 GB gave 550 MB/s, and 289 MB/s during CPU steal.

The guess that four pages are too few was wrong: the differences are within the noise. `dd` with
direct I/O reads the journal at 890 MB/s.

An interleaved log cannot reach the target from this disk. A log with a share s of the journal costs
either a request per chunk (30 to 60 MB/s at 1 KB) or the whole journal (890 x s MB/s). Sixteen
interleaved logs, read one at a time, gave 150 MB/s. Only rewriting changes that; see compaction.md.

## 13,334 logs at once

`workloads/cold-replay.yaml`, two writer processes, load average 13 to 15:

| Bulk read threads per node | Last replay ends after | Append p50 and p99 per second, from 2 s after the takeover | Unmoved p99 in the takeover's second |
|---|---|---|---|
| 8 (kept) | 8.3 s | 2.4-5.0 ms, 8-18 ms | 254 ms |
| 2 | 13.2 s | 1.9-2.6 ms, 4-13 ms | 117 ms |
| No replay, with 15-25% CPU steal | | | 110 ms |

Without replay the p50 is 1.8 ms. All three nodes queue on one device here, so 8 threads are a depth
of 24 and 2 threads a depth of 6. A node with its own disk has a depth of 8, close to the second
row, so the default stays. That inference has not been tested on separate disks.

The worst window is set by the takeover's first second, with or without replay, and misses 15 ms.
