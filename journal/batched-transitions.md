Superseded in part by [cold-start](cold-start.md): 288 nodes now start in 15 s.

Superseded in part by [cold-start](cold-start.md): the controller acknowledges a join when it is queued, and a starting node keeps the connections that it refuses.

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
| After a conflict, the earliest node that has started since writes the start | Built first, and kept for a cluster without a running controller. Alone it failed on real machines; see below |
| **The controller writes joins and barriers, and the starts that have conflicted** | Chosen. A single restart never conflicts, and is unchanged |

They use the queue that the state store already had, so a batch is whatever arrives during one write. There is no timer.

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

A request can be delayed like a write with an unknown outcome. A joiner therefore keeps its result until its own state shows it, and writes
it itself after four requests, or at once if the controller refuses or cannot be reached. If at most three nodes have results to write, each writes its own: they
rarely conflict, and a joiner that was cut off from the controller had waited 4 s for nothing. After either write the generation has moved on, and a late copy does nothing. A
late part of a barrier sets a bit that is already set.

Random seeds cover both requests, because every simulated cluster starts all its nodes at once. `BatchedTransitionsTest` covers competing starts, an unknown
outcome, an earlier process, another history and an old generation.

## In the simulator

`bin/simulate --scale 300 300`, seed 0, one run each. The second column had the first design for starts, and sent all joins to the controller. Each cell has the state changes, the
attempts and the simulated time.

| Phase | Before | Batched |
|---|---|---|
| All nodes start at once | 1,057; 8,112; 2.96 s | 228; 1,690; 0.75 s |
| One node lost | 14; 40; 0.50 s | 4; 4; 0.34 s |
| A zone is down, with its barriers | 201; 1,327 | 5; 5 |
| The zone returns | 209; 989; 1.07 s | 36; 180; 0.49 s |

A simulated node has no warm-up, so the first joins precede the first controller, and each is its node's own write.

## On machines, where it failed twice

One run each, with TLS, on 2-vCPU virtual machines. ZooKeeper's servers shared three of them with nodes. A node's JVM needs about eight
core-seconds before it listens, so these machines cannot be much faster than 10 s.

| Design | Nodes; per machine | Result |
|---|---|---|
| The earliest started node writes starts. A joiner writes itself after one request | 9; 1 | All voted after 13 s |
| | 36; 1 | 17 s |
| | 144; 1 | 31 s |
| | 288; 2 | About 100 served after 13 s, in 38 versions. The rest trickled in for 80 s |
| The controller is preferred, with three or four requests | 288; 3 | About 165 served after 65 s, and none voted everywhere |

*Wrong guess:* that any running node could write the starts. Once there was a controller, it wrote joins back to back, about seven versions a second, and
the other writers rarely won against it. That is inferred from the versions in the logs; the attempts were not counted.

The second run had the counters by message type. Each node received 37 `HELLO`s and 36 refusals a second, and the machines were saturated without any load. A starting
node refuses a connection only after the TLS handshake, and each of its peers tried again within 250 ms. The simulator charges nothing for a handshake.
Three changes followed:

- After a refusal, a channel's backoff grows to 2 s. The node's new incarnation in the state ends it.
- A starting node keeps its connection to the recorder, instead of making one per request.
- It waits 10 s instead of 3 s, because a start that is written after the timeout must be repeated.

Preferring the controller unconditionally delayed the restart of a whole cluster without its zone by 5 s, which existing scenarios found. It is now used
only once it has answered a handshake.

With these three, [288 real nodes still needed 72 s](full-load-0.3.md#288-nodes), against a target of 15 s.
