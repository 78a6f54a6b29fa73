# Snapshots and standbys after a loss

Topic: ownership. Date: 2027-01-10. Result: A state names the open that wrote its last record, the next owner compares that with its entry, and an owner truncates only after the store has kept its snapshot.

## Problem

A false statement to `trust-disks` can lose a log's last records, and the next writer assigns their sequences, and often their epoch, again. A group compared only sequences (KI-210), so it served lost records from a snapshot or from a standby.
A store also reported success when it kept a lost snapshot with a greater end. The owner then truncated new records that no valid snapshot covered. A review of 0.4.0 (by a model) found that the [revert](history-numbers.md) had brought this loss back.

Commit 9b88d48b fixed both, but with a header in the snapshot's bytes and a new return type of `saveSnapshot`. Release 0.4.0 has since shipped, so its members must load new snapshots, and its custom stores must compile.

## Where the position is stored

| Option | Assessment |
|---|---|
| A header in the state | A member of 0.4.0 passes it to `loadSnapshot` |
| A trailer | The same for an application that reads to the end of the stream |
| A second log | It doubles the replicas of snapshots, and is not atomic with the save |
| Compare the snapshot's timestamp with the time of the open | No format changes, but it misses a loss after a clock jump, and a late save of a paused owner |
| A separate message in the snapshot log | After an interrupted save, 0.4.0 would load it as the snapshot |
| **A record before the snapshot that is never the last complete message** (chosen) | It shares an atomic batch with a snapshot of one chunk, and is the start of a message that never ends before a longer one |

`Snapshot` has two more components, which a custom store can keep. One that drops them works as before, and keeps the bug (KI-435).

A standby gets its position from the page of its tail, which knows the entry under which it was read. `LogRecord` is unchanged. The standby keeps one position per open, because a tail that starts after a lost record reads valid ones.

The comparison uses what the entry lists for the last record. It lists nothing for restored records and expired epochs, so those are compared by sequence alone. The earlier rule asked whether the *position's* epoch had expired, which refuses a valid snapshot after a copy that does not know its source's last epoch.

## Truncating only after a kept snapshot

The default store reports internally whether it has kept the snapshot, and replaces one with the same end but another position. From any other store, the owner loads the snapshot again and compares the position or a checksum.
A default method on the interface would have run that load on the thread that completes the save. Confirming only an ownership's first save would miss the late save of a paused owner.

## Tests

`GroupAfterLossTest` has the lost snapshot, the lost standby, the kept snapshot with both kinds of store, and a restore. `LogSnapshotStoreTest` checks the format by the rule of 0.4.0's reader.

## Cost and limits

- A save and a load each read one more record. A snapshot above 256 KiB is 256 KiB larger, which [can exceed a quota](snapshot-position-regressions.md). A custom store gets one load per save.
- At feature level 5, which has no batches, a snapshot of at most 256 KiB has no position. Neither has a snapshot that 0.4.0 saved.
- A member of 0.4.0 that saves a snapshot with the end of a stored one truncates inside its batch. That save fails and is repeated, until the log has another record.
- A refused snapshot stays refused. The log then needs a restore, because the records before that snapshot are truncated.
