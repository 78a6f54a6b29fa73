Superseded by [voters-that-peers-report](voters-that-peers-report.md): the controller now removes such a voter.

# One voter that receives no large packets keeps its peers' tombstones

2027-01-10. Open. The attempted fix lost committed records and was reverted.

**Found by** an independent tester (a model), core part. With packets above 1,500 bytes to a1 dropped, under 270 takeovers per second, b1 and c1 expired no tombstone, and stopped appends at 52,000 replicas after 190 s.
No record was lost. Release 0.3.0 also expired none.

**Cause.** a1 answers the controller's small probes, so it stays a voter, and a tombstone waits twice for every voter. [Forwarding](tombstones-across-an-mtu-fault.md) does not help, because every BULK connection to a1 stalls.

1. The wait for anti-entropy has no bound.
2. The query for the [stamp](stamps-from-a-restored-store.md) is small, but shares the connection that the digests stall.

**Tests**, expected to fail, in `TombstoneExpiryScenarioTest`: `tombstoneExpiresWhileAntiEntropyWithOneVoterFails` and `tombstoneExpiresWhileAllBulkConnectionsToOneVoterStall`.

## Failed attempt

1. A voter waited for anti-entropy only until the generation after the one in which the tombstone expired.
2. A failed query was repeated over the direct CONTROL connection, with at most four in flight per node, since one query per partition would be coalesced into large packets.

Both tests passed, and only with both parts. The tester's load peaked at 33,600 replicas with a longest stall of 1 s, and at 34,800 with the fault only between nodes.

**The wrong safety argument.** A lagging voter could now recreate a deleted segment on its peers, as a delayed message always could. [The design](tombstone-expiry.md) was taken to make that harmless, because no client with a valid lease reads the segment,
and `OrphanCollector` deletes it again. 400 simulator seeds passed with no wait for anti-entropy at all. But `OrphanCollector` itself reads the segment, without a lease, and applies its truncation to the log's other segments.
The two tests had a paused writer's record in the recreated segment, but no truncation.

**The loss.** An independent tester (a model), core part, then lost acknowledged records under the same MTU fault, in 4 of 4 runs and in 32 to 167 of 600 logs. A fenced writer's truncation reached only a1, in an empty segment that the next owner had deleted on b1 and c1.
After their tombstones had expired, a1's relay committed it. Reads of the retained records timed out although health passed. The code before the attempt lost none.
[revived-segment-truncation](revived-segment-truncation.md) has the cause in `OrphanCollector` and its fix. A delayed truncation reaches that cause without the attempt too.

**The revert.** Both parts were removed, because a stall is the lesser bug. No release contained them. With the revert alone, the tester's script reads all 600 logs.
`fencedTruncationAtALaggingVoterRemovesNoRecord` is the tester's case. With the attempt alone, the oracle reports the fenced writer's truncation on all five seeds. It passes with the revert, with the fix of `OrphanCollector`, or with both.

**Left to try.** The same bound on top of that fix passes this scenario. That proves little: a new attempt must first examine every reader of a segment's state that holds no lease.

**Wrong guess.** The first test was meant to need only the bound, but a query that follows the digests on one connection stalls with them.

**Rejected.** Skipping the voter in the query is unsafe, because it can have confirmed a later lease. A bound on the age of a postponed batch's last round would never pass, because new tombstones keep raising that round.

## A voter that answers no query

A voter that stays a voter but answers the query on no route also keeps its peers' tombstones, even while anti-entropy succeeds. In the simulator, with every status request to one voter dropped, a tombstone remained after 120 s and the health check passed.
`tombstoneExpiresWhileOneVoterAnswersNoGenerationQuery` is expected to fail. No fix was tried: skipping the voter is unsafe, so the controller would have to remove it on its peers' reports.
