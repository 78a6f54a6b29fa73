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
