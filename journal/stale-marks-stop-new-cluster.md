# The disk marks of an earlier cluster stopped a new one

2027-01-09

Found by an independent tester (a model), operator part; also in 0.3.0. ZooKeeper was erased under running nodes. The operator stopped them, ran `cluster init` with the same node ids, and formatted new disks.
All nodes declared their disks lost, and restarted repeatedly with "behind its recorded mark".

**Cause.** Running nodes record their marks in an empty store, and a mark has no cluster id. A start also kept a mark above its own incarnation, which its disk could not reach.

**Fix.** `cluster init` resets the existing marks of its nodes, in the transaction that creates the state. A start that finds a mark at or above its new incarnation declares its disk lost as before, and then replaces the mark.
That covers a node that is added later under an old id. The cost is one read per node in `cluster init`.

**What remains.** A node of the earlier cluster that still runs, and creates its mark between that read and the transaction, makes its namesake start as lost. Resetting absent marks too would leave undecodable empty values after a failed write.

**Tests.** `ZooKeeperMetadataStoreTest.resetsMarksOfEarlierClusterOnlyAtInitialization` and `NodeStartupTest.startsAsLostBelowMarkOfAnotherCluster`.
