# Reads beyond memory: sorted runs or shared scans

## Problem

A mean log's consecutive records lie megabytes apart in the journal, so each one outside the cache cost a disk request. Release 0.1
replayed 25-40 MB/s, repaired 5-9 MB/s of 100 B records, and needed 14 hours to scrub 100 GB. [compaction.md](compaction.md) had
rejected an early rewrite, but that one ran on the event loop, sorted 128 MiB at a time, and copied short-lived records too.

## Both, measured

Sorted runs are commit 5e8733f. Shared scans are commit fbe2080 with `-Dpuffin.storage.sharedScan=true`: all pending cold reads wait
for one circular scan in windows of 32 MiB, which skips what no read needs.

`bin/bench-storage replay DIRECTORY -Dlogs=3334 -Dcache=256MiB -Dwrite=1280MiB -Drate=200000 -Dcapacity=26GiB`, on one 8-vCPU VM on
a shared host, during 100,000 appends/s. Rates are MB/s, with the appends' p99.

| | Sorted runs, 64 reads, two runs | Shared scan, 256 reads | Shared scan, 4,000 reads |
|---|---|---|---|
| A third of the logs | 701, 673 (23, 20 ms) | 64 (8 ms) | 101 (15 ms) |
| The hottest log, 4 reads | 674, 1,017 (7, 7 ms) | 90 (9 ms) | 69 (15 ms) |
| All logs, as a source of repair | 854, 1,239 (12, 23 ms) | 63 (8 ms) | 108 (12 ms) |
| Disk bytes per long-lived payload byte | 2.0 | 1.06 | 1.05 |

**Sorted runs are the choice.** The scan was a first version and was not profiled: it reads index nodes that lie ahead of its window
one by one, and one thread parses. But its bound is the disk's bandwidth times the requested share of the journal, and that share
is limited by the memory for outstanding reads, so it falls as the retained data grows. One new owner's replay would wait for a
scan of everything. The p99 of sorted runs in this table had another cause, found later (see below).

## Decisions within sorted runs

- **A log moves whole** when its oldest record is about to be evicted, instead of one journal range at a time. Its run then spans three
  quarters of the memory tier. Sorting fixed ranges was not built.
- **Retention is predicted from trims.** A tier of 2 GiB holds 2.5 s at 800,000 records/s, so "outlives the tier" alone would double
  the disk traffic of a workload that truncates after 3 s.
- **Tasks work on a copy of the index root.** The loop installs the result only if the log was merely appended to or trimmed meanwhile.
  Tasks read the memory tier without a lock, and check its start offset after copying.
- **Runs are not merged again**, which would cost a third write. With 200 MiB for 40,000 logs, replay therefore reaches only
  194-332 MB/s.
- **Checkpoints and the folding of journal extents stay on the loop**, because they read its state. Checkpoints take 2-11% of it.

## What failed

| Observation | Cause | Change and result |
|---|---|---|
| Append p99 of 16-25 ms during replay | First guesses were the device queue and thread starts. Smaller requests, half the threads and smaller archive writes all kept the stalls. A flight recording showed the loop waiting 20 ms for a pooled arena's lock while a task touched a new 4 MiB chunk | An allocator with a lock-free release: 20.8 to 6.1 ms with 10 GB |
| Replay at 105-113 MB/s in two runs | Probably the growing tier, which evicts early while first touches are slow | Expiry follows the tier's actual size: 326 and 329 MB/s. Other runs of that workload had reached 415-707 before, so the change may also shorten runs needlessly |
| A gigabyte of large arrays per second | Stale sizes filled the buffer pool | It evicts other sizes. Not measured by itself |
| After a restart, the same 380 KB of nodes were rewritten 40 times per second | A node lay in memory although its records did not | Passes from memory replace only the ancestors of moved chunks |
| Refusals at 10.1 GB live of 15 GiB, at 400,000 records/s | Sorted records exist twice until their journal files are released | Runs shrink with the free space: 12.2 GB |
| A cluster with 3 s of retention on one 8-core VM had a worst p99 of 28-7,471 ms, against 4-2,785 ms without sorting, in six runs each | Probably passes before the first trim, and first trims that removed little and so looked like long retention | Nothing is sorted in a load's first 4 s, and a first trim uses the log's age. With a delay of 5 s, five runs had 5.9-13 ms |
| Gathering 100 B records spent 55% of its time copying from the tier | Cache misses | Prefetching 64 extents at a time. Its gain was not measured |

