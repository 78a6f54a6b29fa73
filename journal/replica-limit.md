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
