# Faults of stored state on real processes

## Problem

Version 0.1.0 passed `verify faults` and still lost acknowledged records. The runner stayed inside the limits that the
design had set itself: a rollback always came 3 s after its snapshot, corruption never shared a round with another fault,
no read failed, no file vanished, ZooKeeper never went back, and no callback threw. The final read used all three zones,
so it could not show that health had succeeded with a copy missing.

## Reproductions

Each test ran against the production code of 0.1.0 before its fix existed.

| Test | Result on 0.1.0 |
|---|---|
| `FileFaultIT`, one start with read errors | Logs that ended at 15 ended at 12 or at 20; all three nodes reported missing records for the whole 3 minutes |
| `FileFaultIT`, a journal file deleted per zone | Health succeeded each time; the read timed out |
| `FileFaultIT`, files unlinked while running | Health succeeded for 60 s |
| `RollbackIT`, both tests | An open settled the tail at 1, below the acknowledged 2 |
| `RestoredMetadataIT` | `LogNotFoundException` for a committed log |
| `verify faults`, throwing callbacks | All three clients closed after four throws |
| `verify faults --faults STALL_READS` | All three nodes ran out of direct memory |

The deleted file must precede the last checkpoint. The test forces one with 40 MiB of writes instead of waiting 35 s.

## Injecting read errors

| Option | Verdict |
|---|---|
| `LD_PRELOAD`, as in `bench/slow-disk.c` | Needs a C compiler wherever `verify faults` runs |
| `dm-flakey` or FUSE | Needs privileges |
| File permissions | Do not bind root, and do not affect open files |
| A hook in `FileDisk` | Puts test code into the class whose error handling is in question |
| A Java agent on the JDK's file channel | Chosen. It uses the JDK's own class file API, and depends on one private field name; if that changes, the node fails at once |

## What the loaded runs found

The scripted rollback of a zone with its ZooKeeper server passed unattended, because the cluster state did not change
between the snapshot and the kill. We took that for the general case, wrongly. Under load, with seconds between them, the
barrier is written meanwhile. The rolled-back server and the lagging one then form a quorum without it, and the state forks.

1. In three of three runs the paused node exited on the fork, as designed. The fault now ends with a metadata rebuild.
2. In three of three, `rebuild-metadata` then exited with 0 and "nothing was changed", because the only node with the later
   state (version 70 against 23) had just exited. That verdict now needs the same proof as a rebuild.
3. In two of three, nodes never started after a successful rebuild. The two stale servers had reused a leader epoch, so the
   third rejoined with another tree and only logged a digest mismatch. It served the marks at versions 34 and 38, where the
   others had 36 and 36, so every compare-and-set of its clients failed. No simulation of ours models ZooKeeper's servers.

None of these histories had a wrong answer. With followers synchronized by snapshot, the same two seeds recovered from 16
of 16 such rollbacks. One server later replayed transactions of the abandoned history from its own log when it restarted,
and logged a mismatch again before the leader's snapshot replaced its tree. Emptying all servers before a rebuild avoids that.
