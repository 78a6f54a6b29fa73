# Cloned processes and repeated records

2027-01-08

## Problem

Two applications that start from one memory snapshot (CRaC, a cloned VM) drew the same stream id from a `SplittableRandom`. A node took the second one's
frame for a repeat of the first one's, by id and sequence, and acknowledged it without storing it. Reading the code showed three more paths of that kind: a
clone's watermark committed the other's frames, a cumulative acknowledgement covered the other's frames, and equal owner ids gave one epoch to two openers.

Separately, a retransmission computed a record's checksum again, so bytes that had changed in the client were refused once and then stored as valid.

## Options

| Option | Result |
|---|---|
| Only a better random source | Fails if the snapshot contains an open client, whose streams already have their ids |
| A new stream id after each reconnect | Safety would depend on the client noticing that it was cloned |
| A digest per frame | Covers the repeat, but neither the watermark nor the range |
| **A stream's state on a node belongs to one connection** | Chosen. Clones cannot share a connection, so safety no longer depends on the id. It also removes the node's list of sessions per stream |

The cost is that a hedge binds its slots again on the new connection, and that the late frames of the old one are refused as unbound.

Owner ids must still differ. Every draw of an event loop now reads `SecureRandom`, which takes kernel entropy through a buffer that lives for 100 ms, and mixes in
the monotonic clock for that interval. `generateSeed` has no buffer, but blocks on kernels before 5.6.

## A snapshot with an open writer

Such clones own the same epoch and segment, and R4 took any record below a replica's position for a duplicate. A node now reads the stored records and compares
length and checksum before it acknowledges. A difference is refused as `CONFLICT`, which stops that writer with unknown outcomes. A committed record that the node does not store
cannot be compared, so it is refused as a gap, and no longer fills that gap either; repair does. Refusing more never affects safety. It does not block a correct writer,
because a quorum stores every committed record that the writer has not truncated.

Two limits remain, because epoch and sequence are the only identity of an append. Clones that race within one round trip can leave the loser's record on a minority replica, and
`resolveAppend` gives both clones the same answer. Preventing that needs a quorum round after every reconnect, or a hash chain in every position. Open writers after the restore.

## Checksums

The checksum that `appendRecord` computes now stays with the record. A record that no longer matches it stops its writer, because no node would ever accept it.

## Why a connection cannot close that gap

The idea was that a clone must use new connections, and a replica knows the connection that last wrote a segment. Compare two runs. In the first, a writer loses all its connections, reconnects to b and c
while a is down, and commits record i. In the second, the original sends its record i to a alone and dies, and a restored snapshot does what that writer did. The writer, b and c see the same in both
runs, so they must act alike, and the second leaves two records at one index. A later recovery from a and b cannot tell which was acknowledged. The gap is thus wider than a race of one round trip.

| Option | Assessment |
|---|---|
| A quorum round after a reconnect | Separates two restored clones, but b and c grant it in both runs |
| A hash chain in each position | Work per record and a new format. It detects the difference, but a recovery must then wait for the third zone |
| A writer stops unless an old connection still answers | Sound, if only one process can continue a connection. But 0.7 s of packet loss at a client, or a restart of the cluster, would end all its writers, against PROGRESS |
| Such a writer recovers its segment at a recovery epoch, and continues in a new one with a random ordinal | Sound, and free per record. It costs an open per active log after such an outage, and the entry needs a reserved end (R25). Not built; it is the option to take |
