# Truncated segments stay if their writer has closed

Topic: protocol. Date: 2027-01-10. Result: Only a writer or an opener deletes segments. KI-475 is open.

Found by an independent tester in this round (a model), in two forms and without a fault.

- `truncation-before-close-keeps-replicas`: owners truncated logs with many segments and closed their writers at once. All 2,020 replicas remained after 135 s. With open writers, 40 did.
- `released-segments-keep-replicas`: owners truncated 200 logs while a consumer lagged, and closed them. The consumer then committed everything. After 170 s, 1,206 replicas remained, against 619 in the control.

Cause, by reading: `RecordReleaser` only trims records. Only the owner's `ReleaseTracker` raises `retainedSequence`, after a delay, and `OrphanCollector.applyEntry` deletes only segments below it. A later opener releases at most 8 segments (`EntryCompactor.releaseSegments`), unless it truncates again.

Fix to try: let a node turn a closed segment that it has wholly trimmed into a tombstone. Releasing the segments before `truncateLog` completes would fix only the first form.

Tests: `EmptySegmentScenarioTest` has both forms. Each keeps 22 replicas, where an open writer leaves 2.
