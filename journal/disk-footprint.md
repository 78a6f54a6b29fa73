Superseded by [node-deletions](node-deletions.md).

# Disk footprint

The footprint is the number of distinct bytes of data files that a node ever writes.

## Problem

`bench/run-summary --logs 40000 --rate 200000 --duration 20s` runs three nodes of 8 GiB on one disk. Every log truncates each
10 s to its last 3 s. Near the end the disk usually dropped to 500 MB/s at 6-7 ms per write.

**The first conclusion was wrong.** [overload.md](overload.md) said that the disk absorbs a burst of 12 to 16 GB. The limit is
the number of distinct blocks, as with a write-back cache or a thin-provisioned volume. On an idle 32-vCPU VM, three threads
wrote 1 MiB blocks with `O_DIRECT` and `O_DSYNC` for 20 s, each cycling over its own file:

| Files | MiB/s |
|---|---|
| 3 x 0.5 GiB | 2,769-3,881 |
| 3 x 1 GiB | 2,247-3,518 |
| 3 x 2 GiB | 2,516-3,348 |
| 3 x 4 GiB | 949-3,756, with dips |
| 3 x 15 GiB | 1,891-2,578 for the first 11.9 GiB, then 339-624 for 12 s |

Only the last 13 s of the journal, 2.8 GB, hold live records; that is the window. Real nodes had a footprint of 5.1 to 5.6 GB.

## Method

`FootprintSimulation` runs one store in simulated time with the benchmark's appends and truncations, and counts created files,
reads and checkpoints. It gave 5.03 GB for the old code. Its footprint includes three prepared files. After `mvn test-compile`:

```
java -Xmx12g -DuntrimmedLogs=40 \
  -cp 'puffin-storage/target/test-classes:puffin-test-support/target/classes:build/lib/*' \
  io.puffinwal.storage.benchmark.FootprintSimulation
```

For real nodes, a script polled the data directories ten times per second and summed the most blocks that each inode had. Those
runs used 10 cores of a shared 32-core VM, whose disk has no such limit. Every figure is one run.

## Causes

Simulated, 60 s. The middle rows disable one half of the first implementation.

| Variant | Footprint, GB | Checkpoints |
|---|---|---|
| Old code | 5.03 | 23 |
| Release between checkpoints, by the index's low offsets | 5.03 | 23 |
| Exact offsets, release only at checkpoints | 4.03 | 16 |
| Both | 3.05 | 16 |

| Guess | Result |
|---|---|
| A partly trimmed index node keeps its original low offset, and so references dead files | Right, and the main cause. The old code released files only after a compaction pass had unfolded those nodes, and each pass added a checkpoint |
| Files are released only at checkpoints | Right: 1 GB, but only once the offsets are exact |
| Garbage is tolerated even if compaction would copy almost nothing | Right if some logs are never trimmed. Otherwise nothing needs copying |
| The free list is FIFO, and excess files are deleted and created again | Wrong. Eleven simulated workloads deleted one file in all, and without deletions the order cannot change the footprint. Unchanged |

## How to find the oldest live record

| Option | Result |
|---|---|
| Fold young chunks later | Not built. A sparse log would keep its whole window in the root |
| A sketch of the children's offsets in each root extent | Not built. The worst of 40,000 logs sets the bound, which needs about 64 more bits per extent |
| Read the nodes that span the oldest files | Built and replaced. 3.05 GB simulated and 3.2 GB on real nodes, with 2,800 reads per second |
| **Watermarks: every log's end index at up to 12 journal offsets** | 3.19 GB simulated and 3.32 GB on real nodes, with no read |

**The reads were the wrong choice.** They were chosen because they take no heap, and judged by the event loop, whose maintenance
time rose by only 0.8% of its total. But each read cost about 45 us in the reader threads: 38% of a core for three nodes, or a
seventh of their CPU time. On an idle 32-vCPU VM it was 34%, and 78-156% with truncations every 2 s at 400,000 to 600,000
records/s. A first run on tmpfs showed less than half of that. Larger sweeps hardly helped: 3,658, 3,248 and 2,769 reads per
second for 1/32, 1/16 and 1/8 of the journal, at 2.95, 3.05 and 3.22 GB.

