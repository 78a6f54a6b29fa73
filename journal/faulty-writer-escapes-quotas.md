# A writer that violates the protocol escapes its quota

Topic: operations. Date: 2027-01-10. Result: Nodes trust that an append in a later epoch is a recovery. KI-483 is open.

Found by a model's review of the journal and the manual of 0.4.0. The security page lists such harm as a limit of the trust in writers.

In the simulator, a writer that appends to its own segment in a later epoch stores twice its quota without a refusal. In the segment's own epoch, the quota stops it.

Cause: `ReplicaService` treats every such append as a recovered tail, which only the volume limits, because a log whose tail cannot be completed cannot be truncated.

Fix to try: admit at most `Limits.MAX_TAIL_BYTES` of such records per segment beyond a quota, and give quotas [a share of the replica limit](quotas-count-no-segments.md).

The same principal can keep health failing by announcing records that it never sent (`UnsentRecordsTest`), and can [have a consumer reset](unverified-consumer-reset.md). No fix is known for those, because nodes cannot tell them from lost records.
Its invalid entry no longer fails a listing (`ContradictingWriterTest`).

Test: `QuotaBypassTest`.
