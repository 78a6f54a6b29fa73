# A link that dropped large packets kept tombstones

2027-01-09

**Found by** an independent tester (a model), core part. With packets above 1,500 bytes dropped between zones a and b, a1 and b1 kept all 9,000 replicas for 200 s, while c1 fell to about 2,200. No record was lost.

**Cause.** [Forwarding](tombstones-across-a-failed-link.md) required 5 s of silence on the BULK connection and a silent CONTROL connection. Handshakes and pings are small, so CONTROL answered,
and each reconnection of BULK reset the 5 s until the next page of digests stalled it.

**Fix.** `VoterRequests` records each direct request that fails while BULK is unresponsive and CONTROL answers. Once such failures span 5 s, it forwards until 30 s after the last one, and then tries the direct connection again.
Without a forwarder that answers, requests stay direct.

**Safety.** Only the choice of the route changes. The argument for forwarded requests does not depend on why they are forwarded.

**Test:** `TombstoneExpiryScenarioTest.tombstoneExpiresWhileDigestsStallTheConnectionsBetweenTwoZones`.

**Cost.** Health reports `NOT_SYNCHRONIZED` while requests are forwarded, so for up to 30 s after the last stall. Two unrelated stalls 5 to 30 s apart have that effect too. No format or message changes.

**Wrong guess.** The test first expected health to fail after the expiry as well. Once the replicas are synchronized and idle, no large request is sent, and health passes.

**Same mistake.** [Joins](joins-across-an-mtu-fault.md) also chose their route by the CONTROL connection's current state.
