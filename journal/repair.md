Superseded in part by [digests](digests.md) and [read-scheduling](read-scheduling.md): digests replace the exchange of quiet replicas, and the throttle is replaced.

# Finding and copying what a voter lacks

## Problem

Every retained record must reach every zone, idle logs included, at a cost that follows the differences. A node holds
80,000 replicas for 40,000 logs, and under load nearly all of them differ between voters at any instant.

## Options

The counts are arithmetic for 40,000 logs on three zones; only the last option was built.

| Option | Cost |
|---|---|
| Digests or a Merkle tree per partition | Under load every digest differs, so it degenerates to a full exchange: 480,000 states per round |
| Send every replica that changed since the last round | 240,000 states a second, a fifth of the append count at 1.2M records/s |
| **Send a replica once it has been quiet for a scan (chosen)** | Nothing for a busy log or an idle one; one state per peer each time a log falls quiet |

A busy log needs no exchange. Each append carries the commit position, so a voter that missed records skips, and then
knows its own gap. Only the last change before a silence can go unnoticed.

A lost exchange makes the sender resend the whole partition rather than track each replica per peer. That costs about
60 bytes per replica after a fault, and saves a queue that would grow for as long as a zone is away.

## Releasing a former member

The first plan compared ranges log by log between the former member and every voter, and had to decide whether a
segment that a voter does not know was deleted long ago or not yet copied. That is unnecessary. The successor in the
same zone joined after the former member left, so its positions cover everything that was committed there, and it
counts its own gaps. One answer of "no missing records" from each voter is enough, though
[not necessary](#records-that-were-announced-but-never-sent).

## What a join fetches

A join first fetched every tail above the greatest commit position of its sources. Once commit notices became lazy, about
half of a busy partition's segments had such a tail. With affinity one partition can hold 40,000 segments, and on saturated
cores a returning zone took 23 s to vote. Two voters that hold a position under its own epoch's promise have committed it, so
the join now applies the reader's rule to its sources and fetches only records still in flight. The change was not timed by
itself; [the later figures](healing-figures.md) include it.

## Throttling backfill

Backfill had a rate limit and three more throttles, none of them measured: a pause while the journal was 2 MiB behind, a
rate reduced by the live rate, and one copy at a time after a late timer. The pause could last for ever under live load.

To compare them, three nodes took 40,000 records/s on 40,000 logs without truncation. One was paused for 42 s, and then
another was killed, so that every append waited for the copying node. A patched build switched the throttle every 3 s. Cells
give the copy rate, and the range of the per-second p99 in ms. Single runs on a shared VM; the last two rows are from a later
run, in which the sources also throttled their reads.

| Throttle | Node on one core | Disk limited to 80 MB/s | No limit |
|---|---|---|---|
| No backfill | 10-47 | 7-11 | 4-7 |
| Rate limit only | 45-49 MB/s, 9-24 | **Collapse: 340-1,171** | |
| Rate minus the live rate | 22-23 MB/s, 5-44 | 24 MB/s, 36-201 | 24 MB/s, 5-7 |
| An eighth of the rate after a late timer or with a 2 MiB backlog | 17-44 MB/s, 11-97 | 24 MB/s, 46-66 | 59 MB/s, 10 |
| **At most 256 KiB of copies not yet durable** (kept) | 30 MB/s, 15-29 | 19-20 MB/s, 29-35 | 34 MB/s, 7-10 (rate limit only: 36 MB/s, 8-9) |
| The same with 128 KiB | 38 MB/s, 10-20 | 17-21 MB/s, 22-33 | 25 MB/s, 6-9 |

- Feedback from the disk is necessary. A 2 MiB threshold is itself 26 ms of that disk.
- Subtracting the live rate guesses at the capacity. It cost more than half the rate on a fast disk, and fitted the slow one by
  chance. Its comment blamed repair for the cascade at 36 nodes, which [was wrong](cluster-scale.md).
- The late timer gained nothing that this noise lets one see. One core was not saturated by this load, so that case rests on a
  unit test: a read can make up for at most 1 ms, so a loop with 10 ms iterations starts a tenth of the reads.

`BackfillThrottle` keeps the rate limit and the bound on its own bytes. The bound needs no threshold for "overloaded", and
always lets something through. A second repetition, with 1 to 2 cores of steal, was discarded; backfill ran at 2 to 20 MB/s in it.

## Why `cluster health` waited so long

In [the fault runs](multi-machine-faults.md), `cluster health --wait 30s` failed three times with `RECORDS_MISSING` while
partitions were moving. The grace period, meant for a failed predecessor that may return, applied to every move. A node that
got its partitions back waited 10 s for a substitute that would never take them again, on top of the substitute's own 10 s and
a recovery delay of 10 s or more. The grace period now applies only if the predecessor was unhealthy when the voter joined.
In simulation a move for balance is copied within 2 s. The fault runs were not repeated, so this cause is inferred.

The test for the remaining grace period found another delay: 16.4 s instead of 11. The first read went to the stalled
predecessor, because an unused channel counts as responsive, and took the 5 s timeout. A `DOWN` node is now asked last.

## A tail above the size limit

A join collects an uncommitted tail in memory, up to 6 MiB. A writer that ignored the 4 MiB limit could therefore block every
join of its partition, and with it the restart of the nodes. Enforcing the limit would add state to every replica and work to
every append. Instead the join stores such a log's position without the tail, and backfill copies it in pieces. Until then the
voter acknowledges records that it does not hold, which can harm only the log of the faulty writer.

## Records that were announced but never sent

A replica that learns a commit position skips to it (R6). If a faulty writer never sent those records, every voter lacks them
forever. A former member waited for voters that lack nothing, so one such log blocked every drain in its partition.
`UnsentRecordsTest` reproduces it with 600 stored and 600 unsent records: with the old condition the drain had not ended after 60
simulated seconds. Joins were suspected too, but fetch only records above the commit position, and the same test shows that they end.

| Option | Result |
|---|---|
| Refuse a commit position beyond the stored records | Not built. It removes R6, so writers would have to keep records for a lagging replica |
| Forget a gap that no voter or former member can fill | Not built: unsafe. Acknowledged records whose copies are all damaged look the same, and their loss would become silent |
| **Release a former member once the voters hold every record that it stores** | The drain ends, all 600 records are in every zone, and each voter still reports 600 missing |

The former member sends its stored ranges in pages of 256, and a voter answers whether any overlaps one of its own gaps. The old
condition was that the voter has no gaps at all. The release deletes only the former member's records, so a gap outside them is
irrelevant to it. A voter without gaps ends the exchange after the first page.

Two effects remain on purpose, because the cluster cannot tell such a gap from a loss. `cluster health` fails, and a destroyed node
cannot be decommissioned while a voter of its partitions lacks records, since it may hold the only copy.

## Unsorted records and the depth of the disk queue

A wiped node copied 1.4 GB at only 214 MB/s, with a live p99 of 17 ms. `/proc/diskstats` showed two phases. Sorted logs were copied at about
1,000 MB/s with a p99 of 6 ms. The other 6 s went to the live logs, which are short-lived, so unsorted, and mostly outside the benchmark's small
cache. The two sources then saturated the disk with 60,000 requests/s, and a write took up to 2.4 ms instead of 0.1.

Each source had 30 requests in flight: 6 tasks and 24 read threads. The rows below are `bench/run-reads --megabytes 1000 --cache-size 190MiB` on 20 shared cores,
with the thread count switched between alternating phases of one cluster.

| Read threads | Repair, MB/s | Its live p99, ms | Replay of 1 KB records, MB/s |
|---|---|---|---|
| 24 | 159, 186 | 73, 30 | 760 |
| **6 (kept)** | 156, 147 | 21, 17 | 732 |

Other runs with 8, 4 and 3 threads had a p99 of 19, 17 and 15 ms. A replay of short runs of 100 B records fell from 443 to 334 MB/s with 4 threads,
though a disk stall disturbed that run. A disk with a higher latency will lose more of its request rate. Of the manual's figures, those for 10 GB of 1 KB
records, the 443 MB/s and the lost zone were measured with 24 threads, and the other two for 1 GB of 100 B records with 4.

**With such a cache, repair still misses both targets.** These were considered and not built:

| Option | Why not |
|---|---|
| Copy the live logs last | One run had that order by chance, and still took 8.1 s |
| Wait until they are trimmed | Up to 30 s with a copy fewer, and no shorter |
| Sort short-lived logs once their reads have cost as much as sorting would | An estimated 4 s instead of 6, with more disk traffic |

With a cache that holds the live logs, 10 GB were copied at 893 MB/s of 1 KB records and 723 MB/s of 100 B records. Late in the second run, two seconds
had a p99 of 38 and 61 ms in the nodes' queues. Their cause is unknown.

The scrub has the same weakness. It reads unsorted records from the disk even if they are cached, at its limit of 10,000 requests/s. With 1.2 GB of old logs,
`bench/run-reads scrub` therefore measured mostly the live ones: 51 MB/s of blocks per node, but only about 10 MB/s of records, at a live p99 of 14.9 ms.
So 4 TB a day rests on the store's figure of 70 MB/s for sorted records. Skipping short-lived logs is the next step.

## The write window, and sorting repaired records

Two group commits often take over 3 ms, which held the window of unsynced copies at its minimum. And the repaired node sorted its copies again,
although they arrive in large chunks. Each change was switched off in one of three consecutive repairs, with
`bench/run-reads --megabytes 3000 --cache-size 1500MiB` on 20 shared cores.

| Variant | MB/s | Live p99, ms |
|---|---|---|
| **512 KiB to 4 MiB with a target of 5 ms; chunks of 32 KiB stay in place** | 542 | 8.9 |
| 256 KiB to 2 MiB with 3 ms | 393 | 7.4 |
| Repaired chunks are sorted | 609 | 8.2 |

The window gains 38% for 1.5 ms. Leaving chunks in place shows no gain in rate on this disk: both repairs took 6.0 s, and the one in the last row
also copied more live records. It saves a second write of the data, which should matter on a slower disk.
