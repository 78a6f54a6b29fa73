# The audit log recorded an ownership check instead of a truncation

2027-01-09. Found by an independent tester (a model), operator part. Release 0.3.0 has it too.

**How it showed.** After `verifyOwnership` and `truncateLog`, the nodes had a `truncate` event for the first call, and none for the second.

**Cause.** An ownership check is a truncation at the current point, and a node records a segment's first truncation. It does not know the log's earlier point.

**Fix.** A check that has nothing to commit sends `Position.OWNERSHIP_CHECK`, an index before every record, which the audit ignores. Nodes of 0.3.0 already convert such an index to sequence 0.
Writers of 0.3.0 still send the current point, which no node can distinguish from a truncation.

**Failed attempt.** The lowest possible index overflowed the range check of an append frame, also in 0.3.0, so the value is -2^62.

**Test.** `TruncationAuditScenarioTest`.
