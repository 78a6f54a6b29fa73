# Queued outcomes exhausted the heap

Topic: client. Date: 2027-01-10. Result: Outcomes count towards `setMaxPendingBytes` until their callbacks start.

- **Found by:** an independent tester of 0.4.0 (a model): find 2 of the client tests of 0.4.0, `executor-backlog-exhausts-heap`.
- **How it showed:** With blocked callbacks, 1,000 writers accepted 1.5 million appends without a refusal, until `OutOfMemoryError`.
- **Cause:** The commit released an append's memory, and only a limit per writer bounded the outcomes.
- **Fix:** See [the design](append-memory.md).
- **Test:** `ClientMemoryScenarioTest.queuedOutcomesCountAsPendingBytes`.
- **Script:** it pauses while `pendingBytes` exceeds 2 MiB. That now includes the blocked outcomes, so the script waits for ever and exits with 2. A copy that pauses at 20,000 uncommitted appends exits with 0: the client accepts 291,507 appends, reports 26 MiB, and refuses the rest.
