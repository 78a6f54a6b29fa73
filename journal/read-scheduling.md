# Scheduling replay and repair

This replaces the mechanisms of [replay-admission.md](replay-admission.md) and the throttle of [repair.md](repair.md).

## Problem

Forty cold replays of 100 B records all timed out, eighty tails that were catching up stopped a repair for 70 s, and repair
copied at most 83,000 records/s. Every limiter counted requests, although one page could cost 10,000 disk requests. Abandoned
reads and their hedges still ran. Pages shared a thread with appends, in the node and in the client.

## Decisions

| Decision | Alternative, and why not |
|---|---|
| One request per log, hundreds per socket write; the store merges queued reads | A message that names many logs would make cache hits wait for its slowest log, and need cancellation and rights per entry. Not built |
| Separate semaphores for reads from memory and from disk, charged by bytes and disk requests | With one queue, a hung disk blocks cache hits |
| Only pages that nobody has asked for use the read-ahead budget, and they never wait for it | If all pages did, stalled subscribers could block every stream |
| Readers have their own client loops | Running only the subscribers elsewhere leaves sockets, checksums and copies on the writers' loop. The price is one more connection per node and reader loop |
| `LogWriter.replayRecords` reuses the open's entry | A cache behind `openReader` could return records whose truncation a successor has acknowledged, which that API rules out |
| A bulk socket moves to a second thread after its hello | A second port would change every deployment |
| Repair bounds its reads (8 MiB) and its unsynced writes (256 KiB to 2 MiB) separately | One bound of 256 KiB for both left the sources idle |

Weights in the order of grants were not enough. Each group may hold up to what remains free, so an overloaded simulated disk
served 156 reads of tails and 117 of replays, with weights of 4 and 1. Waiting groups now also *hold* permits by weight.

## Each step

`bench/run-reads replay repair --rate 0`: three nodes and four clients on one shared 8-vCPU VM, 3,334 skewed logs, every
replayed byte verified. The release ran without its limit of 64 MiB/s on repair. Cells are replay; repair in MB/s, from one or two
passes each. Two VMs were used, so small differences mean nothing.

| Data | 5cb4566 | Client and repair windows | Admission by cost, store reads off the loop | Sorted runs | Bulk thread |
|---|---|---|---|---|---|
| 1 KB, in memory | 410-584; 442-499 | 383-426; 706 | 500-590; 598 | | |
| 100 B, in memory | 114-118; 232 | | 231-267; 343 | | |
| 40,000 logs of 5 KB | 95-99; 38 | | 114-148; 255 | | |
| One log of 8 KB records | 743-804; 107-132 | 632-741; 508 | 560-903; 572 | | |
| 1 KB, five times the cache | 81-86; 83-89 | 83; 93 | 89; 85 | 398; 437 | 312; 576 |
| 100 B, five times the cache | 8; 11 | **4**; 11 | | 184; 203 | 141; 263 |

Scheduling alone gained nothing for cold data, which was bound by disk requests; the drop to 4 MB/s was not investigated. The last
column had two to four times the data and a profiler attached, and its node was still sorting. There, the node's loop had 61 and 59
CPU samples in 2 s of replay, against 381 and 279 before the bulk thread, of which 70 to 85% had been encoding and sending.

`puffin log read` of 600 MB took 1.5 s three times with the release, and 2.1, 1.7 and 1.5 s afterwards, on a busy machine. The
slower first reads are unexplained.

With 2,000 logs of 10,000 x 100 B, 80 concurrent replays all finish, in 7.9 s, and a repair beside 80 tails takes 9.6 s.

## Under 100,000 live appends/s

The same single VM, whose eight vCPUs also run all three nodes' live load and the generator. One run each. **The targets of 500,
400 and 200 MB/s at a p99 of 15 ms are missed here**; only the replay of 1.4 GB of 100 B records reaches its rate.

| Data; cache | Replay, MB/s | Live p99: median, worst second | Repair, MB/s | Live p99 |
|---|---|---|---|---|
| 3 GB of 1 KB; 512 MiB | 334 | 15, 147 ms | 225 | 8, 138 ms |
| 0.3 GB of 1 KB; 51 MiB | 123 | 201, 504 ms; 19-29 before | 42 | 21, 128 ms |
| 1.4 GB of 100 B; 256 MiB | 273 | 18, 79 ms | 189 | 17, 96 ms |
| 0.14 GB of 100 B; 25 MiB | 95 | 15, 20 ms | 69 | 23, 165 ms |

Repair also copies the live logs. They are short-lived and so unsorted, and these caches hold under 6 s of them.

## A lost zone

Three 8-vCPU nodes, two surviving writers, 3,334 logs, 100,000 records/s, `bench/run-machine` with a paused zone.

| Retention; pages in flight | Longest replay | Live p99 during the outage | Cores stolen per node |
|---|---|---|---|
| 3 s; always 8 MiB | 1.5, 1.9 s | 175, 332 ms | 0.4, 0.7 |
| 3 s; a delay-based window | 12.1, 4.3 s | 2,867, 598 ms | 0.8, 1.2 |
| 60 s; always 8 MiB | 10.6 s | **Infinite: 242,000 records failed** | 0.6 |
| 60 s; a delay-based window | 11.3 s | 1,024 ms; 13-22 ms in most seconds after the fourth | 0.15 |

**No run met the p99 target, and none replayed 60 s of retention in 10 s.** The slow appends spent their time in the socket, in
the network and behind their log's window, and under 6 ms in each stage of the node. So the guess is that pages congest the writer's
link. The delay-based prototype starts at 512 KiB, halves whenever the appends' network delay exceeds twice its mean, and otherwise grows by an
eighth every 10 ms.

The evidence is mixed, and in each pair the variant with more stolen CPU time lost. The failed run still shows that pages need
pacing: one writer's backlog began during its replay and outlasted it, while the other writer, on the same nodes, recovered. This
prototype was not merged, in favor of the pacing that belongs to the writer's handling of congested links. [read-window.md](read-window.md)
continues from there.
