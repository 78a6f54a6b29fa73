# A failed link between two zones kept tombstones until the replica limit

2027-01-09

**Found by** an independent tester (a model), core part. With the link between zones a and b down, 1,000 logs were taken over and truncated every 4 s. a1 and b1 expired no tombstone,
and refused the appends of new segments after about 52 rounds. No record was lost.

**Release 0.3.0 had it.** In the same run, its a1 and b1 grew by 1,000 replicas per round, to 62,000 after 60 rounds. Its limit is higher, so it had used only 73% when the run ended.

**Cause.** A tombstone waits twice for every voter: for its [stamp](stamps-from-a-restored-store.md), which is new in 0.3.1, and for anti-entropy before its removal. Both used only the direct connection,
and the controller removes no voter for a failed link. The second wait also required that the voter lacks no records, which never holds while a writer appends without reaching it.

**Fix.** `VoterRequests` sends both through the [forwarder of joins](forwarded-join-reads.md) once the direct connection has been unresponsive for 5 s. The removal waits only until each voter has the states from before the tombstone's round.
Health keeps its stricter condition, and reports `NOT_SYNCHRONIZED` while the link is down.

**Safety.** The rules for the stamp and for its expiry are unchanged.

- The stamp still needs an answer of every voter, created after the query began. A forwarder sends a new request for each one that it receives, caches nothing, and verifies the voter's identity.
  The sender checks the member id and generation in the answer as before (R17). Any other response, such as the report that a forwarder of 0.3.0 would relay, counts as a failure.
- A forwarded `Synchronize` carries its sender's tombstone generation. To its receiver it is a delayed message, which [the design](tombstone-expiry.md) tolerates.
- The wait for anti-entropy follows the expiry of the stamp, and only prevents orphans. Its purpose, that each voter has applied the tombstone, does not depend on the records of other segments.

**Tests:** in `TombstoneExpiryScenarioTest`, `tombstoneExpiresAcrossAFailedLinkAndPausedWriterStaysFenced`, `tombstoneExpiresWhileAWriterAppendsWithoutZoneB` and `tombstoneStaysWhileAForwardedGenerationQueryIsUnanswered`.

**Cost.** Three optional fields in the probe message. While a link is down, a third zone carries its digests and states, and a node sends two probes per second for each silent voter that is not marked down.
The sender and the forwarder must run 0.3.1; no feature level is needed.

**Failed attempt.** Forwarding without the delay made every node probe each failed voter until the controller had marked it down. `ControllerTest.keepsRoleWhileItsWritesConflict` showed those probes.

**Not covered.** The tester's load also outruns the expiry without any fault, which is a separate bug. With the link down, a1 and b1 now hold as many replicas as c1.

**Rejected.** Skipping the unreachable voter in the query would expire tombstones early, because that voter can have confirmed a later lease. Removing one of the two voters would give up a copy of every record.
