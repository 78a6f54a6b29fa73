# A rebuild needs the admin right in every case

2027-01-09

Found by an independent tester (a model), part on known bugs. With ZooKeeper erased and all nodes refusing it, `cluster rebuild-metadata` succeeded with a certificate that had only `read`.
With a node down it was refused, with the advice to start the nodes.

**Cause.** Only `PrepareRebuild` needs `admin`, and the command omitted it if all nodes refused the store.

**Fix.** [Every rebuild sends it](rebuild-descent-and-order.md). If no node answers and one denies the request, the error is that denial. The cost is one round of queries.

**Test.** `RebuildOrderTest.refusesRebuildWithoutAdminRight`.
