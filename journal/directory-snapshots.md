Superseded in part by [metadata-archives](metadata-archives.md), [truncation-in-segment](truncation-in-segment.md) and [abandoned-entries](abandoned-entries.md): old segments are archived, a truncation writes no entry, and nodes recover an uncommitted one.

# Directory entries are full snapshots

## Problem

A log's directory names its segments, its truncation point and the ranges that resolve old appends (R13). Every takeover
reads it and writes to it, 13,334 times at once after a zone loss, and a million takeovers must leave its size level.

## Options

Only the last was built; the others were argued on paper.

| Option | Cost |
|---|---|
| Deltas with occasional snapshots | An open reads a chain of entries after the seal: one more round trip. The directory needs its own truncation, and a lagging replica can skip only to a snapshot |
| A snapshot that refers to a separate list of old epochs | Two quorum logs to recover and to keep consistent |
| **Every entry is a snapshot (chosen)** | Each change rewrites the whole entry |

A seal's response then carries the whole directory, a replica keeps one entry and never has a gap, and a tailing reader
needs only the latest push. One entry is in flight per log, and changes made meanwhile share the next one.

The entry is delta-encoded varints. The checked-in sample, with three segments and two past epochs, has 37 bytes. After
20,000 takeovers that each wrote and truncated 100 records it has under 1 KiB (`DirectoryEntryTest`), nearly all of it the
last 256 epochs. Epochs without records are not listed: unlisted means absent.

The cost falls on a log that is never truncated, which keeps one segment per takeover that wrote records. At 2 MiB it can
no longer be opened, and therefore no longer truncated. That takes about 200,000 takeovers, and is an open limit.

## What an uncommitted entry proves

If an opener crashes after its seal, nobody can prove the directory's last entry committed until the next open (R8). Reads
must still work. A closed segment's end is final in any entry, because its writer or opener committed that end first, and
an open segment stays empty unless its entry commits. Only the truncation point and the deletion flag can be undone. So an
entry also carries the last truncation point known to be committed, and a read waits for proof only if it falls between
the two.

Each closed segment records its closing epoch, so a trim names a position that really was committed. An opener likewise
takes the truncation point as a commit position of the open segment. Otherwise it could try to fetch tail records that the
old writer's delayed trim is discarding.

## Who removes deleted segments

A segment leaves the list once a quorum holds its tombstone, which is known only after the entry that made it obsolete. If
that waited for the writer's next entry, writers that open and close at once, like `puffin log recover`, would grow the
list forever. A follow-up entry costs another fsync per takeover and has the same flaw. Instead the opener deletes
obsolete segments while it recovers the open one, and its first entry drops those that are done. It never waits for them.

## Choosing the tail without a timeout

Any quorum of grants gives a valid tail (R3). Recovery takes the quorum with the shortest tail, and chooses again with
each grant until it sends the marker. With three grants the tail is the median position, which two replicas usually hold.
A donor that hangs after its grant is thus replaced by the third grant, not by a timer.

## Bugs

| Symptom | Cause | Found by | Fix |
|---|---|---|---|
| An entry decoded, but its successor could not be encoded | The decoder accepted an epoch range beyond the log's end | The mutation property test, on its 33rd input | The decoder checks it |
| The same | A deleted entry with a segment beyond its end | Jazzer, within 40 s | The same; then 3.2 million inputs passed |
| One of 17,600 contended opens timed out on a healthy cluster | After its backoff an opener sealed above the promise seen *before* the wait, so a loser never won again | The history checker's progress check | The delayed attempt is a probe, and the next follows at once |
| A tail hung on a deleted segment | Its tombstone had expired, nodes answered "not stored", and the pending page made the stream ignore the reported truncation | The simulator | A timeout makes the stream believe the next query |
| A client never recovered after all nodes exchanged addresses | An unused channel counted as responsive, so the endpoints were never asked again | The simulator | Only pinged channels count |