A watermark takes 4 bytes per replica, so the heap grows by at most 48 bytes per replica, or 3.8 MB in the benchmark; that is
computed, not measured. A node that writes less than one file in 30 s discards its watermarks.

## Safety

A record whose index is at or above its log's end index in a watermark was not stored at that time, so it lies above the
watermark's offset. That holds for backfill and for a rewritten tail too. A float is rounded up, and an end index that is
recorded late is still an upper bound. `JournalReclaimer` lists the four conditions for a release. Nothing is persisted, and the
format is unchanged.

A new mode of `CrashModelTest` crashes at every third release, with slow writes and frequent trims. Each line below was removed
or weakened in turn:

| Mutation | Failing seeds of 100 in that mode | Failing test in `JournalReclaimerTest` |
|---|---|---|
| No wait until the trims are durable | 16 | Yes |
| Release beyond the checkpoint's start | 14 | Yes |
| Release after a relocation, before its checkpoint | 7 | Yes |
| Watermarks do not follow a log to another slot | 3 | No |
| A float may round down | 0 | Yes |
| An extent that spans the end index is ignored | 68 | Yes |

## Sparse files

One log that is never trimmed blocks every sweep. Each checkpoint therefore estimates the age at which files are at most 1/32
live. While the sweep is stalled, a pass starts once 0.53 to 0.75 checkpoint intervals of journal have passed that age.

The threshold limits what early copying can waste on records that would have expired a little later. It was chosen with the
first implementation and passes of half an interval:

| Threshold | Untrimmed logs | Footprint, GB | Disk bytes per byte | Old code |
|---|---|---|---|---|
| **1/32** | 1% | 4.40 | 1.063 | 5.54 GB, 1.059 |
| 1/16 | 1% | 4.03 | 1.065 | |
| 1/8 | 10% | 4.36 | 1.127 | 6.58 GB, 1.112 |

1/8 also serves a tenth of permanent logs, but would add up to 12% of disk bytes if that tenth lived only a little longer than
the rest. The store cannot tell the two apart.

Two errors showed in tests with 20 logs and 8 KiB files. Without the stall condition, a workload in which every log is trimmed
was compacted. And one record made a file dense and ended the prefix; the margin is now summed over the prefix.

## Results

Simulated. The defaults are 40,000 logs, 200,000 records/s of 1,000 bytes, 8 GiB and 60 s.

| Workload | Footprint, GB | Disk bytes per byte | Reads/s | Checkpoints |
|---|---|---|---|---|
| The benchmark | 5.03 to 3.19 | 1.055 to 1.052 | 410 to 0 | 23 to 15 |
| Truncation every 2 s to 1 s | 2.62 to 1.28 | 1.050 to 1.050 | 0 to 0 | 15 to 16 |
| The same with 1,000 logs | 2.38 to 0.97 | 1.048 to 1.048 | 0 to 0 | 16 to 18 |
| 50,000 records/s | 2.55 to 1.11 | 1.073 to 1.073 | 0 to 0 | 5 to 5 |
| The same every 5 s to 60 s, 64 GiB, 200 s | 9.73 to 4.03 | 1.073 to 1.073 | 3 to 0 | 14 to 15 |
| 500,000 records/s of 100 bytes | 2.58 to 1.24 | 1.454 to 1.456 | 0 to 0 | 18 to 19 |
| 4,000 logs, 20,000 records/s, 512 MiB | 0.41 to 0.40 | 1.460 to 1.484 | 254 to 279 | 47 to 49 |
| 1 log is never trimmed | 5.17 to 4.16 | 1.055 to 1.055 | 402 to 1,111 | 23 to 21 |
| 0.1% are never trimmed | 5.44 to 4.16 | 1.056 to 1.055 | 525 to 1,409 | 24 to 20 |
| 1% are never trimmed | 5.54 to 4.50 | 1.059 to 1.061 | 1,412 to 2,377 | 21 to 21 |
| 10% are never trimmed | 6.58 to 6.85 | 1.112 to 1.113 | 4,031 to 2,696 | 21 to 20 |

A window that is shorter than the checkpoint interval is bounded by the journal that a restart replays. A checkpoint now starts
early if it would release 256 times its own size, which helps only with few logs. Its gain was not measured by itself.

