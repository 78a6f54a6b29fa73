Superseded in part by [lease-renewal](lease-renewal.md): leases are renewed per partition, and tombstones do not wait for an absent zone.

# Tombstone expiry without clocks

## Problem

Deleting a segment removes its promise. A writer that was paused before the takeover could then recreate the segment
and collect acknowledgements for records beyond the settled tail, and a reader with an old directory would take the
missing segment for an empty one. A tombstone prevents both, but tombstones that last forever approach logs x
partitions (41 million for 40,000 logs), and every join copies them. A pause has no upper bound, so a timeout is unsafe.

## Options

All were argued on paper; only the last was built.

| Option | Failure |
|---|---|
| One tombstone per log and partition, "everything up to this id" | Bounded only by logs x partitions. It also forbids deleting an empty segment before the earlier ones, so a million takeovers of an idle, untruncated log leave a million segments |
| The replica asks the directory before it creates an old segment | Replicas become clients, with a quorum read in the append path. Creation is also not the only way back: see the next row |
| The client proves freshness only when a replica lacks the segment | Unsafe. Replica C misses the tombstone; A and B forget it; a join or a relay copies the segment from C to A. A and C now both *have* it, with the old promise, and acknowledge the paused writer |
| Forget only after every voter has confirmed the tombstone | Unsafe with delayed messages: a relay that C sent before it got the tombstone recreates the segment after all have forgotten it. Voters also restore each other's tombstones forever |
| A counter per node instead of per cluster | Safe, but the request differs per replica, so it cannot be encoded once, and each join invalidates every client's token |
| **Every segment request carries a confirmed era (chosen)** | None known |

The step that mattered was to stop preventing resurrection and make it harmless. A node that may have forgotten a
tombstone refuses the old client whether or not the segment is there. It is a lease whose clock is a counter in the
cluster state. [The protocol](../docs/internals/protocol.md#tombstone-generations) states the rules.

## Two holes found while writing it down

- **The stamp.** The first version stamped a tombstone with the era that the node knew on receipt. A node cut off from
  the metadata store knows an old era, so the stamp could be below the paused writer's confirmed era. The stamp now
  comes from a linearizable read that starts after the tombstone arrived.
- **Commits among peers.** C, cut off from the metadata store, still holds the segment and the paused writer's extra
  record. It relays the tail to A, which has forgotten the tombstone, concludes a commit from A's acknowledgement, and
  pushes the record to a subscriber as old as itself. Now a relay is refused if the sender's era is below the
  receiver's, and any peer message raises the receiver's era before its state is used.

## Cost

One varint per request, and one directory status query per active log and era: 1,300 a second for 40,000 logs with
30 s eras. A dormant log pays one extra round trip before its next append. Tombstones number about three eras of
deletions. In return a tombstone names one segment, so an empty segment can be deleted at once.

Expiry also waits until the partition's voters have exchanged their state. Safety does not need that; it keeps a
voter that missed the tombstone from keeping the segment forever.

## A million takeovers

`bench/run-endurance takeovers`: 1,020,025 takeovers of 40,000 logs in 340 s, at load averages of 22 to 80.

| Seconds | 30 | 60 | 120 | 180 | 240 | 300 | 330 |
|---|---|---|---|---|---|---|---|
| Replicas, thousands | 147 | 239 | 306 | 402 | 348 | 297 | 291 |
| Live heap, MB | 100 | 139 | 178 | 240 | 275 | 195 | 182 |
| Data directory, MB | 319 | 570 | 621 | 688 | 822 | 856 | 856 |

The plateau is about 70 s of deletions. The peak coincides with the machine's overload; its cause was not isolated.

The first attempt looked like a leak: 364,000 replicas after 120 s, and live bytes equal to appended bytes. The workload
was at fault. Each of its 10,000 logs moved every 3.3 s, and the generator's owners truncate only what they have held
for 3 s, so nothing was truncated. It does show the cost of a takeover of an untruncated log: one segment, about 600
bytes of node heap, for as long as its records are retained.
