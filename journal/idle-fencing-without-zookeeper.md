# An idle writer learns of its successor without ZooKeeper

2027-01-09

Found by an independent tester (a model), client part. With ZooKeeper paused, a fenced idle writer had not terminated after 150 s.

**Cause.** Only the renewal of leases found a successor, and it follows the tombstone generation, which needs ZooKeeper.

**Fix.** After 45 s without a new generation, each writer reads the promises of its metadata log. The requests are spread over 10 s.

**Cost.** One request per log and voter every 45 s during such an outage.

**Test.** `WriterWaitScenarioTest.idleWriterLearnsOfItsSuccessorWhileTheTombstoneGenerationIsConstant`.
