# Records that a relay had committed kept nodes full

**Found by** two independent testers (models), client and core parts. The fix of [relays-beyond-capacity](relays-beyond-capacity.md) had caused it.

## How it showed

Two zones were full, or a log was at its limit, and a consumer or tail followed the logs. The writers truncated to their committed end, but their pending appends never completed.
The consumer had already received them. Some of the writers reported `isStorageFull() == false`.

## Cause

A relay for the reader committed each writer's window in the full nodes' reserve. Those nodes then refused the writer's retransmission, to keep it from sending the next window.
A writer truncates only what it knows to be committed, so the refusal depended on records that no truncation could remove. [uncommitted-records-in-limit](uncommitted-records-in-limit.md) is the same mistake.

By the code, the wrong flag came from a full node that knew the commit but lacked the records. It answers a retransmission with `GAP`, so the writer counted only one full zone.

## Fix

A node acknowledges every record that it stores. The node with space withholds the next window instead: a relay's response says whether its receiver is full. If a full peer has stored
the tail, and every quorum includes a full or down node, the sender refuses new records of that segment. It repeats the relay every 500 ms, and accepts records again once a quorum has space.
A peer that does not answer counts as having space unless the controller has marked it down, because the writer may still reach it.

Rejected:

- Withholding the window in the client. Clients of 0.3.0 would exceed the capacity without bound.
- Acknowledging the window once everything before it is truncated. A writer that retains its last record would still stall.

## Cost

- `AppendResponse` has one more field. Nodes of 0.3.0 neither send nor read it, so with them a reader can carry a writer past full nodes, as in that release.
- A writer that learns of the commit before the relay's sender does can add a second window. So can a restart of the sender.
- Appends that need the sender for their quorum resume up to 500 ms later. The general append path has three more field reads; the live path is unchanged.

A reader's relay still gives a segment its first record on a node that limits the number of segments, as a takeover's recovery does. That needs a zone with a larger or emptier heap.
The limit on all new segments does not bound it: see [reader-relays-exceed-replica-limit](reader-relays-exceed-replica-limit.md). For the further windows, see [reader-relays-exceed-capacity](reader-relays-exceed-capacity.md).

## Tests

`FullMajorityScenarioTest.writerCanTruncateRecordsThatARelayHasCommitted` and `writerStopsAfterARelayToAFullNodeWhileAZoneIsDown` fail without the fix.
`relayForAReaderDoesNotLetTheWriterContinue` is unchanged, and checks the bound.
