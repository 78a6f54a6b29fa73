# A stamp from a restored metadata store expired a tombstone early

2027-01-09. Suspected by a developer (a model) while writing [tombstones-across-restarts](tombstones-across-restarts.md), and reproduced in the simulator by another. It was not run on real processes.

## How it showed

A node is three tombstone generations behind when a client deletes a segment. The metadata store is restored to an old backup, which only that node reads, and then to its latest content, so nothing is rebuilt.
The node forgets the tombstone at once, while the lease of a paused writer is still valid (R15, TRUNCATE-4). The oracle stops the run there, before the writer can recreate the segment.

## Cause

The stamp came from one read of the store, and from whatever peers had happened to report. A client's deletion carries no generation, and a lagging node cannot tell an old backup from the present state.

## Fix

Before it stamps, a node also asks the voters of the segment's partition and of its metadata log's partition for their generations (`TombstoneGenerationQuery`). It uses `GetStatus`, which 0.3.0 answers, so it needs no feature level.

1. A lease is confirmed by a quorum of one of those two partitions, each node of which had reached its generation.
2. One node of that quorum answered before it was sealed or fenced, and so before the deletion.
3. If that node is still a voter, the query reads its generation. Otherwise its state precedes its removal, which the stamping node has stored.
4. A majority of the members answers without knowing of a later join, so the stamping node has not missed a voter.

A stamp above the node's own stored generation stays in memory. After a restart, its code could otherwise be decoded as a lower stamp, if the node was 64 or more generations behind.

## Rejected

- **A quorum of the voters.** The node of step 2 may be outside it, and a voter that has missed the seal can complete the lease's quorum after it has answered the query.
- **Only the segment's voters.** All of them can lag while the metadata log confirms the lease. The second test fails with that variant.
- **Treating a jump of the generation as a restore.** Successive backups look like ordinary progress.
- **Requiring a quorum to vote.** Nodes whose joins all wait for heap could never free their tombstones. Last voters therefore count in step 4.

## Test

`RestoredStampScenarioTest`; both tests fail without the fix. No test distinguishes all voters from a quorum, or covers the stamp that stays in memory.

One test each of `LeaseScenarioTest` and `RepairScenarioTest` dropped every `GetStatus` between nodes to hide an orphan, which now also stopped the stamps. They drop those about metadata logs, and their assertions are unchanged.

## Two gaps in that argument

Its author had noted both from reading. A third developer (a model) reproduced and fixed them. Neither was run on real processes, or carried on to an acknowledged append.

**A generation that only a peer had reported.** All voters of a partition knew generation 1 from a peer's message, confirmed a lease of it, and restarted on a backup with generation 0. That history is a fork, but nothing rebuilds it while the
other nodes are unreachable. It forgot the tombstone at generation 2, where the lease is still valid. A node now confirms a lease only up to the generation of the cluster state on its disk, in `RenewLeases` and in a metadata log's status.
It still refuses by the greatest generation that it knows. Clients of 0.3.0 already take the quorum's minimum. The test is `restartedVotersHaveConfirmedNoGenerationThatTheyHaveLost`; the oracle checks no expiry during a fork, so it has its own assertion.

**A copied stamp far ahead.** A joiner at generation 0 stored a source's stamp 71, which it would decode as -56 after a restart. A joiner now drops the stamps of a page whose generation exceeds its stored one, and stamps those tombstones itself.
The test is `joinerStoresNoStampThatItWouldDecodeAsALowerOne`.

Both tests fail without their fix. A voter that knows a generation from a peer now renews no lease to it until it has the cluster state too, which it fetches from peers every 200 ms while it cannot use the store.

Nodes of 0.3.0 stamp as before until they are upgraded.

## Cost

Nothing on the append path. Per generation, a node sends one request to each voter of each partition that its new tombstones involve. While such a voter is unreachable and not yet removed, or the metadata log's partition lacks a majority, those tombstones stay, and the node retries.
