Superseded by [sorted-runs](sorted-runs.md) and [space-reclamation](space-reclamation.md).

# Compaction: write once, or rewrite early

[sorted-runs.md](sorted-runs.md) and [space-reclamation.md](space-reclamation.md) replace both decisions of this entry.

Conditions of the measurements: see storage-layout.md.

## Problem

The mean log's records are scattered over the journal, so a cold replay costs one disk request per
record. Rewriting all records sorted by log while they are still cached makes replay faster, but
writes everything twice.

## Both, measured

The variants share all code except the trigger. Write-once is commit c51b17d. Early rewrite is
commit 56eaf5d, which compacts the journal whenever half the cache has been filled.

`bin/bench-storage replay DIRECTORY -Dwrite=1GiB -Drate=100000 -Dcapacity=16GiB -DwindowSeconds=5`,
40,000 logs, Zipf 0.8, one run each, back to back:

| | Write once | Early rewrite |
|---|---|---|
| Disk bytes per payload byte | 1.06 | 2.15 |
| Event loop CPU per record, appends only | 2.8 us | 4.8 us |
| Append p99, appends only | 16 ms | 17 ms |
| Append p99 during the mass replay | 11 ms | 36 ms |
| Cold replay of the hottest log, one read at a time | 69 MB/s | 167 MB/s |
| Cold replay of 13,334 logs, 441 MB | 15.0 s | 3.8 s |

That machine was overloaded. The same command with the read throttle, and the same trigger applied
to the later code, two alternating runs each on 12 cores:

| | Write once | Early rewrite |
|---|---|---|
| Disk bytes per payload byte | 1.09, 1.09 | 2.15, 2.16 |
| Event loop CPU per record, appends only | 3.1, 3.0 us | 6.2, 4.3 us |
| Append p99, appends only, second window | 1.8, 4.5 ms | 68, 8.1 ms |
| Append p99 during the mass replay, first window | 10.9, 6.7 ms | 8.4, 9.4 ms |
| Cold replay of the hottest log | 165, 174 MB/s | 665, 513 MB/s |
| Cold replay of 13,334 logs, 441 MB | 7.8, 8.0 s | 2.1, 3.3 s |

**Write-once is the choice.** Early rewrite replays three to four times faster, but it doubles the disk
traffic and adds 70% of CPU for every record, although most records are trimmed without ever being
read cold. Append latency and disk bytes rank above replay time. Its gain is also limited by the
cache: 128 MiB over 40,000 logs is three records per log and pass.

The cost is real: scattered records replay at the disk's request rate, 30,000 to 60,000 per second
here. A workload that often replays long retained histories would do better with the other variant.

## Compaction follows the index

A pass picks a prefix of one stream and, for each log, reads that log's records in the prefix by
the ordinary read path and appends them to the archive. The cost follows the live bytes; a damaged
file costs only its records; and the result is sorted over the whole prefix with no sort buffer.
Moves are not journaled, because only a later checkpoint releases the old files.

Survivors go to a second stream. In the journal they would be copied again on every cycle, share
group commits with live appends, and evict the cache.

Victims are the oldest files, not the emptiest. A node's bytes can only be attributed to a range of
files, so per-file liveness is too imprecise to rank files. The known weakness: permanent records in
the archive are copied once per archive cycle, at most 2.5 bytes per byte of archive garbage.

## What failed

**Passes sized by file count.** The first version assumed that every victim file might be fully
live, and so limited a pass to a twelfth of the capacity. Each pass pays for a walk over all logs
and a checkpoint. With mixed lifetimes, 2 GiB of capacity and 400,000 records/s, the store became
full with 0.25 GB live, and refused about 40% of the appends. The checkpoint now computes an upper
bound of the live bytes in every prefix, and a pass takes as many files as it needs and can afford.
The same workload then ran for 13 s with no refusal. It is close to the limit, though: with 1.5 GiB,
which that rate fills in 4 s, a run of 80 s still refused 3% to 18% of the appends per window.

**More read threads.** 32 instead of 8 threads per read class raised mass replay from 38 to
61 MB/s, but the append median rose from 1.4-3.7 ms to 7.9 ms, and from 2 ms to 10-12 ms during
compaction. The device is the limit, and a deeper queue only delays group commits.

**Checkpoints after twice the interval in trimmed bytes.** Files are released only by checkpoints,
so garbage overshot its bound in `SpaceTest` (613,760 bytes used against 587,735 allowed). Trimmed
bytes now count like written ones.

## Sequential passes

One request per live chunk limited compaction to 30,000 to 40,000 records per second. The chunks of
a dense prefix are a few KiB apart, and the disk delivers 890 MB/s to one sequential reader, which
is 25 KB in the time of one random request. A pass can now load up to 64 MiB of the prefix, compact
that part from memory by the same index walk, and continue with the next.

The cost is order: a log's records are then contiguous only within one buffer. A pass is therefore
sequential only if the node is two thirds full and the chunks are at most 24 KiB apart. The effect
on later replay was not measured.

`bin/bench-storage mixed DIRECTORY -Dcapacity=1536MiB -Dwrite=9GiB -DwindowSeconds=5`, 400,000
records/s, one run each, back to back, at a load average that fell from 50 to 23:

| | Refused of 9.7 million | Disk bytes per byte after the first window |
|---|---|---|
| One request per chunk | 729,120 | 1.13-1.15 |
| Sequential | 0 | 1.14-1.15 |
| Sequential, with the headroom below | 23,648 | 1.12-1.14 |

## Headroom

On a 512 MiB node with 180 MiB live, compaction started at about 380 MiB and refusals at 441 MiB:
about one second of appends apart. Tolerated garbage now leaves a quarter of the capacity free, at
most 2 GiB and at most two thirds of the space that is not live.

**Its own gain is unproven.** The third row above is no better than the second. Two simultaneous
70 s cluster runs failed 330,000 appends without it and 221,000 with it, but at a load average of
80, where the writers also shed records, and the script did not yet count refusals separately. With
both changes and a quiet machine, 20 capacities passed with no refusal. The price on so small a node
is that records of 1 to 3 s are copied before they expire: 2.14 disk bytes per byte, against 1.33 in
a run at 50,000 records/s before both changes, which failed 5% of its appends at a load of 55.

**A buffer per pass.** The first version allocated its buffer for every pass, and the node's
resident memory rose to 2.45 GB in that run. The pages are now kept, and it stays at 1.26 GB (a run
of 120 s, with no refusal and a worst 10 s p99 of 17 ms).
