Superseded in part by [prefix-release](prefix-release.md): early file release and huge pages are back.

# Deleting the node's mechanisms that gain nothing at the designed load

2027-01-08

## Problem

Release 0.2.0 tuned the node for 800,000 records/s and 40,000 active logs on one machine. The designed load of a node is 100,000 records/s of 1 KB
in about 3,300 active logs, with TLS, from eight writers. Several mechanisms had been measured only at the former shape, or not by themselves.

## Method

Three nodes and all writers ran on one 32-vCPU AMD EPYC VM with one disk. The versions alternated, and each comparison had a new VM.

```sh
bench/run-summary --workload workloads/customer-3s.yaml --processes 8 --logs 3334 --rate 100000 --server-flag --tls
```

CPU time is that of all three nodes per record. Latency is the worst 10 s p99. The first run on a new VM is often slower, because the host
has to back the guest's memory; it always belongs to the old version.

## Results

| Deleted | Net lines | Comparison | Before | After |
|---|---|---|---|---|
| Watermarks and forwarding, which released journal files between checkpoints | 571 | By itself, 22 s after 14 s | 40.2, 37.9, 36.2 us; 7.2, 6.3, 5.7 ms; **59 files** | 40.0, 37.5, 36.1 us; 6.3, 5.5, 5.3 ms; **100, 89, 96 files** |
| Software prefetchers; branch-free loops and their `dontinline` options; checkpoints encoded by tasks; two hand-written hash tables | 458; 19; 224; 221 | The four together, without tails, 14 s after 14 s | 37.0, 28.6, 28.9, 28.4 us; 8.0, 5.6, 4.8, 5.1 ms | 29.0, 28.8, 28.5, 28.4 us; 5.1, 5.1, 5.1, 5.0 ms |
| The same four, and huge pages for the memory tier | 63 | 10,000 logs, three writers, a zone paused and its logs taken over | 39.8, 36.0, 36.1 us; 161, 181, 315 ms; writable in 0.5, 1.2, 1.5 s | 35.5, 35.1, 36.8 us; 156, 169, 248 ms; 0.4, 1.3, 0.4 s |
| Receive threads | 293 | None at this load, where they never start | | |

The four were not measured one by one: their sum is zero within 1%, so only a gain that cancels another's loss could hide in it. The third row's host was
contended (58 to 199 s of CPU wait per run), so it shows only that nothing became much worse.

## What the deletions cost

- **Disk footprint.** A node uses about 1.2 GB more, and its memory tier grows further, because files wait for a checkpoint and a compaction pass.
  Several nodes on a volume that [slows down above 12 GB](disk-footprint.md) reach that limit sooner. In `CompactionScheduleTest`, whose retained span
  is two thirds of the capacity, a store writes 1.21 bytes per journal byte instead of under 1.05. The longest takeover was 332 to 770 ms instead of 259 to 324, and one run's append p99.9 was 100 ms.
  A retention of 60 s was not compared: the simulation of it needed more than 20 GB of heap.
- **Peak rate.** Without receive threads, the loop is 85 to 94% busy at 550,000 records/s, against 65% in 0.2.0. Three runs had a p99 of 14 to 44 ms, against 4.9 to 5.9.
  The nodes' CPU time per record fell from 7.9-8.6 to 6.0-7.0 us. That comparison includes other changes since 0.2.0.
- **Huge pages.** While the tier grows, its allocating threads take 13% of a core for three nodes. With huge pages they took under 8%, or 68% on a new VM.
- **400,000 logs on one node** were not measured again. Encoding checkpoints in tasks had saved [5% of the loop](storage-costs.md) there.

## Kept

| Mechanism | Reason |
|---|---|
| The commit interval and deferred socket reads | They save [10 to 17% of CPU time](commit-interval.md) at rates that the designed double burst approaches. Not measured again |
| `ReadScheduler`, `ReadBatcher`, `TaskRunner`, `ParallelReader` | One cost-based queue was not built. They bound different things: response memory, merging, threads and device depth |
| Zero-filling new files only below 30 MB/s | See below |

## Failed: zero-filling at any rate

An overwrite is faster than a first write: on other machines, files that were filled before the load cut the mean write from 540 to 360 us.
So the rate limit was removed, and measured while the journal grows (`--set truncation.retention=60s`, no tails, four runs each).

| | Before | After |
|---|---|---|
| Mean write in the first five measured seconds, quiet runs | 0.1 ms | 0.1 to 0.2 ms |
| p99 of those seconds, the two quiet pairs | 4.6 to 6.3 ms | 6.5 to 9.5 ms |
| Worst 10 s p99, which includes the start of sorting | 2,015, 3,703, 745, 291 ms | 1,876, 729, 10, 42 ms |

Filling doubles the writes of a disk that three nodes share, and costs about 2 ms. Once sorting starts, that disk is overloaded in seven of the eight runs, less so with
filled files; the cause of that difference was not established. The change was dropped, since it affects only a node's first minutes, until files are reused.
It is worth repeating with one disk per node. Filling gigabytes on an idle node was rejected, because every local cluster would write them.
