# Every replica counts against the heap

2027-01-08.

## Problem

The limit on replicas refused only new log names. With a consumer that never polled, every takeover left a held segment of about 700 B, and nodes with 128 MiB of heap
exited after 105,748 takeovers, with their disks 7% full. Tombstones and metadata entries were not bounded either.

## Options

| Option | Assessment |
|---|---|
| Page cold replicas to disk, as deleted logs are | The only option that lets appends continue until the disk is full. But a segment has extents that compaction moves, and digests, joins and repair visit it. Not built |
| Refuse takeovers at the limit | A truncation needs an owner, so a restarted application could never free the memory |
| Refuse all appends, as on a full disk | One abandoned consumer would stop every log, and open segments cost nothing more |
| **Refuse the first record of a new segment, long logs first** | An empty segment is deleted by the next takeover, so only its tombstone remains, for 60 to 90 s |

Tombstones need a last limit of their own, because they do not expire while ZooKeeper is down. There a node creates no segment, and takeovers wait.

With segments of realistic size the disk fills long before: at 4 GiB of heap, the first refusal comes at two million replicas.

Joins and repair stay exempt, since a voter that omitted a replica would break R18. A node whose heap is much smaller than its peers' can therefore still exceed its limit.

A first version counted a log's segments by a lookup in every partition, for each new segment. A counter per name replaced that.

## Measurement

`bench/run-takeovers 2000 530 300 ...` with 128 MiB of heap, one run each.

| Case | 0.2.0 | Now |
|---|---|---|
| `truncate --kill-zone` | A node exits after 137,857 takeovers | 159,060 takeovers without a failure, at 42,000 to 54,000 replicas |
| `hold` | All nodes exit after 118,726 takeovers | Appends are refused after 61,738. Nodes stay at or below 96,404 replicas through 124,239 takeovers, and 318 opens time out at the last limit |

The first case needs 60 to 90 s of tombstones. No run lasted a day: by calculation, the archives and entries of a day add about 23,000 to its replicas, of a limit of about 86,000.

## A day's takeovers, and why held segments stay on the heap

The customer's 20 takeovers per second are 1.73 million a day. We ran that number in 440 s, with zone c killed: 40,000 logs, 4,000 takeovers per second, each with an append and a truncation,
on nodes with 1 GiB of heap on one 8-core VM. No outcome expires within a day, so the history is that of a whole day, and there are 200 times as many tombstones at a time.

| | Replicas | Live heap |
|---|---|---|
| From 170 s to the end, after 1,760,689 takeovers without a failure | 419,000 to 521,000, with the tombstones' period of 30 s | 445 MB at the end |
| 100 s later | 195,376 | 250 MB |

The limit was about 700,000. The remaining replicas are the metadata logs, the last segments and the archives.

Paging held segments to disk, like deleted logs, was assessed again and is not built.

- **It is not cheap.** A deleted log's state is final and has no records, so a page can replace it. A held segment has extents, and every checkpoint, compaction and scrub finds live bytes by visiting them.
  Its trim index also moves with each cursor. Paging needs an index on disk that those three can traverse, and the digests, joins and repair would have to read it.
- **The disk fills first.** Refusals start at 3/4 of one replica per 1.5 KiB of heap, which is two million at 4 GiB. With a disk of 2 TB, the heap binds only if the mean held segment is below 1 MB.
  The customer writes 60 MB between two takeovers. Behind an abandoned consumer, a node that stores 100 MB/s fills that disk in 5.6 hours, and then holds 33,000 segments in 23 MB of heap.
- **A smaller replica would gain little.** A histogram of 780,000 replicas showed 184 B for the store's object, 64 B for the node's, about 100 B for the id and name, 66 B in two maps, and a live row of 192 B for
  each segment that has been written. Freeing a closed segment's row would save a quarter. It also showed an unneeded position of 32 B in every replica, which is removed.
