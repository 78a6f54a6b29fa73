# The automatic rebuild finds nodes at new addresses

2027-01-09

Found by an independent tester (a model), membership part. After a restore of ZooKeeper, one node started at another port. All nodes ran and refused the store, but no log became writable until an operator acted.

**Cause.** The rebuild knew only the addresses in the cluster states, and a waiting node cannot record its start there.

**Fix.** A node that refuses the store writes its address to the key `address-ID`, and a rebuild reads that key for each node that has not answered. An announced address may be obsolete,
so silence or another cluster there is ignored. The cost is one more read per refusing node and attempt.

**Test.** `RebuildOrderTest.rebuildsAutomaticallyAfterAddressesHaveChanged`.
