# A ZooKeeper server that was killed during its synchronization never started again

2027-01-09. Found by an independent tester (a model), operator part.

**How it showed.** A server missed an election, and was killed just after it had stored the leader's snapshot. Every start then failed, because its current epoch was older than its last zxid.

**Cause.** ZooKeeper writes the history first and the epoch afterwards (ZOOKEEPER-2354). Followers here always synchronize by snapshots, so every return after an election had that window.

**Fix.** Before the start, `EpochRepair` raises the current epoch to that of the last zxid. The stored history is a prefix of that epoch's leader's, so this is the state of a follower that had synchronized in that epoch and then stopped.
The accepted epoch would be wrong, because its leader's history may be incomplete on this server.

**Test.** `TransactionLogRepairTest.raisesTheEpochAfterAnInterruptedSynchronization`.
