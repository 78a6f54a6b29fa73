# Protocol

| Entry | Date | Result | Status |
|---|---|---|---|
| [protocol](../protocol.md) | 2027-01-06 | Writers drive quorum logs, and a log is a chain of segments that a second quorum log lists | Partly superseded by [truncation-in-segment](../truncation-in-segment.md) and [standbys](../standbys.md) |
| [directory-snapshots](../directory-snapshots.md) | 2027-01-06 | Every metadata entry is a complete snapshot, so a replica keeps only one | Partly superseded by [metadata-archives](../metadata-archives.md), [truncation-in-segment](../truncation-in-segment.md) and [abandoned-entries](../abandoned-entries.md) |
| [metadata-archives](../metadata-archives.md) | 2027-01-08 | Old segments and epochs move to archives. A takeover writes 16 KB instead of a growing history | Holds |
| [takeover](../takeover.md) | 2027-01-08 | Overlapping seals cut an idle takeover from six round trips to four, without a measured gain in time | Holds |
| [tail-copies](../tail-copies.md) | 2027-01-08 | In a mass takeover, voters fetch uncommitted tails from each other instead of through the client | Holds |
| [unresponsive-holder](../unresponsive-holder.md) | 2027-01-08 | An opener chooses the tail again when its holder becomes unresponsive, instead of waiting 3 s | Holds |
| [racing-opens](../racing-opens.md) | 2027-01-08 | An opener that keeps losing a race fails as fenced instead of timing out | Holds |
| [abandoned-opens](../abandoned-opens.md) | 2027-01-08 | Nodes recover a segment whose opener vanished, at a recovery epoch | Partly superseded by [abandoned-entries](../abandoned-entries.md) |
| [abandoned-entries](../abandoned-entries.md) | 2027-01-08 | Nodes recover a metadata log through reserved ends. The median of several clocks expires outcomes | Holds |
| [outcome-retention](../outcome-retention.md) | 2027-01-08 | An append's outcome stays resolvable for a day, and not only for 256 takeovers | Partly superseded by [abandoned-entries](../abandoned-entries.md) |
| [truncation-in-segment](../truncation-in-segment.md) | 2027-01-08 | A truncation travels in the append frames. A writer talks to 3 nodes instead of 12, but it still costs more than a record | Holds |
| [control-batching](../control-batching.md) | 2027-01-08 | Truncations were batched in the client; one message for many would have saved at most 5% of a node's loop | Superseded by [truncation-in-segment](../truncation-in-segment.md) |
| [tombstone-expiry](../tombstone-expiry.md) | 2027-01-06 | Tombstones expire by a counter in the cluster state, not by a clock | Partly superseded by [lease-renewal](../lease-renewal.md) |
| [lease-renewal](../lease-renewal.md) | 2027-01-08 | One bitmap per partition renews all leases: 12 requests instead of 480,000 for 40,000 idle logs | Partly superseded by [no-scans](../no-scans.md) |
| [lost-commit-positions](../lost-commit-positions.md) | 2027-01-08 | Nodes derive a closed segment's lost commit position from the metadata entry | Holds |
| [deleted-logs](../deleted-logs.md) | 2027-01-08 | The metadata of deleted logs moves from the heap to pages on disk | Holds |
| [cloned-processes](../cloned-processes.md) | 2027-01-08 | A stream's state belongs to one connection, which keeps clones apart. A snapshot with an open writer remains unsafe | Holds |
| [unique-segment-ids](../unique-segment-ids.md) | 2027-01-08 | A segment's id includes random bits, so two histories never share one | Holds |
| [message-schema](../message-schema.md) | 2027-01-08 | Control messages use the Protocol Buffers encoding with a generated codec, because the libraries start too slowly | Holds |
| [feature-level](../feature-level.md) | 2027-01-08 | One number in the cluster state selects the formats, so that later upgrades need no stop | Holds |
| [timestamps](../timestamps.md) | 2027-01-08 | Replicas keep their greatest timestamp, so none decreases after a takeover. They cost 0.7% of the CPU time at 1 KB, and about 2% at 100 B | Holds |
| [upgrade-stop](../upgrade-stop.md) | 2027-01-08 | A rolling upgrade and rollback had no failed append. The last full stop takes 13-23 s for 40,000 logs, and misses its 10 s target | Holds |
| [restored-writers](../restored-writers.md) | 2027-01-09 | A writer that has lost all connections recovers its segment and continues in a new one | Holds |
| [successor-taken-for-clone](../successor-taken-for-clone.md) | 2027-01-09 | Only a later reservation attributes a truncation to a clone | Holds |
| [open-during-recovery](../open-during-recovery.md) | 2027-01-09 | A donor of an earlier epoch does not fail an open | Holds |
| [recovery-at-greatest-epoch](../recovery-at-greatest-epoch.md) | 2027-01-09 | A recovery starts above the segment's epoch | Holds |
| [unbounded-recoveries](../unbounded-recoveries.md) | 2027-01-09 | Recoveries share the permits of opens | Holds |
| [minority-promises](../minority-promises.md) | 2027-01-09 | A minority's promise fences a writer only if the other voters do not answer | Holds |
| [archived-segments-of-deleted-logs](../archived-segments-of-deleted-logs.md) | 2027-01-09 | The collector reads a released archive while unlisted segments stay | Holds |
| [relayed-records-never-acknowledged](../relayed-records-never-acknowledged.md) | 2027-01-09 | Full nodes acknowledge relayed records, and the relay's sender refuses the next ones | Holds |
| [tombstones-across-restarts](../tombstones-across-restarts.md) | 2027-01-09 | A tombstone's stamp is stored, and joins copy it | Holds |
| [repeated-segment-deletions](../repeated-segment-deletions.md) | 2027-01-09 | An opener waits for four or more deletions, so that its entry drops the segments | Holds |
| [stamps-from-a-restored-store](../stamps-from-a-restored-store.md) | 2027-01-09 | A stamp includes the generations of the voters that confirm leases | Holds |
| [expired-tombstone-stalls-streams](../expired-tombstone-stalls-streams.md) | 2027-01-09 | A stream queries its log again when a quorum lacks its page | Holds |
| [recovery-on-slow-links](../recovery-on-slow-links.md) | 2027-01-10 | A writer's recovery compares a large record over a slow link | Holds |
| [tombstones-across-a-failed-link](../tombstones-across-a-failed-link.md) | 2027-01-09 | The requests that tombstones wait for go through a third zone | Holds |
| [tombstones-across-an-mtu-fault](../tombstones-across-an-mtu-fault.md) | 2027-01-09 | Repeated stalls of a BULK connection also start the forwarding | Holds |
| [tombstones-across-a-node-mtu-fault](../tombstones-across-a-node-mtu-fault.md) | 2027-01-10 | A bound on the wait of tombstones for anti-entropy let a fenced writer's truncation remove records | Open; the attempt was reverted |
| [revived-segment-truncation](../revived-segment-truncation.md) | 2027-01-10 | The orphan collector applies a segment's truncation only while a quorum lists it as open | Holds |
| [atomic-batches](../atomic-batches.md) | 2027-01-10 | A batch is one append for the writer and ordinary records for the node. No position ends inside one, so settling needs no new rule | Holds |
| [polling-a-concurrent-open](../polling-a-concurrent-open.md) | 2027-01-10 | Racing opens no longer time out with slow round trips, because a loser polls instead of sealing again | Holds |
| [connection-losses-add-segments](../connection-losses-add-segments.md) | 2027-01-10 | Each recovery adds a segment. KI-485 is open | Holds |
| [empty-segments-of-closed-logs](../empty-segments-of-closed-logs.md) | 2027-01-10 | Only a writer or an opener deletes segments. KI-475 is open | Holds |
| [tombstones-in-zookeeper-outage](../tombstones-in-zookeeper-outage.md) | 2027-01-10 | Tombstones expire only through ZooKeeper. KI-484 is open | Holds |
| [moves-without-quorum](../moves-without-quorum.md) | 2027-01-10 | 500 logs leave an unreachable voter in 0.8 s instead of never, and a voter of 300 ms in 0.6 s instead of 1.2. No format changes. KI-371 is fixed | Holds |
