# One voter that received no large packets kept its peers' tombstones

2027-01-10

**Found by** an independent tester (a model), core part. With packets above 1,500 bytes to a1 dropped, under 270 takeovers per second, b1 and c1 expired no tombstone, and stopped appends at 52,000 replicas after 190 s.
No record was lost. Release 0.3.0 also expired none.

**Cause.** a1 answers the controller's small probes, so it stays a voter, and a tombstone waits twice for every voter. [Forwarding](tombstones-across-an-mtu-fault.md) does not help, because every BULK connection to a1 stalls.

1. The wait for anti-entropy had no bound, although it only prevents orphans.
2. The query for the [stamp](stamps-from-a-restored-store.md) is small, but shared the connection that the digests stalled.

**Fix.**

1. A voter waits for anti-entropy only until the generation after the one in which the tombstone expired, whatever the cause of the delay.
2. A failed query is repeated over the direct CONTROL connection. `SmallRequestQueue` keeps at most four in flight per node, since one query per partition would be coalesced into large packets.

**Safety.** The stamp still needs every voter's answer, and expires by the same rule. A node that forgets a tombstone therefore refuses every lease that can name the segment.
The lagging voter can recreate the segment on its peers, as a delayed message always could. [The design](tombstone-expiry.md) makes that harmless: a peer's message raises its receiver's generation before its state is used,
no client with a valid lease reads the segment, and `OrphanCollector` deletes it again. Only tombstones are removed, so no record is lost.
As a check of that argument, 400 simulator seeds passed with no wait of voters for anti-entropy at all.

**Tests:** in `TombstoneExpiryScenarioTest`, `tombstoneExpiresWhileAntiEntropyWithOneVoterFails` and `tombstoneExpiresWhileAllBulkConnectionsToOneVoterStall`. The lagging voter keeps the segment unsealed, with a record of a paused writer
that resumes after the expiry. Both fail without either part of the fix. The tester's load now peaks at 33,600 replicas with a longest stall of 1 s, and at 34,800 with the fault only between nodes.

**Cost.** During such a fault, tombstones last one generation longer than without it. A voter that is more than three generations behind can recreate orphans. No format or message changes, and nothing on the append path.
A node of 0.3.0 keeps its own tombstones until it is upgraded.

**Wrong guess.** The first test was meant to need only the bound, but a query that follows the digests on one connection stalls with them.

**Rejected.** Skipping the voter in the query is unsafe, because it can have confirmed a later lease. A bound on the age of a postponed batch's last round would never pass, because new tombstones keep raising that round.

**Open.** A voter that stays a voter but answers the query on no route still keeps its peers' tombstones. In the simulator, with every status request to one voter dropped, a tombstone remained after 120 s and the health check passed.
`tombstoneExpiresWhileOneVoterAnswersNoGenerationQuery` is expected to fail. No fix was tried: skipping the voter is unsafe, so the controller would have to remove it on its peers' reports.
