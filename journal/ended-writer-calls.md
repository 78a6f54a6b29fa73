# A writer frees calls that have ended

2027-01-09

Found by an independent tester (a model), client part. 200,000 calls of `verifyOwnership` that timed out in an outage kept 98 MiB. Cancelled waits for a commit or for capacity stayed too.

**Cause.** Only a commit removed them.

**Fix.** A call is removed when its scope ends, and a wait when its future completes, also through a callback executor. A truncation whose call has timed out is still sent.

**Cost.** One more task on the event loop per wait.

**Test.** `WriterWaitScenarioTest.retainsNoCallThatHasEndedDuringAnOutage` and `retainsNoCallThatHasEndedOnACallbackExecutor`.
