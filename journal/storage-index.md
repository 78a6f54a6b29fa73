# Index and checkpoints

Conditions of the measurements: see storage-layout.md.

## Problem

Node memory has to follow the number of logs, not the retained records, and restart time the
checkpoint interval, not the data. With 40,000 interleaved logs nearly every journal file holds
nearly every log, so any per-file structure in memory, or per-log list of files, grows with the
data: a terabyte is a billion locations.

## Options

Only the last was built; the other columns are estimates.

| Option | Memory | Why not |
|---|---|---|
| All locations in memory | 12 bytes per record, 12 GB per TB | Unbounded |
| A sorted footer per file | Small | A read has to search every file in the log's time range |
| An LSM tree or RocksDB | Bounded | A second log, compactor and recovery path; threads and native I/O that the simulator cannot run |
| A backward pointer in each entry | Constant | One dependent read per record, and relocation has to rewrite chains |
| **A tree per log, root in memory, nodes in the streams** | Logarithmic per log | |

An extent is a window onto an immutable chunk or node. Trimming, cutting a tail, dropping a damaged
record, backfilling and relocating are therefore one operation on the root: clip the extents that
overlap a range. None reads the disk or rewrites a node. A node covers only contiguous records, so
the stored ranges are known without I/O. Nodes travel in the group commit that is written anyway,
and a restart does not replay them: it rebuilds the root from the chunk entries.

The price: a partly trimmed node keeps its oldest file referenced, and its size is interpolated.
Compaction resolves both by replacing the node with its children.

## Checkpoints

A checkpoint is a snapshot entry per log in the journal, a few logs per event loop task, with no
barrier and no separate file. Replay ignores a log's entries until its first snapshot, and ignores
its later snapshots, which belong to an unfinished checkpoint and may point to archive bytes that
never became durable.

The same pass marks the referenced files and sums the live bytes. There are no persistent reference
counts or file summaries whose damage could release live data, and a trim needs no index read.

The interval was first only in bytes. With 100-byte records 1 GiB is about 8 million writes, and replay
time and memory follow writes, so there is also a limit of 2 million writes.

## Measurements

40,000 logs, Zipf 0.8, one 1 KB record per write, no trimming:

| Stored | Heap, benchmark included | Restart |
|---|---|---|
| 3.0 GB | 113 MB | 2.16 s |
| 30.2 GB | 138 MB | 1.04 s |

Restart time depends on the distance to the last checkpoint, not on the data. The heap grows by
1.22x, and by 1.07x when the 256 MiB cache is counted.

Idle logs are folded again with a fanout of 4, and their arrays are shrunk. 400,000 idle logs with
five records each on average take 359 bytes per log, id and state included. A first measurement of 10
bytes was wrong: the load generator still referred to the logs that it was meant to subtract.

## Roots of sparse logs

A real node's live heap grew from 76 to 113 MB with ten times the records. With more history, nearly
every log's array reaches the size that 31 chunks need. A model of the array capacities for 40,000
logs with Zipf 0.8 explained 34 of the 37 MB, and ranked the options:

| Chunks and nodes per fold; growth | Model at 1, 10 and 100 million records, MB | Measured node heap |
|---|---|---|
| 32 and 32; by half | 21, 55, 97 | 76 to 113 MB, 1.48x (ZGC) |
| 8 and 8; by half | 13, 23, 35 | 59.2 to 72.2 MB at 9x the data, 1.22x (G1) |
| 8 and 4; by half | 13, 22, 33 | |
| **8 and 4; by 4 extents** | 12, 19, 27 | 57.8 to 68.4 MB at 10x, 1.18x (G1) |

Only a log whose last chunks are 256 KiB apart folds early. Each of its chunks is a disk request
anyway, and nodes add a sixth. Dense logs are few, and keep the fanout of 32. The format is unchanged.
The store's loop took 0.98-1.03 us per record with the second row and 0.91-1.01 before.

Early folding harmed a node of 512 MiB, which compacts all the time. In `run-endurance
mixed-lifetimes --duration 120s` it refused 6,301 appends, which the quorum hid. On an overloaded host
it refused 28,873 and appends failed, before checkpoints also caught up when space is short. The old
code refused none. Stores below 4 GiB keep the fanout of 32, and that run again refused none. A larger
store that is as full and as busy was not measured.

## What a checkpoint costs the loop

At 120,000 records/s on 40,000 logs, a profile showed 104 to 131 ms of CPU per checkpoint of 80,000
replicas, within 0.3 s. That took the loop from 69% to 95%, on all replicas at once, because they
count the same bytes. The three seconds with a checkpoint had a p99 of 45, 14 and 29 ms; the median
second had 9 ms.

A checkpoint now writes 64 logs per millisecond and takes 1.5 to 2 s, at most 11% of the loop in any
100 ms. It catches up if the journal grows by a quarter of the checkpoint limit meanwhile, and sooner
when little space is free. Each one starts at a random 70 to 100% of the limits.

**The gain in latency is unproven.** At 150,000 records/s on 24 cores, the old schedule had 7 of 30
seconds above 15 ms, and the new one 6, with a little more steal. A second run of the new one was
lost to steal. Single seconds of 20 to 35 ms have another cause, which was not found.

## Restart of a real node

From starting the process after SIGKILL until it votes in all partitions. Only one node could hold
30 GB on this disk, so the old journal files of its two peers were replaced with holes; no restart
reads them.

| Stored | Replicas | Appends meanwhile | Seconds |
|---|---|---|---|
| 1.0 GB | 80,000 | None | 3.5, 3.75 |
| 10 GB | 80,000 | None | 3.7 |
| 33 GB | 80,000 | None | 4.7 |
| 31-32 GB | 80,000 | 100,000/s | 5.7, 4.55 |
| 39 GB | 133,000 | None | 4.8, 4.8 |
| 37-38 GB | 133,000 | 100,000/s | 6.0, 6.55 |

In the last two rows, starting the JVM took 1.2-1.3 s, the warm-up 2 s, loading the replicas and
ZooKeeper 0.5-0.7 s, and joining 0.9 s idle or 2.1 s under load. The journal is replayed during the
warm-up, and outlasted it in two of seven restarts, by 0.4 and 0.5 s. Under load the target of 5 s is
missed, by time that follows the replicas and not the data.

## Paced checkpoints on a small, busy node

`run-endurance mixed-lifetimes` at its full 160 s first ended with 8,284 refused appends, beside another benchmark, which looked like
a regression. Old and new code then ran at the same time on 16 cores each: 93dcd21 refused 65,186 appends and the new code 95,943.
Alone on the machine the new code refused none. So contention causes the refusals in both; one pair of runs cannot show whether the
new code is worse.
