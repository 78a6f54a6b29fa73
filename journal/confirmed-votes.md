# Nodes count votes by a confirmed state

Topic: membership. Date: 2027-01-10. Result: An unconfirmed state let a node truncate committed records in the simulator. One class now counts votes, by the confirmed state.

## Problem

R23 says that only a confirmed cluster state counts votes. A design review (by a model, from reading) found five separate counters on a node.
`TailRecovery` used the confirmed state. `QuorumRequest`, `OrphanCollector`, `ConflictReporter` and `TombstoneGenerationQuery` used the node's latest state.

## Reproduction

Most wrong counts have no lasting effect. A node whose state the metadata store has lost cannot write to that store, so it can neither reset nor expire a consumer.
The orphan collector needs no such write: it applies a truncation to the local disk once a quorum lists the truncating segment as open.

`RevivedSegmentScenarioTest.unconfirmedStateConfirmsNoTruncationOfARevivedSegment` combines three steps.

1. Only one voter of the metadata log stores a state with a high generation. The store is restored from an earlier backup, and that node exchanges only status requests from then on.
2. A substitute replaces it at a lower generation. A new owner commits its entry on the substitute and in zone C.
3. The fenced writer's truncation commits in a [recreated segment](revived-segment-truncation.md).

The replaced node counts its own stale entry and that of zone B as a quorum, and truncates the log's live segment. The oracle reported this in five of five seeds.

The test sets the lost generation to 1,000 directly. R17 refuses a response that follows a later join, and counts 256 changes as a join. So the lost history needs
256 changes of one partition, or a join, that only a minority has stored. By reading, the pending sets of a real join exclude the second case. The bug is therefore unlikely in practice, and no random seed has shown it.

## Options

| Option | Assessment |
|---|---|
| Replace `getState()` in four places | It leaves five counters, and two of them counted the local node without any check |
| One request class for all five | A recovery sends seals and waits for its own disk, and the tombstone query needs forwarding and every voter. The class would need a mode for each |
| **One counter, and one request class on top of it** (chosen) | `VoteCounter` alone reads the confirmed state. The three plain reads use `QuorumRequest`, and the other two keep their own requests |

The local response is checked like a peer's, because the node's own state may be ahead of the confirmed one. Responses are kept by node, so a membership that is confirmed during a request cannot credit one node's answer to another.

## Safety and cost

The orphan collector now tests the latest entry of a quorum, instead of each entry. A segment is deleted only after a quorum has stored a later entry, and the latest entry of any quorum is that one or derives from it.

A count can fail for the one round trip in which a new state is unconfirmed. It could already fail when a peer was ahead, so every caller handles that.

Two other places remain. `TailCompleter` already gives the confirmed membership to `CommitTracker`. `RecordReleaser` counts the nodes that hold its state's write in a majority of zones, which is itself a confirmation.
