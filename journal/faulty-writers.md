# A faulty writer affected other principals' logs

2027-01-09. Found by a developer (a model) who read the code.

## An invalid entry

**How it showed.** Every listing or consumer that included the log failed. **Cause.** Nodes stored an entry without decoding it.

**Fix.** A node refuses an entry that a client could not decode, by the client's own function. A listing includes a log whose invalid entry an earlier release has stored; a consumer of that log still fails, instead of skipping it.

**Tests.** `nodeRefusesAnInvalidEntry` and `storedInvalidEntryFailsNoListing` in `ContradictingWriterTest`. **Cost.** A node decodes each entry that it receives.

## Two histories: no fix within the architecture

Compare two runs. In the first, entry x commits in zones a and b, both b and c lose it in a fault beyond the model, and they later commit y at that position. In the second, a faulty writer sends x to a, and y to b and c, around the same restarts.
The disks are equal. In the first run every log of the partition may have lost records, so R22 must stop it, and therefore it stops in the second.

Refusing y on arrival needs b and c to know about x, so the nodes would have to agree on each entry before they accept it. That is consensus among replicas, which the architecture excludes. Checking the owner id does not help, because one owner can send both.
Grants that nodes sign would prove two owners, but clients of 0.3.0 send none and must be served, and a legitimate owner can still send a lagging replica a changed range.
Stopping only the log, for every conflict, would let the other logs answer after a real loss. Stopping it only while no voter has restarted needs a durable state per log that joins copy, and a writer evades it with entries that differ only in bytes, which just a join compares.

**Attempt, 2027-01-10.** Without an accepted fork, a node that found a contradiction refused only that log's requests. Both expected failures then passed. But after a real loss in two zones, another log of the partition acknowledged a second record at the sequence of a lost one.
`UnforkedConflictTest.conflictStopsAnotherLogThatHasLostARecord` scripts that run. The attempt traded an outage for a wrong answer, and was discarded.

`twoHistoriesOfOneLogStopNoOtherLog` stays an expected failure.

## Announced records: still open

A record that zones a and b committed, of which b's copy is damaged and a's node is unreachable, looks the same to the remaining voters as one that a writer sent to nobody or to a alone. Removing a's node would then give up the last copy, so the command must refuse.

A node could ask its peers before it skips to a commit position (R6). But with zone b down, it must accept the word of a and the writer, or the log stops although a majority is reachable. A writer cannot stop a zone, so this would narrow the bug to outages. Each skip would also wait for a peer in the append path, so that variant was not built.

**Attempt, 2027-01-10.** A node ignored a client's commit position beyond its own records, and skipped only to a peer's (R19). The expected failure then passed. But a restarted voter never caught up with a busy log, because the writer had
dropped the records after each position that the voter learned. It still refused frames 4 to 10 s after its start, which leaves the log without a spare zone. Two tests of `SendPolicyScenarioTest` failed, and so did
`TailLagScenarioTest.keepsUpThroughARollingRestart`, with a lag of 1,240 ms against its limit of 1,000 ms. The attempt was discarded.

The voters could also remember that a node lacked the same records before it was destroyed. That node may have copied them since from a former member, so its removal could still lose the last copy. Health is right to fail: the log has committed records that nobody stores.
`UnsentRecordsTest.destroyedNodeIsRemoved` is the expected failure. Deleting the log, or truncating it, ends the condition.
