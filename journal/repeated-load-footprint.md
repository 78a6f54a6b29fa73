Superseded in part by [node-deletions](node-deletions.md): files are no longer released between checkpoints.

# The footprint of a repeated load, and the growth of the memory tier

## Problem

On an idle 32-vCPU VM, four runs of `bench/run-scenario cpu` had a disk stall 19 s into the load, and one run of release 0.1
had none. That volume slows down once [about 12 GB of distinct blocks](disk-footprint.md) have been written.

A script counted each node's files once per second. A footprint below is the number of distinct 32 MiB files that were ever
journal or archive files of one node. Every figure is one run.

## Wrong guesses

| Guess | Measurement |
|---|---|
| Sorted runs, reserve files or batched truncations enlarge the footprint | 120 files and no archive file, against 122 in release 0.1. The live span is 102 |
| The larger memory tier causes the stall | Two runs with 2 GiB had none (worst p99 6.2 and 5.9 ms). Of two runs with 256 MiB, one had a mild stall at the same second (32 and 3.8 ms), while its host was contended |

Three nodes of either version write 12.1 GB of distinct blocks in that scenario, which is at the volume's limit. That would
explain a stall in some runs only, but it is not proven.

## A real regression: the second run on a cluster

`bench run --logs 40000 --rate 200000 --duration 20s` deletes its logs at the end. The pages of deleted logs are records of the
store. They were predicted to be short-lived, like the logs around them, so they were not sorted, and they blocked the release
of the journal until a compaction pass.

| Footprint, in files; the live span is 82 | First run | Second run | Third run |
|---|---|---|---|
| Before | 98 | 131 | Not run |
| After | 93 | 101 | 107 |

The first run's gain comes from 24 watermarks in place of 12. The other two changes were measured one after the other in
`JournalReclaimerTest.keepsNoFilesForThePagesOfDeletedLogs`:

| Variant | Footprint per byte of the live span |
|---|---|
| Before | 1.94 |
| Pages are always long-lived, so they are sorted | 1.56 |
| And a relocation delays only the release of files from its lowest source offset on | 1.33 |

**Safety.** Relocations are not journaled, so a restart reads a moved record at its source until a checkpoint that started after
the move is complete. Every chunk and node of a replaced extent lies at or above that extent's low offset. No file from the
minimum of these offsets on is released before that checkpoint, unless a sweep had passed it before the move.
Ignoring the relocations that precede a running checkpoint fails a test in `JournalReclaimerTest`. Ignoring the later ones fails 2
of 100 seeds in the release mode of `CrashModelTest`.

The footprint still grows from run to run, and files are released in larger steps. The probable cause is that watermarks are at
least 2 KiB per replica apart, which counts the tombstones of deleted segments. That was not verified.

## First touches of the memory tier

While the tier grows, the `cpu` scenario takes 11.9 and 10.9 us of node CPU per record, against 10.4 and 9.2 with 256 MiB. The
growth takes up to a quarter of a core per node, once per process.

| Option | Result |
|---|---|
| **Reuse the pages of released files** | The tier grows only to the retained span: under 2 MiB in place of 16 MiB in `MemoryTierTest`. No gain if the span exceeds the tier, as in `cpu` |
| Huge pages by `madvise` | Rejected. A microbenchmark touched 390-410 MB/s, against 1,630-1,660 with small pages, probably because the host had to back every huge page anew |
| Touch the whole tier at the start | Not built. It only moves the cost, and every idle node would hold its whole tier |
| Grow only after reads miss | Not built. The first replay after a zone's loss would read from the disk |

## Replay soon after a fast fill

Three nodes, the live load of 100,000 records/s and the reader ran on 18 cores of a shared 32-vCPU VM, with one disk. The commands
are `bench/run-reads replay repair --megabytes 3000 --cache-size 512MiB`, and the same with
`--megabytes 1400 --record-bytes 100 --cache-size 256MiB`.

| Phase | MB/s | Live p99 of the median and the worst second, ms |
|---|---|---|
| Replay, 1 KB | 111 | 24, 188 |
| The same, with the script's live warm-up changed from 6 s to 36 s | 660 | 16, 260 |
| Replay, 100 B | 81 | 15, 18 |
| Repair, 1 KB | 354 | 9, 17 |
| Repair, 100 B | 209 | 17, 24 |

The probable cause of the slow rows: nothing is sorted in a load's first 4 s, which is much of the fill, and the live load's trims
then make the filled logs look short-lived until they are 30 s old. So their backlog is read unsorted. This is not fixed.
