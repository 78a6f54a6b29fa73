# Outages at the replica limit

Topic: capacity. Date: 2027-01-10. Result: Voters announce their heap usage and refuse what no quorum has heap for, and tombstones expire six times as fast while they block a node.

Both bugs had survived [an earlier attempt](admission-policy.md#the-known-issues-at-the-replica-limit). All figures are simulated.

## A node with a larger heap

Zone A accepted a segment's first record that zones B and C refused. That record is a tail, which a query or takeover must copy to a second node.
[No rule at the receiver](reader-relays-exceed-replica-limit.md) can both copy every such tail and keep its heap, so [each fix](query-waits-at-relay-limit.md) had only moved the threshold. The record must not be stored in the first place.

| Option | Assessment |
|---|---|
| Learn the usage from a refused relay | It covers one segment, and each takeover starts another. Not built |
| A field in the response to `CompareDigests` | Idle voters compare nothing. A node that refuses everything is idle, so it would never learn that its peer has heap again. Not built |
| The controller publishes the usage | Each change would be a cluster state, which every loop adopts, and it would stop with ZooKeeper. Not built |
| **A notice to the other voters, four times a second from 3/4 of the limit on** | A cluster with free heap sends nothing. A notice expires after 2 s |

`HeapUsage` has one of four levels, which are the steps of `ReplicaLimit`. For each partition, a node takes the lowest level at which enough other voters complete a quorum with it, and refuses a writer's first record or new segment as if that level were its own.
So unequal heaps behave like equal ones of the smaller size. One small node among three voters restricts nobody until a zone is down. The relay's existing margin of 1/16 covers the 250 ms until a peer knows.

A refusal is always safe, so no rule changes. The receiver's bounds stay, because a cluster at feature level 5 has only those. Their four tests now drop the notices, and are otherwise unchanged. Without that, the small node no longer reached its bound.

**What remains,** as with equal heaps: a node counts only its own segments of a log. If it has none and both other voters have some, it accepts a first record that they refuse. A reader that alone cannot reach one of them then waits.

## Waits after a truncation

A deleted segment keeps its heap until its tombstone expires, which takes three generations of 30 s. Earlier attempts changed what counts toward the limit, but that memory is really in use, and smaller tombstones would only shift the limit.
The interval, however, is free: no rule depends on it (R15). A node at its limit that has tombstones now reports that, and the controller then raises the generation every 5 s.

| Wait from the truncations until all appends have committed | Before | After, 30 seeds |
|---|---|---|
| With one expiry | About 48 s | 20 to 22 s in 13 seeds |
| With two, because the admitted logs leave tombstones too | About 78 s | 34 to 35 s in 17 seeds |

The floor is three intervals per expiry. The interval's own floor is the writers' renewal of their leases, whose first round takes [3 s for 40,000 segments](overload-recovery.md); a shorter one would expire them and add a query per log to the overload.
So the wait is bounded but still exceeds the default operation timeout, and the manual states it as a property of the limit. The cost is six times as many renewals and cluster states, only while a node is at its limit. That was not measured on real processes.
