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

**Open.** A client of 0.3.0 declares nothing, and nodes and the `puffin` command of 0.3.0 ignore declarations. Only missed records then reveal the link. `healthFailsForAWriterThatDeclaresNothing` is expected to fail.

**Idle writers.** An independent tester (a model), final part, found that an idle writer reported nothing after it had lost all connections: its suspension (R29) leaves the stream, and only streams were reported.
A suspended writer now registers its segment's partition, and its metadata log's, which its recovery needs too. An idle writer also missed a new voter until its next lease renewal, because an unused channel never fails.
The client now connects to each new voter once; repeating that would fight the eviction of unused connections. Tests: the two `healthFailsForAnIdleWriterThatHas` cases.
