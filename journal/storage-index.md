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

A checkpoint is a snapshot entry per log in the journal, 256 logs per event loop task, with no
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
