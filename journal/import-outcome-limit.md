# Imports respect the limit on queued outcomes

2027-01-09

Found by an independent tester (a model) from a lead. With a blocked executor, `importRecord` accepted 332,968 records against a limit of 1,000.

**Cause.** `QueuedWriter.importRecord` neither checked nor counted its outcomes.

**Fix.** It does both, like `appendRecord`.

**Test.** `QueuedClientTest.limitsTheQueuedOutcomesOfImportsAndCountsTheRefusals`.
