# Record timestamps

2027-01-08

## Problem

No record or epoch had a time. Timestamps must never decrease within a log, because a read by time is then a binary search by sequence and
needs no index. Within an epoch that is one `max`. The difficulty is a takeover: the new owner's clock may be behind, and the last record may be
truncated, cold or on a node that is down.

## Where the new owner gets its lower bound

| Option | Why not |
|---|---|
| Read the last record during the open | One more round trip, and a disk read per log in a mass takeover. A substitute voter holds no history, so an open would fail where it succeeds today. Nodes would have to keep the last truncated record |
| Reserve an upper bound in the metadata entry, and renew it | Periodic work per log, which this version has just removed. Each takeover would jump ahead by the reserve |
| One high-water mark per node | One log with a wrong time would raise every log |
| Cap the old epoch's timestamps when its segment closes | A record's timestamp would change after a tail had delivered it |
| **Each replica keeps its greatest timestamp, and a seal returns it** | Chosen. No further message or read, but the node's live path gains one load, one store and a journal entry |

**Safety (R28).** A committed record was first accepted by a quorum, and each of those replicas stored the timestamp in the same write. Joins and
barriers take the maximum of sufficient sources, as they do for promises, so every later quorum of grants includes it. An uncommitted record in the
settled tail is below the position of a granting replica, which accepted it or merged a replica that did. A replica that skips (R6) reports nothing,
but skips only over committed records. An opener seals only the last segment, so the entry that closes a segment carries the bound on.

## Format

- The timestamp is the last 8 bytes of the stored payload. A prefix was the first plan. As a suffix, the payload's CRC is still computed once and outside
  the queue's lock, and only the timestamp's bytes are added under it. A node finds an entry's greatest timestamp at the entry's end, without walking its records.
- A range of ordinals marks the segments that have timestamps. A flag in the metadata entry would be invisible to the segment's nodes, and a flag in the
  record header would change every parser of the wire and the disk. The range leaves 28 random bits of the owner id instead of 30.
- The journal has one entry per change of the timestamp within a batch. One per append would add about 10 bytes to each record.
- A writer keeps its format for its epoch. Switching earlier would need a roll of every log, and a second checksum for its queued records.

## The clock

A clock that is ten years ahead would freeze a log's timestamps for ten years. An epoch therefore starts at the median of the opener's and the granting nodes'
clocks, which outcome expiry already used, and follows the monotonic clock. Nodes report whole seconds, so a node's reading counts as an interval, and a correct
clock is used unchanged. A fixed offset to the wall clock was rejected: when NTP later corrects that clock, the offset itself becomes the error. The monotonic clock
omits a suspension of the machine, so such a writer's timestamps lag until its next open.

## API

`LogRecord` gained a fourth component and kept its constructor. `equals` ignores the timestamp, because programs compare read records with ones that they
construct. Compiled programs run unchanged. Source code that deconstructs the record with a pattern needs the new component; a record class has no
other place for a field.

## Cost

The build before timestamps alternated with the same build plus timestamps, five runs each, on one 8-core VM with three nodes: `bench/run-local --logs 10000
--warm-up 10s --duration 15s`. The figures are CPU microseconds per record, as mean and range. The target was 2% of the total.

| Records | Build | Client | Three nodes | Total | p99, ms |
|---|---|---|---|---|---|
| 1 KB, 100,000/s | Without | 6.20 (6.15-6.29) | 17.17 (17.04-17.32) | 23.38 | 1.5 |
| | With | 6.29 (6.27-6.33) | 17.25 (17.16-17.37) | 23.54, +0.7% | 1.4-1.5 |
| 100 B, 200,000/s | Without | 2.63 (2.60-2.66) | 3.52 (3.49-3.58) | 6.15 | 2.1-2.2 |
| | With | 2.67 (2.63-2.70) | 3.58 (3.50-3.62) | 6.25, +1.6% | 2.1 |

The margin at 100 B is within the noise: the first four pairs alone gave +2.4%. A sixth pair, which the table omits, gave -3.1% at 1 KB and +0.6% at 100 B. Disk writes grew by 0.9% and about 4%.

The first version kept the clock in an object per log. While other VMs loaded the host, it cost the client 0.5 us per record, probably in cache misses, so the
queue now holds the clock's two numbers. On a quiet host the two versions cannot be told apart. Adding the timestamp to the CRC from an array was no faster
than byte by byte, and allocated in the caller.

The core modules grew by about 600 lines.

## Checks

Five deliberate mistakes each fail the scenario tests: no maximum in joins, none in the journal's replay, none in a roll, none from the grants, and an opener
with a stale level that drops timestamps. Three quarters of the seeds skew the clocks by up to an hour, and a quarter mix releases.

The slow tests found two faults. Repair merged a peer's timestamp into a tombstone, which restarted its expiry. Other random mutations than before also reached
an older fault: a peer's metadata entry that was shorter than a record header stopped the node.
