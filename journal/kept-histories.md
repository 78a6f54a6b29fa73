Superseded in part by [unique-segment-ids](unique-segment-ids.md): a node no longer removes segments after the copy, and "Not covered at first" is closed.

# Keeping what an operator gives up

2027-01-08

## Problem

Two commands of 0.2.0 made nodes erase the only copy of acknowledged records, and health passed afterwards.

- After a fork in which both histories committed, `rebuild-metadata --yes` merged them. The greater epoch won each log, and the other
  history's segments were collected as orphans.
- With a1 and b1 formatted anew and c1 down, `trust-disks a1 b1` marked c1 lost. On its return c1 removed every replica that the empty sources lacked.

## The erase paths

| Path | Its evidence | False when |
|---|---|---|
| A joiner that is no source removes or shortens replicas | The sources are sufficient | An operator declared them so |
| A node releases a partition | The voters lack none of its records. A voter without the replica lacks nothing | The voters are of another history |
| Orphan collection, tombstones and trims | A committed entry | The entry is of another history |
| `node format` | The directory is empty | Never. A kept copy also counts as content |
| `node decommission` | It erases nothing, and the removed node does not start | The id is registered again, and the old disk started |
| The automatic rebuild | No history has a join since the fork | Never: both histories had the same voters |

Each step is correct within one history. So the guard belongs where histories are exchanged, not in each step.

## Options

| Option | Assessment |
|---|---|
| Erase a segment only if its metadata entry accounts for it | Epoch ranges expire, and an empty range is also what an ordinary fenced writer leaves. Two histories can use one segment id |
| The node refuses to start on a disk that was given up | It may be the only source of other partitions, which would then need another `trust-disks` |
| Freeze only the contested partitions of the losing nodes | Which partitions are contested cannot be derived: two histories assign the same member ids if the same nodes restart in the same order |
| The operator chooses one history for the whole cluster | Within the fault model, each history can be the right one for some partitions. The merge loses nothing there, and the choice would |
| **The node copies its directory, then continues as before** (chosen) | No erase path can reach the copy, and the export reads it like any directory. A needless copy costs time and space, but no record |

## Decision (R22)

- The cluster state has one number per node, `minDiskIncarnation`. A used disk whose last start is earlier is copied before the node writes
  to it; a running node restarts for that. `trust-disks`, a rebuild and a registration raise it, and a merge carries it over from every history.
- After the copy, the node removes the segments of the members that it has lost. A lost member otherwise keeps records with valid checksums, and would
  serve them under an id that the other history has used for different records. The cost: if it held the only copy of older records, they must come from the export.
- A rebuild refuses if no history includes the joins of all others. A history without a join of its own commits only on voters that the
  other one had to read, or to give up by `trust-disks`, which raises the number. Refusing every divergent join would have made the common restore need the option.
- A lost disk is trusted only while all other members answer, and the commit set then grows to all zones. This covers empty, rolled-back and damaged disks
  alike, which a test of the format time would not.
- A commit position is not durable, so the comparison of entries also accepts records in the open segment as proof of a commit (R10), if the comparing node stores
  them. An epoch whose entry count does not exceed the committed one is a contradiction too; before, two first entries of a log passed.

## Not covered at first

[Unique segment ids](unique-segment-ids.md) closes these, and replaces the removal of segments after a copy.

- A running node that `trust-disks` gives up for read errors makes no copy. The copy would fail, and a restart would end its continuity in other partitions.
- If all members of a partition are trusted on empty disks, its logs are gone, and their segments in other partitions are collected once the names are used again.
- A conflict that no rebuild has preceded is resolved by formatting nodes. The directories that the operator moves aside for that are the copies.
