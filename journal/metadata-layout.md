# One value in ZooKeeper, changed by compare-and-set

## Problem

A node's start must vacate all its members in one write (R20), a substitution moves hundreds of partitions at once, and
every response is judged against one consistent membership (R17). ZooKeeper's writes can have unknown outcomes, and
its reads can be stale.

## Layout

| Option | Assessment |
|---|---|
| **One znode for the whole state, one per node for its disk mark** (chosen) | Every change is atomic, and a node's watch yields a consistent snapshot. Every change sends the whole value to every node, and all writers contend for one version |
| One znode per partition | A start becomes a `multi` of up to 1,024 operations, and watchers see it as 1,024 events. Not built |
| Marks inside the state | Two changes per node per second would each go to every node and client. Not built |

Cost of the chosen layout with 1,024 partitions (two runs of 2,000 decodes on a shared machine, the second oversubscribed):

| Nodes | Encoded size | Decoding |
|---|---|---|
| 9 | 14.5 KB | 99, 427 us |
| 36 | 14.9 KB | 90, 232 us |
| 300 | 22.5 KB | 198, 366 us |

Contention is handled by batching: a node has one write in flight, which carries all its queued changes, and retries
after a random delay whose bound doubles from 4 to 250 ms. The first limit is a start of all nodes at once, which makes
at least two versions per node, each decoded by every node.

## What the ZooKeeper and Curator documentation required

| Documented behavior | Consequence |
|---|---|
| Reads can be stale, even after `sync`, which is not a quorum operation; only a preceding write makes a read linearizable (ZooKeeper Internals, "Consistency Guarantees") | A read is a `setData` on `/puffin` and a `getData`, pipelined on one session handle. Both must succeed, since a new session may reach an older server |
| After a connection loss a write may or may not have been applied (Programmer's Guide, "Consistency Guarantees") | Curator's operations would retry it and report a version conflict for an applied write. Writes use the ZooKeeper handle directly and report `UNKNOWN`. A test drops the response in a proxy |
| `CuratorCache` reads the znode again whenever its watch is reset, and reports any version that differs (its source) | Watches survive session expiry, and our listener discards versions that go backwards |

Nothing is ephemeral, so the session timeout can be 3 s, which makes the client leave a silent server after 2 s.

## Unknown outcomes

- An update that found nothing to do on the cached state is checked again after a read. Otherwise `undrain` on a node
  with a stale cache would succeed without effect.
- After `UNKNOWN` the write may still arrive. If the caller has meanwhile withdrawn its change (an abandoned join), the
  store writes an unchanged state to raise the version. So when an update completes, nothing of it is in flight.
- A process whose node has been started again conflicts on its next write, reads the later incarnation, and stops
  without publishing that state.

`BatchingClusterStateStoreTest` has a test for each.
