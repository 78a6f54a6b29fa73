# Unique segment ids, and who keeps a copy

2027-01-08

## Problem

[Kept copies](kept-histories.md) left five cases. A scripted test reproduced each before its fix.

| Case | Observed |
|---|---|
| Two histories open a log at the same epoch, and a node of the losing one was already lost or a former member | After `--accept-fork` it rejoined with its records, and a read returned `first-history` where `record-1` was acknowledged. The test uses a lost member |
| A given-up node is the only holder of an older committed record | It removed its segments after the copy, so the record left the cluster |
| `trust-disks` gives up a running node for read errors | No copy |
| All members of a partition are trusted on empty disks | No node made a copy, although the logs' segments in other partitions become orphans |
| A conflict without a rebuild | The command demanded formatted disks, so only the operator's care kept the records |

The first two have one cause. A segment's id was (log, partition, epoch, ordinal from 0), which two histories both assign, and a checksum covers only the id.
Removing segments after a copy was too little in the first case and too much in the second.

## Options

| Option | Assessment |
|---|---|
| Remove more: the segments of former and lost members too | It misses a node that stays a member in the merged state, and a crash between the new cluster state and the removals. It worsens the second case |
| Remove only the segments that the surviving entry does not list with the same owner | A segment's replica does not know its creator once it is sealed |
| Put the owner id in the checksum | A new record format, and readers and repair would need the entry |
| **Start an epoch's ordinals at 30 bits of its owner id** (chosen) | No format changes, because the ordinal was already a stored varint. An id grows by up to four bytes, and nothing changes per record. The removal is deleted |

## Safety (R10, R22)

Ordinals only have to ascend within an epoch, which they still do, with room for 2^30 rolls. Two owners of an epoch now share a first ordinal with a probability of 2^-30,
so an id has one writer and an index has one record, across histories too. Any node's records are then valid for backfill, as R20 assumes. The comparison of entries
walked both segment lists by ordinal, and would have stepped over a second owner with a lower one; it now stops at it.

Because a losing member's records can no longer be mistaken, `trust-disks` resolves a conflict by marking the unnamed members lost. It still needs a named member in every quorum.

After a conflict or a revoked loss every node copies, because the partition's metadata logs can have listed segments anywhere. That stops the whole cluster for the copy, also when
the operator's statement was true. A copy on demand, when the collector meets an unlisted segment, would be cheaper. But an ordinary leftover looks the same once its epoch has been reused and truncated.

A node with read errors now restarts and copies. If the copy fails it waits, which refuses the erasure at the cost of its votes in other partitions.

## Not covered

- Giving up a missing node makes only that node copy, because restarting all nodes during an outage would block more joins. Suppose the statement was false, and that node alone
  held a log's latest entry. The segment that the entry lists in another partition is collected after the next open, and the copy lacks its records. An owner tag in each epoch range would
  let the collector prove that a segment is foreign.
- Segments that 0.2.0 created in two histories have equal ids.
