# A damaged snapshot rolled ZooKeeper back at every start

2027-01-09. Found by an independent tester (a model), operator part. The repair of gaps in the transaction log caused it.

**How it showed.** After one start with a damaged snapshot and a damaged transaction, each clean restart dropped all transactions since then.

**Cause.** The snapshot stayed, and its zxid between two epochs indicated a gap for ever. ZooKeeper's purge also counted it among the snapshots to keep.

**Fix.** After the logs are repaired, every snapshot above the loaded one is renamed to `torn-snapshot.N`.

**Test.** `TransactionLogRepairTest.keepsTheEpochThatFollowsTheRepairOfADamagedSnapshot`.
