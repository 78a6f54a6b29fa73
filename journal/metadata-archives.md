# Archives of a log's metadata

2027-01-08. Adds R27, and changes R14 and R26. [replica-limit](replica-limit.md) covers the heap.

## Problem

A metadata entry listed every retained segment and the range of every epoch with retained records or from the last day. Each takeover transferred and
stored it several times. After 28,500 takeovers of a log that never truncates, each wrote 1.2 MB per node, and at 2 MiB the log could no longer be opened, not even
to truncate it. Truncation did not help enough: 530 takeovers per second of 2,000 logs leave 22,900 ranges per log and day, or 270 MB of heap per node.

## Options

Only the chosen option was built. The other figures are computed.

| Option | Assessment |
|---|---|
| A denser encoding | About 6 B instead of 20 B per takeover, but still linear |
| The next epoch continues the segment | Needs all zones sealed, so it fails in an outage, and the ranges remain |
| The opener copies small segments into one | Rewrites payments, a record's epoch comes from its segment, and the ranges remain |
| The journal stores differences | Removes the disk's bytes only. The network, the heap and the limit remain |
| Archives of a fixed size | 90 replicas per log and day in the case above, which is 126 MB of heap |
| **Archives that absorb smaller ones, up to 8,192 items** | 5 to 8 replicas there. An item is rewritten about four times, and a lookup reads at most about 100 KB |
| The owner archives in the background | An owner that closes at once never does |

An archive is an ordinary segment with one record, so joins, repair, checksums, access rules and tombstones apply unchanged, and its bytes are on disk only.
A log that truncates as usual has 256 ranges and a few segments, and never gets one. The entry still grows by about 25 B per 4,000 takeovers without a truncation.

## Why it is safe

- **The content is final.** It has only closed segments and finished epochs, which are final even in an entry that never commits.
- **A listed archive is durable.** Its record is committed before the entry is sent. Only its own opener writes that id, once.
- **A listed archive is never deleted.** Only an epoch's first entry adds one, and every later committed entry derives from a committed one. So an archive that a committed
  entry of its own or a later epoch does not list is never listed again. A reader with an older entry fails to load it, and queries again.
- **No absence is concluded from a reference.** `findRange` throws if the epoch's archive is not loaded. The orphan collector leaves a segment alone while an archive that spans its
  epoch and has retained records is not loaded.
- **An obsolete segment may be dropped before its tombstone exists.** Unlisting deletes nothing. The seal or the roll that closed it still stops its writer, and the orphan
  collector deletes it as it deletes any segment that a committed entry omits.
- **An opener may raise the retained sequence to the end of any released segment.** A consumer that holds an earlier record was opened before that record's truncation, so also before this
  segment's, and would hold it too.

The last point fixes a leak that [consumer-holds](consumer-holds.md) had introduced: an owner that closed within 0.4 s never raised the retained sequence, so its log kept an empty replica
per takeover. Now every fourth such open asks up to eight old segments.

## Costs

- One open in about 220 of a long log has one to three more round trips. If they fail, it continues after 1 s.
- A consumer's cursor releases an archive's segments only once it has passed all of them, so that the release rounds never read one.
- Segments below the retained sequence that were archived are deleted by the nodes' scan, not by the owner.
- A deleted log keeps its archives, a replica each, until a later open expires them.

## Tests

Random seeds draw the entry's size from 1, 4, 16 and 512 items per client. The oracle checks that an archive has one record, and that after the faults every voter stores exactly the
listed archives. `ArchiveScenarioTest` covers the cost and every kind of query.

## Measurement

`bench/run-takeovers 1 500 240 retain`, one run each, on a busy shared machine. The bytes are one node's, with the record and the padding of each write to a disk block.

| Written per takeover | Around 1,500 takeovers | 10,000 | 21,000 | 55,000 |
|---|---|---|---|---|
| 0.2.0 | 68 KB | 367 KB | 770 KB | not reached |
| With archives | 16 KB | 16 KB | 16 KB | 17 KB |

The first guess at the only failure among the first 1,500 seeds, a false conflict, was that the conflict check mistook a dropped segment for an archived one. That was possible, so the check now reads the archive,
but the cause was the second first entry of an epoch, which openers no longer write.
