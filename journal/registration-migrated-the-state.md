# Registering a node migrated the state under running nodes of 0.2

2027-01-09

Found by an independent tester (a model), part on leads. `local start --nodes-per-zone 2` on a running local cluster of 0.2.0 ended all of its nodes, and exited with 0.

**Cause.** `ClusterBootstrap` wrote the state in format 3 without the check for older nodes that a starting node makes.

**Fix.** It refuses to change a state of an earlier format. The cluster must be started once with this release before a node is added.

**Test.** `ZooKeeperMetadataStoreTest.registersNoNodeInStateOfEarlierFormat`.
