# A restarted node could not join across a failed link

2027-01-09

**Found by** an independent tester (a model), membership part. The link between zones a and b was down, and zone c reached both. After a1 restarted, clients in zone a had no quorum for as long as the link was down.

**Cause.** The join needs b1's answer (R21), and used only the direct connection. The controller reached b1, so no barrier excluded it.

**Fix.** `SourceRouter` probes an unresponsive source through a node of a third zone. While that succeeds, the join's page and tail reads go through that node, inside the existing probe message.
The source answers at the joiner's generation as before, and the forwarder's connection verifies its identity. Release 0.3.0 is not chosen as a forwarder; it would relay a report, which the joiner rejects.

**Test:** `FailedNodeScenarioTest.restartedNodeJoinsAcrossFailedLinkAndCopiesItsSourcesTail`.

**Cost.** Such a join starts about a second later. A joiner sends two probes per second for each silent source that is not yet marked down.

**Rejected:** a barrier that excludes the restarted node first. Its join would still need a witness in zone b.
