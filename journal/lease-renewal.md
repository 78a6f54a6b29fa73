Superseded in part by [no-scans](no-scans.md): the client no longer stores a renewal in each log, and its pages do not wait for each other.

# One lease renewal per partition

2027-01-08. Changes R15. [tombstone-expiry](tombstone-expiry.md) explains the generations, which stay.

## Problem

Every writer and every tail confirmed each tombstone generation with its log's metadata partition: one quorum call per log every 30 s, to every node of
the cluster. Once [truncations](truncation-in-segment.md) no longer touched the metadata log, even busy logs would have paid it.

Tombstones also waited for every zone. With a zone down and 530 takeovers per second, both other zones ran out of heap after three minutes.

## Options

| Option | Result |
|---|---|
| Check the generation only when a replica is created | Unsafe. A join copies a lagging replica, and two voters then hold the segment with its old promise |
| Check it only when a slot is bound, and drop bindings with the member | Safe, because a bound replica cannot be forgotten unnoticed. But every reconnect or new voter then needs a metadata query per log, in the middle of a fault, and an idle writer learns nothing |
| Let commits renew, and let idle leases expire | No message at all, but the first append after a minute waits for the metadata partition, and again an idle writer learns nothing |
| An empty frame entry per idle log, or one list of all ids | Few messages, but bytes and node time still grow with the logs: an envelope |
| One generation for a whole stream | One log whose metadata partition is down stops its stream after a pause |
| A bitmap of the stream's bound slots | Bindings belong to one connection, and move with hedging and bulk traffic |
| **A bitmap per control connection and partition (chosen)** | A segment is named once. Its replica clears its own bit at a seal or deletion, so a renewal visits no replica |

The client still stores the new generation in each log, 64 logs per task. That is the remaining work per log: no message and no node time. A segment that
has no record yet now has a replica, which holds its bit.

## Why it is safe

R15 needs one fact: a deleted segment's confirmed generation is at most the generation of its deletion. Suppose the writer knows generation g, holds g-1, and then
a quorum reports the segment open to a request that carries g-1.

- By induction g-1 is a valid token, so if the segment had been sealed at a quorum, one of these voters would have the seal or the tombstone, or would refuse g-1.
  A copy from a lagging replica changes nothing: a voter that joined from a source which had forgotten the tombstone has that source's generation, and refuses.
- A set bit is equivalent to a status query. Every change of a voter's replica passes through `ReplicaTable.store`, which clears it. A join may replace states
  in other ways, so a bitmap is valid for one member id.
- Another owner deletes a segment only after a quorum has sealed it. That seal, and so the deletion, therefore follow the moment at which the writer knew g.
- A client may know generations that a rolled-back metadata store will use again, so a node refuses the request until it knows g.
- The writer's own roll seals nothing, so the old segment would look open for ever. It leaves the set before the entry of a roll or a deletion is sent.

A lease older than g-1 is never raised this way; it asks the metadata log as before. A segment that a quorum does not report asks there too, which is how an idle writer learns
that it is fenced, now within one generation. An open that sealed only the metadata log no longer stops an idle writer, just as it never stopped a busy one.

**Tails** cannot renew in this way, because a roll seals nothing and a deletion need not have reached a quorum. But only a push can be wrong: a stale replica that has
committed a stale tail with a peer. A node therefore checks a subscription's generation before each push, and lets an idle subscription be.

**Tombstones** never needed to wait for safety. They waited so that a returning voter would not bring the segment back. They now wait only for current voters. A voter that
first hears of a segment through anti-entropy checks it against the metadata log at once, so the returning zone's orphans are deleted before their records are copied.

## Measurements

One idle writer in the simulator, on 12 nodes and 16 partitions, for 120 s. Pings and load polls add 16-25 messages per second in either version.

| Open logs | 400 | 4,000 | 40,000 | Nodes asked |
|---|---|---|---|---|
| Renewal requests, 0.2.0 | 4,836 | 47,460 | 480,000 | 12 |
| Now | 12 | 12 | 12 | 3 |

A segment's first renewal names it, which costs one more request per 64 segments. The table starts after that.

The first version handled pages of 512 segments back to back. With 40,000 logs at 50,000 records/s on one 8-core VM, a ten-second run then had a p99 of 8.9 and 12.4 ms, against 2.1-4.7 for 0.2.0.
In the run that was examined, one second at about the first generation change had 22 ms. With 64 segments every 5 ms, the worst second of 65 had 8.0 ms, against 4.3 for 0.2.0 (one run each).
The cost of the pause is a limit: one event loop renews about 200,000 leases per partition within a generation, and any further ones ask their metadata logs.
