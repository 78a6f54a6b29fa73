# The backpressure count matches the exceptions

2027-01-09

Found by an independent tester (a model), client part. 1,000 refusals because of a slow executor counted as 0. Blocking appends counted their internal retries, but not their timeouts.

**Cause.** Only the append queue counted.

**Fix.** A refusal is counted where its exception leaves a public method.

**Test.** `QueuedClientTest.limitsTheQueuedOutcomesOfImportsAndCountsTheRefusals` and `BlockingAppendTest.countsOnlyTheRefusalsThatCallersReceive`.
