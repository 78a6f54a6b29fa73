# Evidence that a node's files are intact

2027-01-08

## Problem

`cluster health` gates every rolling operation, so it must not pass while a node has damage that it could know of. Release 0.2.0
kept an empty file, `verified`, and trusted every data file whose inode change time preceded that file's modification time.

| Steps | Result in 0.2.0 | Cause |
|---|---|---|
| Stop a node, damage a file, `cp old/* new/`, start it | Health passes. Repeated per zone, a record is lost everywhere | `cp` copies `verified` last, so its new time covers all copies |
| Damage a stopped node, start it alone, restart it | Health passes with 11 damaged records | The mark advanced a second after the finding, but only a later checkpoint stored the finding |
| A read or the scrub finds damage, and the node restarts before the repair | The finding is forgotten | The same |
| Restart more often than a scrub cycle takes | The last logs are never scrubbed | Each cycle began at the first log |
| Delete a file during a long verification | Not noticed until it ends | Checks and verification shared one sequence |

The first four were seen as failing tests on 0.2.0 (`FileMonitorTest`, `VerificationTest`); the last was found by reading.

## Options

| Option | Verdict |
|---|---|
| Compare with the mark's own change time | `cp` sets that too. Any comparison of two clock readings accepts some order of copying |
| A side file that lists each file's inode and change time | Fixes the copy, but it is not atomic with the index: a rollback of the manifests keeps the list and loses the finding |
| **That list inside the checkpoint** | Chosen. The evidence and the index that lacks the damaged records become durable together, or not at all |
| Verify everything at every start | Correct, but health would fail for an hour after each restart of a 4 TB node |

A **stamp** is a 64-bit hash of a file's name, inode number, size and change time, which no program can set. A checkpoint begins with the stamps of
the files that have no pending verification and no read error: 8 bytes per file. A start verifies each file with another stamp,
unless the replay has read all of it. Stamps are compared for equality, so no clock matters. Every finding requests a checkpoint.
The running check also uses the change time now, so it notices a write that restores the modification time.

The device number is not in the stamp, because it can change at a reboot. Damage below the file system, a damaged block-level image included,
is therefore left to reads and the scrub, as is a foreign write to the one file that the node is writing.

The scrub starts each cycle at a random log, and each log at a random record. A stored cursor would give a hard bound, but needs an order of
logs that survives restarts (sorting 400,000 logs) and checkpoints on an otherwise idle node. If a node completes the share s of a cycle
per start, a record is missed by n starts with a probability of about (1 - s)^n.

## Cost

This is format 3. A directory of format 2 has no stamps, so its first start verifies every record once, while it serves. `VerificationMark` is deleted.
