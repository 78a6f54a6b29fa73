Superseded in part by [node-deletions](node-deletions.md): the checkpoint tasks and watermarks are deleted.

# What the store's maintenance costs the event loop

## Problem

Only appends and seals should run on the loop. In a profile of `bench/run-scenario many-logs --rate 250000`, checkpoints took 16% of it and
the sorter's scans 7.5%, and each copy of the log list stalled it for 20 ms. Every figure is one run on a shared 32-core VM.

## Checkpoints

A snapshot must enter the journal while it is current, because a replay applies only the entries after it.

| Option | Result |
|---|---|
| Twice the checkpoint interval on small capacities | Dropped: it breaks the bound on the replay in `CheckpointScheduleTest` |
| A lock per group of logs | Not built. A descheduled task would stall appends |
| A second log table that a thread keeps current from the journal | Not built. It doubles the heap and the work per append |
| **A task reads the logs optimistically, and the loop validates** (`SnapshotBuffer`) | Below |

**Safety.** The loop reads each log's version before it submits the task, and again when it copies the snapshot. Every write changes the
version. If both are equal, the task's reads had no concurrent write, so no fence is needed. Otherwise the loop encodes that log itself. Files are marked from
the task's copy only after that validation. The task must not read the version: it could see the new one beside half of the write.

`bin/bench-storage short DIRECTORY -Dlogs=400000 -Drate=150000 -Dwrite=6GiB` on tmpfs, sampled CPU time in the last 33 s, beside builds:

| | Checkpoints on the loop, ms | In tasks, ms | Folds, ms | Whole loop with the generator, ms |
|---|---|---|---|---|
| Before | 1,335 | 0 | 680 | 14,180 |
| After | 635 | 1,055 | 735 | 13,435 |

A second pair on 10 reserved cores, with one more field prefetched, had 1,415 ms on the loop before and 775 ms after.

I expected a fifth, and got half. Two passes over the logs' objects remain, and the total CPU time rose by a quarter. Versions in a dense
array would remove those cache misses. **Folds are still on the loop**, at 0.15 us per record.

## Scans of all logs

| Change | By itself |
|---|---|
| Watermarks read end and trim indexes from arrays by slot | Recording and sweeping take 105 ms in the profile above. Not measured before |
| The sorter skips short-lived and empty logs by such an array | 65 ms in that profile |
| The log list is copied as `Object[]`, since a typed array checks every element's class | Not measured after |
| Short encodings for adjacent appends and small chunks, and folds without an object per extent | Not measured |

## Compaction of records that are about to expire

`many-logs` at 400,000 records/s ran for 12 s, and collapsed when a compaction pass took 28% of the loop. Its window is two thirds of the
capacity, so the rule that keeps a quarter free started passes over files that trims would have released a second later. That rule now applies
only if the oldest files are [overdue](disk-footprint.md#logs-that-miss-a-truncation). The garbage bound and the rule for a nearly full node are unchanged.

| Disk bytes per byte | Before | After |
|---|---|---|
| `FootprintSimulation -Dlogs=200000 -Drate=195000 -Dcapacity=4200MiB -Dcache=1GiB -Dseconds=25` | 1.124; 1,639 reads/s | 1.084; no read |
| `-Dlogs=50000 -Drate=50000 -Dcapacity=1GiB -Dcache=256MiB -Dseconds=40`, which is nearly full | 1.871 | 1.478 |
| `CompactionScheduleTest`, per journal byte | 1.21 | 1.01 |

The price: if trims stop on such a node, it has less free space left for the first pass. The real scenario was not run again. A pass that does start
still visits every log on the loop.
