# An unresponsive store delayed the handover of shards

Topic: recovery. Date: 2027-01-10. Result: Fixed: an unanswered probe stops the polls.

An independent tester of 0.4.0 (a model) found it: find 10 of the backup tests of 0.4.0, `unresponsive-store-delays-shard-handover`. The shards moved after 140 s instead of 30 s.

**Cause.** An instance stopped polling only after its uploads had failed, which took ten attempts of 10 s. A blocked file system never fails them.

**Fix.** After two intervals without an upload, `StoreProbe` writes one byte, and the instance does not poll until any write completes. The time since the last upload would abandon shards on a slow link. The time since the last sent byte would count each retry's copy into a socket buffer as progress.
An instance without shards pays one request per two or three intervals.

**Test.** `BackupInstanceTest.instanceWhoseWritesNeverReturnLeavesItsShardsUntilTheyDo`. The script exits with 0, with a handover after 35 s.
