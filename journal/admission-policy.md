# One admission policy

Topic: capacity. Date: 2027-01-10. Result: One class decides what a node stores. Repair stops before the node is full, and snapshots may use the reserve.

## Problem

`ReplicaService`, `FrameService`, `ReplicaTable`, `ReplicaLimit`, `RelayLimit`, `Backfiller` and the store's statistics each held a part of the order in which a filling node refuses writes.
Two booleans, `isLive` and "from the writer", selected among three behaviors, and a refusal's cause was reconstructed from four fields. [Quotas](quotas.md) would have been an eighth place.

## Design

`AdmissionPolicy.decideRecords` takes the source of records and returns accept, use the reserve, or refuse, with the cause. The sources are live, relay, recovery, repair and urgent repair.
New replicas, logs, copies, consumers and cursors have one method each. `ReplicaLimit` only measures the heap. The live path stays outside: it asks once per frame, and a segment with a limit of its own is suspended from it.

A draining segment is not a source, as first planned, because the flag belongs to the replica and applies to relays as well.

## Changes of behavior

| Change | Why | Test |
|---|---|---|
| Urgent repair stops a thirty-second of the capacity before full | It ran until the node refused appends. Deleting the distinction was simpler, but records with a single copy should get more space than others | `RepairScenarioTest.repairOfRecordsWithOneCopyLeavesSpaceForAppends` |
| An append that ends inside a batch is refused | R30 relied on the writer alone, and a fault of the test kit once made a takeover hang. The live path reads the last 12 bytes of each entry, which it has just checksummed. A match takes the general path, because in a segment without timestamps they are payload | `FrameServiceTest.refusesAnEntryThatEndsInsideABatch` |
| Logs under `_groups/` may use the reserve | A consumer group whose held records had filled the nodes could not start again. A tester (a model) found that | `FullStorageLivenessTest.consumerGroupStartsWhileTheNodesAreFull` |
| Logs under `_snapshots/` may use the reserve | An owner group truncates only after a snapshot. After a period of failing snapshots had filled the cluster, nothing but new nodes ended the outage | `GroupSnapshotTest.fullNodesAcceptTheSnapshotThatLetsTheGroupTruncate` |

The last two make the node know prefixes of a higher module. A flag in the client's API would avoid that, but every application could then spend the reserve, whereas access rules already guard the prefixes.
A group frees only logs whose snapshots are due, and many large snapshots at once can use up the reserve without completing. That is no worse than before.

## Substitution at 75% full

`occupied-zone-return` and `occupied-replacement` refused no append, in one and two runs. The first replacement did not finish: the new node was marked slow while its JVM was cold, and its partitions filled the zone's other node.
A slow node now keeps a partition that would fill the substitute, and the second run replaced the node in 39 s. A node that is down is still substituted regardless, so appends can fill its substitute.

## The known issues at the replica limit

- **Unsent records (KI-26)** are beyond the fault model: the voters cannot tell them from records that only a destroyed node holds. What the operator lacked was the log's name, which health and the refused removal now give.
- **Waits after a truncation (KI-40) remain.** *Wrong guess:* the second wait comes from tombstones that count against a segment's first record. With that count removed, 4 of 6 seeds still waited for the second expiry.
  The nodes are at 9/8 of the limit, where they create no segment at all, and the first expiry's space goes to the tombstones of further truncations and recoveries. Only smaller tombstones would help. The change was not kept.
- **Unequal heaps (KI-27) remain.** The larger node accepts first records that its only reachable peer has no heap for. It would have to learn that before the record arrives. Inheriting a refusal from the log's previous segment covers one log and
  is lost with time, so it was not built. Nodes would have to exchange their usage, and admit by the quorum's.
