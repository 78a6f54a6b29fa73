# Snapshots and standbys after a loss

Topic: ownership. Date: 2027-01-10. Result: A state names the open that wrote its last record, and its next owner compares that with the entry of its own open.

## Problem

A false statement to `trust-disks` can lose a log's last records, and the next writer assigns their sequences again. An owner group compared only sequences, and so served lost records in two ways.
Both are reproduced in `GroupAfterLossTest`, at feature levels 5 and 6.

- A snapshot survived its records, and the log grew to its end again.
- A standby's open returned before its tail had noticed the loss. A first attempt to show this failed, because the other opener had used the standby's token, and a fenced standby is discarded. It needs a greater token, as after a third member's takeover.

A third way was found while fixing these. An owner that took over as a standby saved a snapshot below the end of the lost one. The store kept the lost one and reported success, so the owner truncated records that no valid snapshot covered.

## Options

| Option | Assessment |
|---|---|
| Store a checksum of the last record, and read that record at a takeover | One more round trip. The record is usually truncated, and equal payloads pass |
| Store the history number and the epoch, as a cursor does | A fork, and any loss at level 5, repeats both |
| **Those two and the time of the open** (chosen) | The opened entry lists all three, so `LogWriter.containsPosition` needs no I/O. A `LogRecord` grows by eight bytes |
| Order snapshots by history number, so that a valid one replaces a lost one at once | A snapshot without a record of the new history still loses. Every store would have to compare two numbers |
| **The store says whether it kept the snapshot, and the owner truncates only then** (chosen) | The log grows until it passes the lost snapshot's end, which is at most the number of lost records |

The position is a header inside the snapshot's bytes, so that a custom store cannot drop it. A replica keeps its snapshot's position beside that of its last record, because a tail that starts at a lost snapshot's end reads valid records.

A restore writes the same records in other epochs, so an exact comparison would refuse every restored snapshot. A restore also expires its source's epochs, and a position in an expired epoch is compared by sequence alone.
Ordinary expiry needs 256 later epochs with records and a truncation past the position, and a group truncates only after it has replaced its snapshot.

## Feature level 5

| Case | Cause | Result |
|---|---|---|
| A tail stayed at a lost entry. A group's coordinator stopped seeing heartbeats that way | Tails query again only when the history number rises | At level 5, a given-up disk in the cluster state has the same effect. It needs no new format, and works whichever release executes the statement |
| A standby took over with a lost record | Its check ran only for a greater history number | It also runs if the opened epoch is not older than the position's |
| A statement before the consumers of version 0.2 were migrated reset nothing | There was no registration to reset | The migration resets them if any node has a minimum disk incarnation, which format 2 lacks. Adding a node in that interval causes a needless repetition |
| A node of 0.3.1 executed the statement, and reset nothing | Cursors of level 5 have no epoch | The command sends it only to an upgraded node, and refuses if consumers exist and no trusted node is upgraded |

Refusing every statement at level 5 would leave blocked partitions unavailable, since the level cannot be raised while a node of the old release is missing.
The command of 0.3.1 with a node of 0.3.1 remains a known issue: no code of this release takes part in that change. An opener could refuse a log whose cursor exceeds its end, but that misses a commit that arrives after the open.

## Other findings

- A member stopped for good when its heartbeat log lost records, because that failure has the type of a closed client. It now opens the log again.
- A truncation inside a batch succeeded after the loss of the entry that announced batches. An open that starts a history number now sets that flag if the segment that it closes has records. Only that segment can have unannounced batches, and the flag only adds a read to later truncations.
- An import of batches at level 5 was suspected to fail midway. It is refused before its first change, which `RollingUpgradeIT` now asserts.
