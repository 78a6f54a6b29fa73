# Deltas of the cluster state

## Problem

With 300 nodes and 1,000 writers, a returning zone makes 203 changes in 0.72 s: 100 starts and 100 joins. Each client
downloaded the whole state, 24.5 kB, for almost every one. [scale-simulation.md](scale-simulation.md) found that.

## Options

| Option | Result |
|---|---|
| A minimum interval between downloads | Not built. A vote of a newer generation does not count until the client has that state (R17), so the interval adds to append latency |
| Each node compares the states that it sees, and remembers when each entry changed | Not built; it is wrong. A watch skips versions. If a node sees a peer healthy in versions 5 and 7, and a client has version 6 in which it is slow, the delta is empty and the client keeps the wrong value |
| Each node keeps its recent states and answers from the client's exact version | Not built. Correct, but every version that the node skipped costs a whole download, and nodes skip most when changes are frequent |
| Store each entry's last version with the state | Not built. By calculation the largest permitted state grows by 30 kB, to more than the 1,000,000 bytes that it must fit |
| **Store each entry's age in versions, one saturating byte** | 1,325 bytes more at this size. Any node answers any client that is at most 127 versions behind, with no history |

The writer of a change computes the ages (`ChangeAges`). A client that is further behind gets the whole state, and so does
every client after a node is added or removed, because a delta names nodes by index. A delta applies to every version from
its base on, so a hedged fetch that returns late needs no special case.

## Measurement

`bin/simulate --scale 300 1000`, seed 0. The two runs have the same phase durations, change counts and median message
rates, so only the bytes differ. No safety check failed.

| Phase | Measure | Whole state | Deltas |
|---|---|---|---|
| One node lost: 12 changes in 0.32 s | State sent to clients | 924 MB/s | 9.9 MB/s |
| | All traffic per node, median / maximum | 3.0 / 7.6 MB/s | 0.07 / 0.27 MB/s |
| Zone returns: 203 changes in 0.72 s | State sent to clients | 4,552 MB/s | **63 MB/s** (44 in deltas of 239 bytes) |
| | All traffic per node, median / maximum | 16.5 / 53.0 MB/s | 0.45 / 0.79 MB/s |
| | Messages/s per node, median / maximum | 7,568 / 19,288 | the same |
| | Metadata store to nodes | 1,795 MB/s | 1,892 MB/s |

CPU time for a state of that size with 11 changed partitions (best of five loops of 3,000, on the shared 32-core VM):

| Step | Whole state | Delta |
|---|---|---|
| The node builds the response | 177 us | 10 us |
| The client decodes or applies it | 98 us | 15 us |
| The writer of a change computes the ages | | 31 us |

The simulator compares the result of every delivered delta with the stored state of that version. `ChangeAgesTest` covers
the versions between a delta's base and its end.

## Deltas for the nodes

ZooKeeper was then the first limit. Every node read the whole state after every change, and again after each conflicting write.
That grows with the square of the node count and with the state's size, by now 36 kB.

| Option | Result |
|---|---|
| A minimum interval between a node's reads | Not built. A source answers a joiner only once it has the joiner's state, so the interval adds to every join |
| The writer sends its change to all nodes | Not built. It needs connections between all nodes, and a fallback for a writer that dies |
| A second znode, written after the state | Not built. A writer that dies in between leaves all nodes behind until their periodic read |
| **A second znode with the last four changes, in the same transaction** | Nodes watch only this one. A writer retries a conflict on the state that the watch has delivered |

R23 is unchanged. A delta carries the lineage's recent writes, and applies only if they include the node's own last write, above the horizon:
the test for a whole state, or stricter. The result equals the stored value byte for byte (`ChangeAgesTest`). An older, forked, flagged or rebuilt
state, a changed set of nodes and a gap all make the node read and verify the whole state, as it still does periodically.

`bin/simulate --scale 300 1000`, seed 0, one run each. No safety check failed.

| Phase | Metadata store to nodes, whole state | Deltas | Duration before; after |
|---|---|---|---|
| All nodes start at once | 2,698 MB/s | 104 MB/s | 2.54 s; 2.40 s |
| Idle | 3.4 MB/s | 3.4 MB/s | |
| One node lost | 211 MB/s | 5.2 MB/s | 0.59 s; 0.79 s |
| Zone down, with its barriers | 216 MB/s | 7.8 MB/s | 10 s |
| Zone returns | 3,925 MB/s, 6.4 GB in all | **97 MB/s, 142 MB** | 1.62 s; 1.47 s |

The simulated store has unlimited bandwidth, and a real ensemble was not measured at this size. The longer replacement of one node was not
investigated; earlier runs took 0.32 to 0.57 s.

## The next limits

1. **Conflicting writes.** 85% of the attempts conflict while a zone returns, and each uploads the whole state: 105 MB.
   Fewer changes would remove that, for example if the controller batched the starts and joins.
2. **Each node's disk copy** is still encoded and written whole, with one write in flight and later states coalesced. It uses no shared
   resource. Encoding was a fifth of the simulation's CPU samples while the zone was down.
3. **Notices:** one per change and append connection, of 12 bytes each.
4. **The controller's probes**, 12,400 messages/s when idle.
