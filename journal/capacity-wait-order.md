# A large wait for capacity delays no smaller one

2027-01-09

Found by an independent tester (a model), client part. After a cancelled `waitForCapacity` for 2 MiB, the writer's waits for 10 KB never completed, although such appends were accepted.

**Cause.** The log's and the event loop's queues of waiters both stopped at the first one that did not fit.

**Fix.** Every wait that fits completes. A wait reserves nothing, so the order protected no one. A release visits the waiters only while the smallest may fit.

**Test.** `WriterWaitScenarioTest.largeCapacityWaitDelaysNoSmallerOne`.
