Superseded in part by [outage-sequences](outage-sequences.md): progress is checked during outages, a restore may coincide with a disk loss, and processes can have a CPU cost.

# Faults that the simulator did not draw

## Problem

Release 5cb4566 passed 250,000 seeds and loses acknowledged records on real processes. The number of seeds was irrelevant, for three
reasons:

1. **Missing faults.** The simulated disk never failed a read or lost a file, the metadata store never lost a write, and the simulated
   application never threw.
2. **Exemptions.** The simulator encoded the documented limits. It emptied a rolled-back disk that the recorded mark did not reveal, or
   else allowed no other fault of a node. It avoided exactly the runs that fail.
3. **A check that trusted the index.** "Every voter stores every record" asked the store's index, which also lists records of a deleted file.

## Inventory

Compiled by going through each interface that production code has to the outside: `Disk`, `MetadataStore`, `EventLoop`, the commands and the
client API. "New" names the constant in `Fault`.

| Source | Fault | Simulated |
|---|---|---|
| Disk | Transient read error, while running or during recovery, in any number of zones | New: `TRANSIENT_READ_ERRORS`, `READ_ERRORS_IN_RECOVERY` |
| | Permanent read error | New: `BAD_SECTORS` |
| | Damage to the last acknowledged batch | New: `DAMAGED_LAST_BATCH`; a bit flip there was exempted |
| | Zeroed range, misdirected write | New: `OVERWRITTEN_BLOCKS` |
| | A write that is acknowledged and not stored | New: `LOST_WRITE` |
| | A volatile write cache that loses its content | New: `ROLLED_BACK_DISK` from 1 ms of age |
| | A read that returns wrong bytes only once | No. The bytes are wrong permanently under `BIT_FLIP` |
| | Failed creation, renaming or deletion of a file (`ENOSPC`, `EMFILE`, `EROFS`) | Only for an unlinked file. `FAILED_WRITE` fails writes |
| | A request that never completes | Until faults stop, up to 2 s each: `SLOW_DISK` |
| File system | Deleted or truncated file of a stopped node | New: `MISSING_FILES` |
| | Deleted, truncated or replaced file or directory of a running node | New: `UNLINKED_FILES` |
| | The volume is not mounted at one start, and is at the next | New: `UNMOUNTED_DISK` |
| | tmpfs; two zones on one machine | No: properties of real mounts and machines. The effect is `EMPTY_DISK` |
| ZooKeeper | Lost data, under running or stopped nodes, and the rebuild | New: `LOST_METADATA` |
| | Restored backup of any age, which stale nodes may continue into a second history | New: `RESTORED_METADATA` |
| | A rolled-back server forms a quorum with a stale one | New: `ROLLED_BACK_ZONE_AND_METADATA` |
| | Two quorums at once; a znode that a foreign client edits or deletes | No. The simulated store has one content at a time |
| | Session expiry, leader election, a server that cannot start | As outages and unknown outcomes |
| Operator | Restored snapshot of any age, also of a history that was itself rolled back | New: `ROLLED_BACK_DISK` |
| | The same for a zone, while the other holders of its writes are unreachable | New: `ROLLED_BACK_ZONE` |
| | Restore of some files only | New: `PARTIAL_RESTORE` |
| | A clone that runs beside its original | New: `CLONED_MACHINE` |
| | `trust-disks` or `--accept-unreachable` with a false statement | No: nothing is promised then. True statements are simulated |
| | An endpoint of another cluster; certificates; DNS with several addresses | No: one cluster, without TLS and DNS |
| Application | A callback or subscriber throws an exception, an `Error` or a checked exception | New: `THROWING_CALLBACK`, `THROWING_SUBSCRIBER` |
| | A callback appends, truncates, waits or closes its writer | New: `REENTRANT_CALLBACK` |
| | Cancels a writer's futures | New: `CANCELLED_FUTURE` |
| | Overwrites the arrays that it received | New: every subscriber does |
| | Blocks in a callback; calls from several threads | No: one thread. The effect of blocking is `CLIENT_PAUSE` |
| JVM | Collector pause, kill, exit on `OutOfMemoryError` | As pauses and crashes |
| | `OutOfMemoryError` at an arbitrary allocation of a client that survives it | Only inside callbacks |
| | Class loading and linkage errors; a full stdout or stderr | No |
| | A wall clock that steps back | No. Only the expiry of outcomes reads it |

## Exemptions removed

| Exemption | Now |
|---|---|
| A disk that lost state unnoticed was emptied before it started | It starts as it is |
| `UNDETECTED_ROLLBACK` excluded all faults of nodes, clocks, links between nodes and the metadata store | Rollbacks combine with all of them |
| A resolve could report an expired outcome after 256 epochs | Only after a day as well |
| A record counted as stored if the index listed it | A healthy cluster must read every retained record from every voter without latent damage |

## The new faults find the old bugs

`bin/simulate --faults NAME --seeds 500 --max-failures 500`, with the new simulator on the production code of 0284afd. That commit has the
fault hooks of `MemoryDisk` and none of the fixes to recovery, joins, metadata or the client. Without the new faults, 600 seeds passed.