At a million 100 B records per second, beyond what that VM's loop sustained, sorting fell behind and replay reached only 24-113 MB/s
while the backlog lasted. Loads [now run in parallel](#sorting-a-backlog-sooner).

## Store figures at two sizes

`bin/bench-storage` produced these. The replay rows are of a3b91b0, except the large one with 100 B records. That row, `repair`, `resume` and the
large `scrub` are of a build shortly before 36d951b; the small `scrub` and `backlog` are of about 8a8bf16. All precede beebb75, whose
4 s delay of the first sort makes the start of a small fill a backlog, so the manual omits the small size.

These are single runs on 8-vCPU AMD EPYC VMs on shared hosts, whose ext4 disks wrote 1.4 GB/s and read 2.2 GB/s
sequentially. Repeated runs differ by up to a factor of 2.5. The options were `-Dcapacity=26GiB` and `-Drate=200000`, or
500000 for 100 B records. Small is `-Dcache=200MiB -Dwrite=1000MiB`, and large is ten times both. Rates are payload MB/s.
The time in parentheses is the p99 of 100,000 concurrent appends/s.

| `replay` of records that have left memory | A third of the logs, in random order | All logs, in repair order |
|---|---|---|
| Small, 3,334 logs, 1 KB | 976 (9.1 ms) | 1,290 (6.3 ms) |
| Small, 3,334 logs, 100 B | 857 (13.6 ms) | 1,182 (4.5 ms) |
| Small, 40,000 logs, 1 KB | 324 (10.0 ms) | 379 (7.3 ms) |
| Large, 40,000 logs, 1 KB | 1,224 (6.1 ms) | 1,294 (6.0 ms) |
| Large, 40,000 logs, 100 B | 1,252 (15.7 ms) | 1,885 (3.5 ms) |

| Scenario | Small | Large |
|---|---|---|
| `repair`: ingest of 1 KB records | 994 (6.2 ms) | 1,141 (7.7 ms) |
| `repair`: ingest of 100 B records | 850 (8.9 ms) | 986 (6.5 ms) |
| `scrub`, without appends; this extrapolates to 6 TB a day | 71 | 70 |
| `backlog`: time to sort everything after a restart, without appends; 3,334 and 40,000 logs | 10 s | 56 s |
| `resume`: appends refused after a full store's largest log is truncated, at 1.5 and 15 GiB of capacity | None | For 0.15 s |

## Sorting a backlog sooner

Through real nodes, cold replay of 3 GB reached only 119 MB/s, a tenth of the store's figure. The fill of 450 MB/s outpaces the sorting on a
shared disk, so the replay probably read a backlog. Three changes followed together. Each was later switched off by itself, with
`bench/run-reads replay replay --megabytes 1400 --cache-size 256MiB` on an idle 32-core VM. The sorting time is the number of seconds with disk reads after the fill.

| Variant | Sorting time | Two replays, MB/s | Their live p99, ms |
|---|---|---|---|
| All three | 6 s | 1,056, 875 | 7.3, 10.3 |
| A log without a trim counts as short-lived for 30 s, instead of twice its neighbors' lifetime | 6 s | 1,117, 1,152 | 6.5, 5.9 |
| One chain of loads, copies and writes instead of three | 9 s | 874, 1,040 | 9.0, 6.9 |
| Pages are copied into the send queue | 6 s | 905, 912 | 7.0, 8.5 |

Parallel loads sort a backlog 1.5 times as fast. Sending without a copy gains about 10%, which is within the spread. The retention rule gained
nothing here, because this backlog was sorted before the live load's first trims; it needs a longer backlog to matter, and that was not run.
**No single switch reproduced the 119 MB/s**, so a slow disk may have contributed. The same 3 GB now replay at 1,033 and 1,213 MB/s.

With 10 GB the replay reaches 1,371 MB/s, and the node's bulk thread is then 97% busy. A second one is the next step.

## Logs that start together are sorted together

With 60 s of retention, a 6 GiB tier and 100,000 records/s, every log became due in the same second. All three nodes wrote 4.5 GB in 8 s, and the
p99 per second rose from 3 ms to 6-10 ms on their shared disk. That is within the target and was left. Pacing a pass to end just before
the eviction would remove most of it.
