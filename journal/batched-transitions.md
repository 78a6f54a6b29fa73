# Starts, joins and barriers in few metadata writes

2027-01-08

## Problem

The cluster state is one znode. Every start, every batch of joins and every part of a barrier was one compare-and-set by the node concerned.
With 288 real nodes that made 6,500 conflicts, and the last node served after 52 s with TLS. Each failed start also read the whole state and its
disk mark again, and each of those reads costs ZooKeeper a synced write. The controller's writes competed with all of them.

## Options

| Option | Judgment |
|---|---|
| One znode per node or partition | Not built. The lineage orders whole states (R23), and a start changes all partitions of a node atomically |
| Requests as child znodes, which any writer applies | Not built. It needs no running node, but a restored backup brings back the requests of dead processes, and a process needs a token in the state to recognize its own start |
| A generic compare-and-set per entry, by the ages of the deltas | Not built. A start *reads* every partition, and the starts of three nodes of one partition would still conflict |
| The controller writes everything | Chosen for joins and barriers. When a whole cluster starts, the state names a dead controller or none |
| **After a conflict, the earliest node that has started since writes the start** | Chosen for starts. It ran a moment ago, and nodes that conflict together choose the same one. A single restart never conflicts, and is unchanged |

Both use the queue that the state store already had, so a batch is whatever arrives during one write. There is no timer.

## Why it is as safe as a node's own write

A node's own write has three properties. `TransitionRecorder` checks them inside the compare-and-set.

1. **It applies only to a descendant of the state that the node has verified.** The request names that state's last write, and the lineage must prove
   descent. Unlike elsewhere, descent is not assumed below the horizon.
2. **It applies only if no other process has started as that node.** An incarnation is the version that introduced it, so it must not exceed the
   request's base version. A join must also have the partition's generation, which the start of any node of its commit set raises.
3. **A start counts only if its write was acknowledged.** The recorder answers with a state only if the last run of this very request was part of a
   successful write. After an unknown outcome the process starts over with a new incarnation, as before. Several nodes may now share an
   incarnation number, as they already did after a rebuild.

The request is sent by the new process, so the generation is still written after that process started. The state in the response may be later than
the start. The node uses it only if it descends from the verified state, and has the same feature level and the same demand for a kept copy.

A request can be delayed like a write with an unknown outcome. A joiner therefore keeps its result until its own state shows it, and otherwise writes
it itself, 100 ms after the controller's answer or 1 s without one. After either write the generation has moved on, and a late copy does nothing. A
late part of a barrier sets a bit that is already set.

A node without a ZooKeeper session can now complete joins and barriers through the controller.