| Fault | Failed seeds of 500 | First | Most frequent violation |
|---|---|---|---|
| `THROWING_CALLBACK` | 458 | 0 | The failure escapes into the client's event loop |
| `THROWING_SUBSCRIBER` | 409 | 2 | The same; in 12 seeds a stream never ends |
| `MISSING_FILES` | 362 | 0 | A write beyond a truncated file; in 3 seeds a healthy cluster has unreadable records |
| `READ_ERRORS_IN_RECOVERY` | 281 | 1 | Recovery drops durable writes |
| `UNLINKED_FILES` | 173 | 3 | As `MISSING_FILES`; 26 healthy clusters have unreadable records |
| `TRANSIENT_READ_ERRORS` | 43 | 36 | Recovery drops durable writes; in 5 seeds a replay never completes again |
| `PARTIAL_RESTORE` | 18 | 11 | State is lost unreported; in 7 seeds a log gets records or commit positions that it never had |
| `DAMAGED_LAST_BATCH` | 9 | 117 | A voter joins without a committed position; one stale tail reaches a client |
| `ROLLED_BACK_ZONE` | 8 | 20 | A voter joins without a committed position |
| `ROLLED_BACK_DISK` | 2 | 76 | The same |
| `BAD_SECTORS` | 2 | 202 | A log gets a record that was never written to it |
| `CLONED_MACHINE` | 1 | 99 | A voter joins without a committed position |
| `LOST_WRITE`, `OVERWRITTEN_BLOCKS`, `UNMOUNTED_DISK`, `REENTRANT_CALLBACK`, `CANCELLED_FUTURE` | 0 | | |

The write beyond a truncated file is an assertion of `MemoryDisk`; a real file would grow.

The metadata faults ran on b13e514, before nodes stored the cluster state, with 200 seeds each and no rebuild. `LOST_METADATA` left 196
clusters stuck, and `RESTORED_METADATA` 18 (first: seed 7). `ROLLED_BACK_ZONE_AND_METADATA` let a voter join without a committed position in 4
(first: seed 86). Another 16 seeds of each of the last two failed a check of successive cluster states or tombstone generations. They are not counted,
because the oracle cannot tell two histories apart without the lineage that the fix introduced.

A scripted sequence matters: `ROLLED_BACK_ZONE` cuts off one zone, rolls back a second and cuts off the third, and fails four times as often as
a rollback among independent partitions.

## What the new faults found in the fixes

| Frequency | Failure | Resolution |
|---|---|---|
| 1 of 40,000 seeds | **A lost committed record.** It was on B and C. C was rolled back, and B had a transient read error. C's join took B's `NOT_STORED` for damage, concluded that B was the faulty zone, and dropped the tail | An unreadable record no longer counts as damaged. `ROLLED_BACK_ZONE` now fails the holders' reads in 30% of its runs, which found the bug in 2 of 1,000 seeds |
| 3 of about 20,000 | The cost of that fix: a bad sector under the only copy of a tail that is not known to be committed blocks joins | No node can tell it from the case above. The operator replaces the disk, and so does the simulated one |
| 1 of 1,000 | A node with both copies of its cluster state damaged blocked the rebuild | It counts as empty |
| 1 of 6,000 | A node's compare-and-set with a key version from before a restore overwrote the rebuilt state | A key version expired after 2 s, which [did not suffice](metadata-rollback.md#versions-that-repeat) |
| 1 of about 20,000 | Tombstones expired faster than one repair scan, and three nodes recreated an orphaned segment on each other forever | A tombstone stays until a scan has queued it for the peers |

## Wrong guesses in the oracle

- **That damage only removes state.** A second flip of the same bit, or a block restored from another history, moves a disk forward. A disk now
  counts as damaged until its store has written again.
- **That a store must list every record during a read error.** It may omit them, but must keep all state, and must list them at the next start.
- **That the cluster state has one history.** The oracle now keeps the last state of each lost history. While there are several, a commit must be
  on a majority of the members of one of them, and a replica may regress unless it is a member in all. The checks of API results are unchanged.
- **That a tombstone must outlast generations that only the metadata store has held.** If a restore undoes them before any node has used them, no
  client can hold them.
- **That a write with an unknown outcome can apply after the store has lost its data.** It is lost with the store.

## Limits that remain

A restore that undoes a join, together with a rolled-back disk, is outside the fault model. Let the commit set be {A, C}, and cut off C. B joins
and commits with A. Now roll back A and the metadata store, cut off B and reconnect C. A, C and the store are in a state that they could also have
reached had nothing been committed, and in that case they must proceed. This is an argument; no seed was run without the constraint.

A second loss of the metadata store before a majority of zones has stored the rebuilt state is not drawn. One scenario covers it.

The final check that records are readable skips disks with latent damage, and can be served from a node's cache.

## 100,000 seeds

`bin/simulate --first-seed 2000000 --seeds 100000 --threads 20` on 973c132 took 330 s and reached every fault and rare path. Four seeds failed, none
with a lost record or a wrong API result.

| Seed | Cause | Status |
|---|---|---|
| 2035959 | The oracle counted tombstone generations that no node had used | Fixed |
| 2087606 | The simulated operator chose `--accept-unreachable` at random, and omitted it for 45 s | Fixed |
| 2043990 | A second rebuild reuses the version of a first one, whose only holders were unreachable or had lost their disk. With that check disabled, the nodes detect the fork, a third rebuild follows and the seed passes | Fixed: the gap grows with the wall clock |
| 2086776 | The same reuse, after a node's compare-and-set has overwritten the first rebuilt state | Fixed: the gap grows with the wall clock |

## CPU per seed

About 0.06 s. The profile is flat: the hottest method, `HashMap.getNode`, has 3.6% of the samples, and the event queue 5%.

The profile hid the collector. With a young generation of 1 GB and 20 threads on a loaded machine, collections took 107 of the first 215 s, and
the old generation grew to 15 GB for 0.1 GB of live data. With about 10 GB and no adaptive sizing they took 1.4 of 43 s. The simulator now uses
2.5% of the machine's memory.
