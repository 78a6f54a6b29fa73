# A drained node was not used for a quorum

2027-01-09

**Found by** an independent tester (a model), membership part. a1 was drained and kept running. Zone c failed and then a2, and no log was writable, even after `node undrain a1`.

**Cause.** A draining node was neither a standby nor a substitute, so zone a had no witness once a2 was dead.

**Fix.** It is both, if its zone has no active node that answers. The drain moves the partitions away again once all zones vote.

**Tests:** `FailedNodeScenarioTest.drainedNodeRestoresQuorum` and `AdminClientTest.removesOnlyStandbyOfZoneOnlyAfterItHasStopped`.

**Cost.** While a partition has a vacancy, `node decommission` refuses to remove its zone's only standby, and says so. It succeeds once the node is stopped or the vacancy has ended. `node drain` does not wait for that.