Real nodes with 40,000 logs. The old code ran on tmpfs and the new code on the disk, with other changes between them, so their
latencies are not comparable.

| Workload | Old footprint, GB | New footprint, GB |
|---|---|---|
| The benchmark, for 20 to 45 s | 5.07-5.64 | 3.29-3.32 |
| Truncation every 2 s to 1 s | Not run | 1.17-1.28 |
| `workloads/customer.yaml` at 120,000 records/s for 25 s | Not run | 2.86-2.99 |

Each node wrote 1.06 to 1.07 disk bytes per payload byte. In 20 s of the benchmark, a profile of one node's loop had 556 ms in
checkpoints and 93 ms in watermarks and sweeps; the old code had 630 ms in checkpoints and 100 ms in compaction. The last row is
far above its nominal window of 1.7 GB. It fits a window of 23 s, as if a takeover made a log miss one truncation; that was not
verified.

## Logs that miss a truncation

The six-node fault scenarios of `bench/run-scenario` collapsed at about 12 GB. Their windows total 8.3 GB. A takeover makes a third of
the logs miss one truncation, and those kept every later file for 10 s more. Compaction needs a pass and a checkpoint, and is too late.
`RecordForwarder` writes such records again at the journal's end. That is journaled, so the sweep releases their files as if they were trimmed.

The question is when to forward. `FootprintSimulation -Dlogs=20000 -Drate=100000`, without a fault for 30 s, and with
`-Dseconds=60 -DtakeoverSecond=30`. It writes a full state entry per record, so its disk bytes are above a real node's.

| Rule | No fault: GB, disk bytes per byte | Takeover |
|---|---|---|
| The lag exceeds that of the last unforwarded sweep; the limit grows with each forwarding (ac5fd30b) | 2.01, 1.146 | 2.82, 1.142 |
| The watermark is 1/16 older than the mean lifetime that trims show; one file between attempts | 1.91, 1.107 | 2.99, 1.118 |
| **The same; attempts repeat at once, and late trims do not count in the mean** | Forwards nothing | 2.18, 1.137 |

- The first rule started with too low a limit, so a steady load forwarded 4% of its bytes. Any span above 1/6 live raised the limit to the
  current lag, and stragglers then kept it there.
- The second row was worse because a fold merges forwarded chunks with an older node. The log then blocks the sweep again, with a few records.
- The mean lifetime had been damped per log, which made it 2.6 s in place of 10 s when every trim removes one record. Only a log's own class is damped now.
- A workload whose logs are always late would forward forever, so a budget limits it to 1/32 of the written bytes.

Real nodes in `zone-kill`, one run each on 20 cores of a shared 32-core VM. A file has 32 MiB. Neither run slowed the disk: writes took
0.1 to 0.5 ms, and 1.4 ms in one second of the last.

| Rule | Before the fault, GB | At the end, GB | Most files of a surviving zone; 97-103 before the fault |
|---|---|---|---|
| First | 9.9 | 13.6 (50 s) | 141 |
| **Last** | 10.2 | 12.7 (46 s) | 113 |

**That is still above 12 GB.** The takeover moves load between the two nodes of a zone, and one cannot use the other's free files. A restarted
node stores its repaired records beside its old ones. The second run's worst p99 was 225 ms against 45 ms, in the two seconds after the kill. Two store benchmarks
were filling tmpfs on other cores then, and forwarding had hardly started, but the cause was not established.

## What remains

- With untrimmed logs, a release needs a pass and a checkpoint, so the footprint is 1.4 GB above the window. Journaling the
  relocations would remove the checkpoint. Above 1/32 of long-lived bytes the old garbage limit applies.
- The benchmark no longer compacts, so it no longer has the [slow second of a first compaction](warm-up-latency.md). The cause
  is not fixed for other workloads. On busy cores the warm-up committed 487 records and started no pass.
- `SpaceTest.boundsGarbageAndFilesWhileTwentyCapacitiesAreWritten` failed once during this work: a large trim followed its log's
  snapshot while the journal was at its peak, and the next checkpoint waited for a group commit. A due checkpoint now starts when
  the last one ends. That also shifts the test's schedule, so the bound was [checked under 5,900 schedules](final-review.md#the-garbage-bound).
