# A fenced writer replays no truncated records

2027-01-09

Found by the simulator, whose check and the guarantee were then relaxed. An independent tester (a model) showed it on real processes: a writer's `replayRecords` returned records that its successor had truncated.

**Cause.** The replay used the view of the open and asked no quorum.

**Fix.** It first reads the promises of the metadata log. If the greatest is the writer's epoch, no later owner has truncated anything, and the view holds. Otherwise the replay queries the log like a reader.
The oracle's check and the TRUNCATION guarantee have no exception any more.

**Cost.** One round trip before the first page, unless the range is empty. `verifyOwnership` was rejected for this, because it writes to disk.

**Test.** `StaleViewScenarioTest.fencedWriterReplaysNoRecordThatItsSuccessorHasTruncated`, and the random seeds.
