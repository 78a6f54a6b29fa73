# Nodes overwrote the disk marks of another cluster

2027-01-09

Found by an independent tester (a model), nodes part. For some seconds, staging's ZooKeeper address led to production's ensemble. Staging's nodes refused its cluster state, but replaced the marks of the nodes with the same ids.
Production then stopped recording marks without an error, and at its next restart declared all three intact disks lost.

**Cause.** After a failed write, `MarkRecorder` adopted any entry of an earlier owner, and gave way to any later owner.

**Fix.** It reads the cluster state after the entry. It writes nothing if that is another cluster's. It replaces a later owner's entry, with a warning, if the state still has its own incarnation,
because a real successor raises the incarnation before it claims the mark. That also repairs what a node of 0.3.0 has overwritten. The cost is one read of the state after each failed write of a mark.

A cluster id in the mark would need a new feature level, and so protect no cluster that can still roll back. Marks are still written to an empty store, where they reveal a rollback during the rebuild.
[`cluster init` resets them](stale-marks-stop-new-cluster.md).

**Tests.** `NodeStartupTest.writesNothingToStoreOfAnotherCluster` and `replacesMarkWhoseOwnerHasNotStartedInThisCluster`.
