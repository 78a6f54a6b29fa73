# The memory of deleted logs

## Problem

A deleted log keeps its metadata replica: 460 bytes of heap on one node per zone, also after a restart. That replica holds the
promised epoch, the next sequence and the outcomes of earlier appends. **This is not solved yet.** A node now refuses new log
names before its heap is exhausted, so the failure is a clear error instead of an exit in every zone.

## Options

| Option | Assessment |
|---|---|
| Forget the replica after some tombstone generations | A recreated log would repeat epochs and sequences |
| Forget it, and keep the greatest epoch and sequence per partition | A name that was never used would no longer start at sequence 0 or accept epoch 1. Outcomes must also stay for a day, so a million deletions in an hour would still be in memory |
| The same, with a Bloom filter of deleted names | A false positive breaks the same guarantee, and the filter grows |
| Pack deleted replicas into byte arrays | Smaller, but still linear |
| **Keep them on disk only** | The only exact option. The guarantees need information per name, so only its location can change |

## Design of the disk table

The store moves the state of an idle metadata replica, whose deletion is committed and lists no segment, into immutable runs sorted by id.
Memory holds a fixed-size filter and a sparse index. A request for an id that is not in memory, and that the filter does not
exclude, waits until the lookup has loaded the replica or proved its absence. Joins, listings and peer synchronization iterate over the
merge of memory and runs.

No protocol rule changes if three invariants hold:

1. A state leaves memory only after the manifest refers to a durable run that contains it, and only if it has not changed since.
   Memory overrides runs, and newer runs override older ones.
2. No handler takes a replica for empty before the lookup has completed against the current set of runs. A wait is then only a message delay.
3. An unreadable run means unknown, never absent (R1): the node loses its membership, as after any other loss of protocol state.

The second is the expensive one, because every caller of `ReplicaTable.findReplica` takes null for "never seen".

## The interim limit

A node allows one replica per 1.5 KiB of heap. From there on it refuses a seal for a metadata log that it does not hold. The refusal is a
retryable failure without state, which the protocol treats like a lost request. Existing logs, joins and repair are exempt.
