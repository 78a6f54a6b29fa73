# A recreated segment's truncation removed committed records

2027-01-10

**Found by** an independent tester (a model), core part. A fenced writer's truncation reached only one voter, in an empty segment that the successor had deleted.
After all faults had ended, 3 of 600 logs were unreadable, and health passed.

**Release 0.3.0 had it.** The tester's run needed an unreleased, since reverted [bound on the wait of tombstones](tombstones-across-a-node-mtu-fault.md). The scenario below needs none, and fails on the source of 0.3.0 in five of five seeds.

**Cause.** Three steps lead to the loss.

1. A voter holds the fenced writer's truncation in a deleted segment, without its seal or tombstone. Its peers forget their tombstones.
   Their wait for anti-entropy does not prevent this: a voter without a replica stores no tombstone, and accepts the writer's delayed message until the lease expires.
2. Its relay recreates the segment on the peers, and commits the truncation. R15 tolerates that, because the tombstone generations hide the segment from clients.
3. `OrphanCollector` has no lease. It read the entry from one voter and the open segment's truncation index from another. A stale entry still listed the deleted segment as open, so it truncated the log's closed segments.

**Fix.** After it has read the truncation, the collector asks all voters of the metadata log. It applies the truncation only if a quorum's entries still end with that segment.
A segment is deleted only after a quorum has stored a later entry, and the two quorums intersect. The segment therefore had not been deleted when its truncation was read.

**Test:** `RevivedSegmentScenarioTest.staleEntryAppliesNoTruncationOfARevivedSegment`. With two nodes per zone, the segment and the metadata log have different voters in one zone: one holds the truncation, the other the stale entry.
It only pauses the writer, and drops or delays messages. Without the fix, the oracle reports the truncation of a live segment in five of five seeds.

**Cost.** Up to one more request per zone for each checked log with an in-segment truncation and closed segments. Without a quorum of the metadata log, the collector postpones such a truncation.

**Wrong guess.** A removed node does not bring the truncation back by rejoining, because it keeps no protocol state when it joins (R20).

**The same mistake elsewhere.**

| Code | Result |
|---|---|
| `LogQuery` | It reads the entry from a quorum, and the nodes refuse its lease before they recreate the segment. `pausedReaderReportsNoTruncationOfARevivedSegment` shows this |
| Consumer holds | By reading only: a segment's truncation index applies to that segment alone, and the measurement reads the entry from a quorum |
| `ConflictReporter` | By reading only: it already asks a quorum whether the segment is in use |
| `node export` | It takes the truncation from the open segment of the latest entry, so it is not affected by this bug. It has the open one below |

**Open.** If the cluster stops while a recreated segment has a fenced writer's record with a stored commit position, `ReplicaAgreement` takes that for a second history. The export exits with 1 and omits the log.
`CrashedClusterExportTest.exportsALogWhoseDeletedSegmentWasRecreatedWithAFencedRecord` is the expected failure. No fix has been tried. Running nodes delete such a segment as an orphan.
