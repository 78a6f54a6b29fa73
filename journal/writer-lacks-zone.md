# Health passed while a writer could not reach a zone

2027-01-09

**Found by** an independent tester (a model), health and joins part. A writer that could not reach zone c appended every 4 s. `cluster health` passed in 24 of 25 checks, and stopping zone a then stopped that writer. No record was lost.

**Cause.** Nodes inferred a failed link only from missed records, and those are repaired within a few seconds. Release 0.3.0 passed 3 of 8 checks. The [fix for crashing writers](health-under-load.md) widened the gap.

**Fix.** Once a second, a client names the voters of its open segments to which its append or control connection has failed. It sends that to their other voters, in a new field of `DeclareLoad`, which 0.3.0 skips.
A node reports each name for 3 s in `NodeCheck`, and health fails with `WRITER_DISCONNECTED` if the named node answers and votes. A crashed writer declares nothing, so crashes do not delay health.
A merely late ping does not count, because that is routine under load.

**Rejected.** A longer window only moves the gap, and brings back the failure under load. A voter's slot bindings are no evidence either: an idle writer binds nothing after a reconnect.

**Tests:** `WriterLinkScenarioTest`.

**Cost.** No message unless a connection has failed, and nothing on the append path. A client detects a silent link within about 1 s while it appends, and within about 10 s while it is idle.
Any principal with `write` can make health fail for as long as it is connected.

**Clients of 0.3.0** declare nothing, so nodes compare their connections instead. Such a client reconnects to a failed node by itself, pings every 5 s, and sends its slot bindings and lease renewals to all voters.
Each node lists in `NodeCheck` the hosts of those clients that it has heard within 7.5 s, with the ids of their streams and lease sets. Health fails if one node has received such an id within 45 s,
and a voter of that partition has neither that host nor that id. The host alone would fail for ever behind an address translation, and the id alone for 30 s after every restart. [Since narrowed](health-with-shared-host.md) for shared hosts.
A node that is near its connection limit, or has over 16,384 entries, is not judged, and neither is a node of 0.3.0. The `puffin` command of 0.3.0 ignores all of this.

A first version began to record at `IdentifyClient`, and a real client of 0.3.0 passed 5 of 11 checks, because it binds its slots before that.

That costs such a connection one read of the clock per message, and other connections two null checks. Health can wait up to 45 s for an idle writer of 0.3.0 to contact a new voter.
A writer of 0.3.0 that has not appended yet shows only from its first lease renewal, within 30 s; until then no node can tell it from one that has been closed. Tests: `LegacyWriterLinksTest`, and the `DeclaresNothing` cases.

**Idle writers.** An independent tester (a model), final part, found that an idle writer reported nothing after it had lost all connections: its suspension (R29) leaves the stream, and only streams were reported.
A suspended writer now registers its segment's partition, and its metadata log's, which its recovery needs too. An idle writer also missed a new voter until its next lease renewal, because an unused channel never fails.
The client now connects to each new voter once; repeating that would fight the eviction of unused connections. Tests: the two `healthFailsForAnIdleWriterThatHas` cases.
